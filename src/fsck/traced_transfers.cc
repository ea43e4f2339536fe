#include "fsck/traced_transfers.h"

#include <algorithm>
#include <set>

#include "catalog/internal_parts.h"
#include "replica/replica_loader.h"

namespace deed {
namespace {

// Returns true if the shard still has the intent, and its try has no decision.
Task<Result<bool>> ReadIsStillUndecided(FsckContext& context,
                                        const pb::FsckCheckpoint::Namespace& traced) {
  ReplicaLoader loader(context.pool, context.tails, ShardId(traced.name()));
  const auto find_intent = [&] {
    const std::optional<pb::Intent> intent = FindTransferIntent(loader.state());
    return intent && intent->try_id() == traced.undecided_transfer_id() ? intent : std::nullopt;
  };
  DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
  const std::optional<pb::Intent> intent = find_intent();
  if (!intent) {
    co_return false;
  }
  DEED_CO_ASSIGN_OR_RETURN(const bool is_decided, co_await ReadIsDecided(context, *intent));
  DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
  co_return !is_decided && find_intent().has_value();
}

}  // namespace

std::optional<pb::Intent> FindTransferIntent(const NamespaceState& state) {
  for (auto entry = state.parts().lower_bound(kIntentPrefix);
       entry != state.parts().end() && entry->second->name().starts_with(kIntentPrefix); ++entry) {
    pb::Intent intent;
    ParseControlPart(*entry->second, intent);
    if (intent.has_transfer()) {
      return intent;
    }
  }
  return std::nullopt;
}

Task<Result<bool>> ReadIsDecided(FsckContext& context, const pb::Intent& intent) {
  ReplicaLoader home(context.pool, context.tails, ShardId(intent.home_shard()));
  DEED_CO_RETURN_IF_ERROR(co_await home.Refresh(context.GetDeadline()));
  co_return home.state().FindPart(GetTryPartName(kDecisionPrefix, intent.try_id())) != nullptr;
}

void RecordUntracedTransfers(const pb::Change& change, pb::FsckCheckpoint& progress) {
  for (const pb::Part& part : change.added()) {
    if (pb::Intent intent; part.name().starts_with(kIntentPrefix) && part.attributes_size() == 1 &&
                           intent.ParseFromString(part.attributes(0).value()) &&
                           intent.has_transfer()) {
      progress.add_excluded_transfer_ids(intent.try_id());
    }
  }
}

Task<Status> CheckTracedTransfers(FsckContext& context, const pb::FsckCheckpoint& progress) {
  const std::set included_ids(progress.included_transfer_ids().begin(),
                              progress.included_transfer_ids().end());
  bool is_divided = std::ranges::any_of(progress.excluded_transfer_ids(),
                                        [&](uint64_t id) { return included_ids.contains(id); });
  for (const pb::FsckCheckpoint::Namespace& traced : progress.namespaces()) {
    if (!is_divided && included_ids.contains(traced.undecided_transfer_id())) {
      // If it is, a repair has divided the transfer for good, and the trace is right.
      DEED_CO_ASSIGN_OR_RETURN(const bool is_undecided,
                               co_await ReadIsStillUndecided(context, traced));
      is_divided = !is_undecided;
    }
  }
  context.pool.runtime.Count<"fsck.divided_transfers">(is_divided ? 1 : 0);
  co_return is_divided ? MakeError(StatusCode::kUnavailable,
                                   "a large namespace was renamed or exchanged while its parts "
                                   "were counted; start a new check")
                             .WithDetail(DividedTrace{})
                       : Status();
}

}  // namespace deed
