#include "gc/control.h"

#include <algorithm>
#include <utility>

#include "base/names.h"
#include "deed/options.h"
#include "gc/index_root.h"
#include "gc/pool_periods.h"
#include "gc/state_register.h"

namespace deed {
namespace {

Task<Status> EditState(PoolAccess& pool, std::function<void(pb::CollectorState&)> edit,
                       TimePoint deadline) {
  StateRegister state(pool);
  const auto apply = [&](pb::CollectorState& value) {
    edit(value);
    return true;
  };
  co_return (co_await state.Update(apply, deadline)).status();
}

// A pool that no server has opened stores no retention period, so commands apply the default.
uint64_t GetEffectiveRetentionMs(const pb::CollectorState& state) {
  return state.has_retention_ms() ? state.retention_ms()
                                  : ToMilliseconds(CollectorOptions().retention);
}

std::string DescribeBlocker(const pb::CollectorState& state, const pb::IndexRoot& root) {
  if (const Status status = CheckRunnable(state, state.clock_ms()); !status.ok()) {
    return status.message();
  }
  if (!state.round_blocker().empty()) {
    return fmt::format("round {}: {}", state.announced_round(), state.round_blocker());
  }
  for (const pb::Marker& marker : root.markers()) {
    const uint64_t due_clock_ms =
        GetCommitClockMs(marker, state) + GetDeletionDelayMs(GetEffectiveRetentionMs(state));
    if (marker.round() > state.deleted_round() && due_clock_ms > state.clock_ms()) {
      return fmt::format("the retention period of round {} ends in {} ms", marker.round(),
                         due_clock_ms - state.clock_ms());
    }
  }
  for (const pb::LogCut& cut : root.cut()) {
    if (!cut.sealed().terms().empty()) {
      return fmt::format("the sealed log {} is kept until namespace {} has a new leader",
                         LogId{cut.log_id()}.ToString(),
                         QuoteText(cut.sealed().terms(0).namespace_name()));
    }
  }
  return "";
}

uint64_t ClampToZero(int64_t value) { return std::max<int64_t>(value, 0); }

}  // namespace

Task<Result<CollectorStatus>> ReadCollectorStatus(PoolAccess& pool, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const CommittedIndex index, co_await ReadCommittedIndex(pool, deadline));
  const pb::CollectorState& state = index.state;
  const pb::IndexRoot& root = *index.root;
  const GarbageTotals garbage = SumGarbage(root, state.deleted_round());
  CollectorStatus status{
      .announced_round = state.announced_round(),
      .committed_round = state.committed_round(),
      .round_duration_ms = state.round_duration_ms(),
      .retention_ms = GetEffectiveRetentionMs(state),
      .is_paused = state.is_paused(),
      .is_stopped = !state.stop_reason().empty(),
      .live_object_count = ClampToZero(root.totals().object_count()),
      .logical_bytes = ClampToZero(root.totals().referenced_bytes()),
      .physical_bytes = ClampToZero(root.totals().object_bytes()) + garbage.byte_count,
      .reclaimable_bytes = garbage.byte_count,
      .backlog_object_count = garbage.object_count,
      .blocker = DescribeBlocker(state, root),
      .last_error = state.last_error(),
      .unerased_bytes = root.erasure().unerased_bytes()};
  status.index_run_count = root.base().runs_size();
  for (const pb::Tier& tier : root.tiers()) {
    status.index_run_count += tier.runs_size();
  }
  status.unretired_log_count = std::ranges::count_if(root.cut(), &pb::LogCut::has_sealed);
  co_return status;
}

Task<Status> PauseCollector(PoolAccess& pool, TimePoint deadline) {
  return EditState(pool, [](pb::CollectorState& state) { state.set_is_paused(true); }, deadline);
}

Task<Status> ResumeCollector(PoolAccess& pool, TimePoint deadline) {
  const auto resume = [](pb::CollectorState& state) {
    state.clear_is_paused();
    state.clear_suspended_until_clock_ms();
    state.clear_pins();
    state.clear_last_error();
  };
  return EditState(pool, resume, deadline);
}

Task<Status> SuspendCollector(PoolAccess& pool, Duration duration, TimePoint deadline) {
  const auto suspend = [duration](pb::CollectorState& state) {
    state.set_suspended_until_clock_ms(state.clock_ms() + ToMilliseconds(duration));
  };
  return EditState(pool, suspend, deadline);
}

Task<Status> StopCollector(PoolAccess& pool, std::string reason, TimePoint deadline) {
  DEED_CHECK(!reason.empty());
  const auto stop = [reason = std::move(reason)](pb::CollectorState& state) {
    state.set_stop_reason(ShortenMessage(reason));
  };
  return EditState(pool, stop, deadline);
}

}  // namespace deed
