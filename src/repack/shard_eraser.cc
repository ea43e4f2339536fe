#include "repack/shard_eraser.h"

#include <algorithm>
#include <ranges>

#include "catalog/internal_parts.h"
#include "catalog/run_inheritance.h"
#include "gc/erasure_summary.h"
#include "leader/catalog_maintainer.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentRewriteCount = 8;

// S42: readers may have seen the removals of an intent that the shard has not applied yet.
bool HasIntentBelow(const ShardLeader& shard, Epoch epoch) {
  return std::ranges::any_of(
      std::views::values(shard.control().locks().locks()), [epoch](const LockTable::Lock& lock) {
        return lock.state == LockTable::State::kPrepared && lock.intent.epoch() < epoch;
      });
}

// S117: if a view from after the start of the erasure has the parts of all former runs, none of
// them was removed before that start. The runs are then rewritten, since that view stays open.
bool HasEarlierFormerRuns(const ShardLeader& shard, Epoch view_epoch) {
  const std::optional<pb::FormerRuns> oldest = FindOldestFormerRuns(shard.state().part_table());
  const auto is_later_view = [&](const ViewTable::Entry& entry) {
    return entry.view.epoch() >= view_epoch && entry.view.position().index() < oldest->position();
  };
  return oldest &&
         std::ranges::none_of(std::views::values(shard.views().table().leases()), is_later_view);
}

// Returns true if the shard has references that no relocation can move.
bool HasUnmovableParts(ShardLeader& shard, Epoch view_epoch) {
  return shard.state().part_table().has_drops() || HasEarlierFormerRuns(shard, view_epoch) ||
         shard.control().AreRunsLocked() || MayHaveHiddenParts(shard);
}

uint64_t GetStagedErasedEpoch(const PartTable& table) {
  uint64_t epoch = kUnboundedEpoch;
  for (auto entry = table.map().lower_bound(kStagedPrefix);
       entry != table.map().end() && entry->second->name().starts_with(kStagedPrefix); ++entry) {
    epoch = std::min(epoch, GetIncomingErasedEpoch(*entry->second));
  }
  return epoch;
}

}  // namespace

bool ShardEraser::IsRequestExecuted(uint64_t request_number) const {
  const Epoch epoch = GetErasureRequestEpoch(request_number);
  return session_.min_epoch() >= epoch &&
         std::ranges::all_of(
             std::views::values(session_.shards()),
             [epoch](const ShardLeaderPointer& shard) { return GetErasedEpoch(*shard) >= epoch; });
}

std::vector<ShardLeaderPointer> ShardEraser::SelectDueShards(uint64_t request_number) const {
  const Epoch epoch = GetErasureRequestEpoch(request_number);
  std::vector<ShardLeaderPointer> shards;
  // Until then, new parts go into segments that may have records from before the request.
  if (session_.min_epoch() < epoch) {
    return shards;
  }
  for (const ShardLeaderPointer& shard : std::views::values(session_.shards())) {
    if (GetErasedEpoch(*shard) < epoch &&
        !HasUnmovableParts(*shard, epochs_.erasure_view_epoch()) &&
        shard->views().IsErased(request_number) && !HasIntentBelow(*shard, epoch)) {
      shards.push_back(shard);
    }
  }
  return shards;
}

Task<Status> ShardEraser::VerifyDueShards(uint64_t request_number) {
  // A large record raises the version index before it has added all its parts.
  DEED_CO_RETURN_IF_ERROR(co_await session_.WaitUntilIdle(kNoDeadline));
  const Epoch epoch = GetErasureRequestEpoch(request_number);
  const std::vector<ShardLeaderPointer> shards = SelectDueShards(request_number);
  const Epoch view_epoch = epochs_.erasure_view_epoch();
  std::vector<ErasureState> states;
  for (const ShardLeaderPointer& shard : shards) {
    shard->verification_epoch() =
        std::min(epoch, GetStagedErasedEpoch(shard->state().part_table()));
    states.push_back({.verified_epoch = epoch,
                      .verified_index = shard->state().last_index(),
                      .scan_time_ms = session_.retention().CreateTimestampMs()});
  }
  DEED_CO_RETURN_IF_ERROR(co_await isolator_.MoveParts(shards, {.min_erased_epoch = epoch}));
  const auto finish_shard = [&](size_t index) -> Task<Status> {
    const ShardLeaderPointer& shard = shards[index];
    Status status = co_await isolator_.RewriteRuns(shard);
    if (status.ok()) {
      status = co_await isolator_.RewriteFormerRuns(shard);
    }
    co_await Sleep(runtime_, Duration::zero());
    DEED_CO_RETURN_IF_ERROR(co_await session_.WaitUntilIdle(kNoDeadline));
    const std::optional<uint64_t> reached_epoch =
        std::exchange(shard->verification_epoch(), std::nullopt);
    if (status.ok() && reached_epoch && !HasUnmovableParts(*shard, view_epoch)) {
      runtime_.Count<"repack.verified_shards">();
      runtime_.Count<"repack.repeated_verifications">(*reached_epoch < epoch ? 1 : 0);
      states[index].erased_epoch = *reached_epoch;
      AppendState(shard, states[index]);
    }
    co_return Status();
  };
  co_return co_await RunInParallel(runtime_, shards.size(), kConcurrentRewriteCount, finish_shard);
}

Task<Status> ShardEraser::EraseForPeriod(ShardLeaderPointer shard, bool moves_parts) {
  const uint64_t time_ms = session_.retention().CreateTimestampMs();
  if (moves_parts) {
    DEED_CO_RETURN_IF_ERROR(co_await isolator_.MoveParts(
        std::vector(1, shard), {.min_erased_epoch = session_.min_epoch()}));
  }
  DEED_CO_RETURN_IF_ERROR(co_await isolator_.RewriteRuns(shard));
  DEED_CO_RETURN_IF_ERROR(co_await session_.WaitUntilIdle(kNoDeadline));
  ErasureState state = shard->state().part_table().erasure().value_or(ErasureState());
  state.scan_time_ms = time_ms;
  AppendState(shard, state);
  co_return Status();
}

void ShardEraser::AppendState(const ShardLeaderPointer& shard, const ErasureState& state) {
  if (session_.Find(shard->id()) == shard) {
    Change change = shard->CreateChange();
    *change.header.mutable_erasure() = state.Encode();
    session_.Append({.changes = {std::move(change)}});
  }
}

}  // namespace deed
