#include "sharding/distributed_transaction.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/names.h"
#include "catalog/file_list.h"
#include "catalog/part_digest.h"
#include "catalog/partner_table.h"
#include "catalog/work_budget.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"
#include "sharding/deferred_locks.h"

namespace deed {
namespace {

bool IsSmallPlan(const pb::Operation& operation, const PlannerInput& input,
                 const ShareMap& shares) {
  WorkBudget budget(input.max_parts_per_change);
  const auto spend = [&](const PartPointer& part) {
    return budget.SpendOnParts(1) && budget.SpendOnRebuilding(GetPlainBytes(*part));
  };
  return budget.SpendOnParts(operation.mutations_size()) &&
         std::ranges::all_of(
             input.copied_parts,
             [&](const auto& entry) { return std::ranges::all_of(entry.second, spend); }) &&
         std::ranges::all_of(shares, [&](const auto& entry) {
           return std::ranges::all_of(entry.second.read_parts, spend);
         });
}

bool RecreatesNamespace(const pb::Operation& operation, const ShareMap& shares) {
  return std::ranges::any_of(shares, [&](const auto& entry) {
    return entry.second.locked.properties().is_deleted() &&
           GetNamespacesWithNewProperties(operation).contains(
               std::string(GetNamespaceOfShard(entry.first.namespace_name())));
  });
}

// S142: a try needs all its locks before it reserves an index in a shard key.
bool DefersLockBesideKeys(const ShareMap& shares) {
  const auto locks_keys = [](const ShardShare& share) {
    return share.lock.key_mode() != pb::ShardRequest::NO_KEYS &&
           !share.locked.properties().shard_key_delimiter().empty();
  };
  return std::ranges::any_of(std::views::values(shares), &ShardShare::is_lock_deferred) &&
         std::ranges::any_of(std::views::values(shares), locks_keys);
}

// A deletion limits its namespace to one shard, so a join follows at once. Until then, the
// delimiter must not change (S141), but the caller has no part that depends on it.
Status CheckNoPendingJoin(const pb::Operation& operation, const pb::Receipt& receipt,
                          const ShareMap& shares) {
  if (receipt.refusal() != pb::Receipt::DELIMITER_IN_USE) {
    return {};
  }
  const pb::Mutation& mutation = operation.mutations(static_cast<int>(receipt.mutation_index()));
  for (const auto& [shard, share] : shares) {
    const std::string_view name = GetNamespaceOfShard(shard.namespace_name());
    if (share.locked.properties().is_deleted() && GetShardNumber(shard.namespace_name()) > 0 &&
        (name == mutation.source_namespace() || name == mutation.target_namespace())) {
      return MakeError(StatusCode::kUnavailable,
                       "the shards of the deleted namespace {} must be joined before its "
                       "shard_key_delimiter can change",
                       QuoteText(name));
    }
  }
  return {};
}

// S74. Each of these shares logs a change with its resolution.
void AddPartnerIds(ShareMap& shares) {
  std::set<std::string> changed_shards;
  for (const auto& [shard, share] : shares) {
    if (share.intent.version_count() > 0 || share.intent.removed().ByteSizeLong() > 0) {
      changed_shards.insert(shard.namespace_name());
    }
  }
  for (const std::string& name : changed_shards) {
    const std::vector<uint64_t> ids = ListPartnerIds(name, changed_shards);
    shares.at(ShardId(name)).intent.mutable_partner_ids()->Add(ids.begin(), ids.end());
  }
}

using PartsByShard = std::map<ShardId, std::vector<PartPointer>>;

// Returns the parts of the shares that lock only single names. Planning takes them from `shares`.
PartsByShard CopyNamedParts(const ShareMap& shares) {
  PartsByShard parts;
  for (const auto& [shard, share] : shares) {
    if (shares.size() > 1 && share.lock.scope().prefixes().empty()) {
      parts[shard] = share.read_parts;
    }
  }
  return parts;
}

// S108. A repair repeats a lost removal only if it has all shares that bind a part, so one of them
// describes the removals. Without such a share, two others do, since either may be the lost one.
void AddRemovals(const PartsByShard& named_parts, ShareMap& shares) {
  pb::Intent fields;
  std::vector<pb::Intent*> binding_intents;
  std::vector<pb::Intent*> removing_intents;
  for (auto& [shard, share] : shares) {
    pb::Intent& intent = share.intent;
    if (intent.has_transfer()) {
      return;
    }
    if (!share.staged_parts.empty()) {
      binding_intents.push_back(&intent);
    } else if (named_parts.contains(shard) && !intent.removed().names().empty()) {
      removing_intents.push_back(&intent);
      pb::Intent::Removal& removal = *fields.add_removals();
      removal.set_shard(shard.namespace_name());
      const std::set<std::string_view> names(intent.removed().names().begin(),
                                             intent.removed().names().end());
      for (const PartPointer& part : named_parts.at(shard)) {
        if (names.contains(part->name())) {
          removal.add_part_digests(ComputePartDigest(*part));
        }
      }
    }
  }
  fields.set_binding_share_count(binding_intents.size());
  if (!removing_intents.empty() && !binding_intents.empty()) {
    binding_intents.front()->MergeFrom(fields);
  } else if (removing_intents.size() > 1) {
    removing_intents.front()->MergeFrom(fields);
    removing_intents.back()->MergeFrom(fields);
  }
}

}  // namespace

Task<Status> DistributedTransaction::Prepare(const PeerRequest& request,
                                             const std::set<std::string>& namespace_names,
                                             PlannerInput input, std::optional<Epoch> copy_pin,
                                             TimePoint deadline) {
  const Status status = co_await RunRounds(request, namespace_names, input, copy_pin, deadline);
  if (!try_.is_deferred_lock_refused()) {
    co_return status;
  }
  dependencies_.runtime.Count<"shard.refused_deferred_locks">();
  try_.Abort();
  co_return co_await RunRounds(request, namespace_names, std::move(input), copy_pin, deadline);
}

Task<Status> DistributedTransaction::RunRounds(const PeerRequest& request,
                                               const std::set<std::string>& namespace_names,
                                               PlannerInput input, std::optional<Epoch> copy_pin,
                                               TimePoint deadline) {
  const pb::Operation& operation = request.message.execute();
  const std::string home_namespace = input.home;
  dependencies_.maps.Update(home_namespace, try_.home()->control().map());
  DEED_CO_ASSIGN_OR_RETURN(const NamespaceMaps maps,
                           co_await LockNamespaces(operation, namespace_names, deadline));
  AssumeLockedParts(try_.shares());
  const PartsByShard named_parts = CopyNamedParts(try_.shares());
  // S260: later than the transactions that it has waited for.
  input.time_ms = std::max(input.time_ms, try_.CreateTimestampMs());
  DEED_CO_RETURN_IF_ERROR(co_await PlanOperation(operation, std::move(input), maps));
  DEED_CO_RETURN_IF_ERROR(CheckNoPendingJoin(operation, receipt_, try_.shares()));
  AddPartnerIds(try_.shares());
  AddRemovals(named_parts, try_.shares());
  std::optional<Epoch> pin = copy_pin;
  if (operation.has_pin()) {
    pin = std::min<Epoch>(operation.pin(), pin.value_or(operation.pin()));
  }
  DEED_CO_RETURN_IF_ERROR(co_await try_.PrepareShares(pin, request.payload, deadline));
  AssignVersions(home_namespace, maps, try_.shares(), receipt_);
  co_return Status();
}

// S144: only the locked shards know whether the operation creates a deleted namespace again.
Task<Result<NamespaceMaps>> DistributedTransaction::LockNamespaces(const pb::Operation& operation,
                                                                   std::set<std::string> names,
                                                                   TimePoint deadline) {
  if (MayDeleteNamespace(operation)) {
    names.insert(kDeletionNamespace);
  }
  bool may_defer = !try_.is_deferred_lock_refused();
  while (true) {
    NamespaceMaps maps;
    for (const std::string& name : names) {
      maps[name] = dependencies_.maps.Get(name);
    }
    try_.shares() = DivideLocks(operation, maps);
    if (may_defer) {
      DeferLocks(operation, try_.home()->id(), try_.shares());
    }
    DEED_CO_RETURN_IF_ERROR(co_await try_.LockShares(deadline));
    if (DefersLockBesideKeys(try_.shares())) {
      may_defer = false;
    } else if (!RecreatesNamespace(operation, try_.shares()) ||
               !names.insert(kDeletionNamespace).second) {
      co_return maps;
    }
    try_.Abort();
  }
}

Task<Status> DistributedTransaction::PlanOperation(const pb::Operation& operation,
                                                   PlannerInput input, const NamespaceMaps& maps) {
  if (IsSmallPlan(operation, input, try_.shares())) {
    DEED_CO_ASSIGN_OR_RETURN(receipt_,
                             PlanShares(operation, std::move(input), maps, try_.shares()));
    co_return Status();
  }
  auto plan = [operation, input = std::move(input), maps,
               shares = std::move(try_.shares())]() mutable {
    Result<pb::Receipt> receipt = PlanShares(operation, std::move(input), maps, shares);
    return std::pair(std::move(receipt), std::move(shares));
  };
  auto [receipt, shares] = co_await RunOnWorker(dependencies_.runtime, std::move(plan));
  try_.shares() = std::move(shares);
  DEED_CO_ASSIGN_OR_RETURN(receipt_, std::move(receipt));
  co_return Status();
}

Record DistributedTransaction::Decide() {
  const bool is_committed = receipt_.refusal() == pb::Receipt::NONE;
  Change change = try_.Decide(is_committed ? receipt_.operation_id() : "");
  if (const std::optional<uint64_t> index = try_.home()->FindNamespaceIndex();
      index && is_committed) {
    receipt_.set_prior_index(*index);
  }
  *change.header.mutable_receipt() = std::move(receipt_);
  return {.changes = {std::move(change)}};
}

}  // namespace deed
