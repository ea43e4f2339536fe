#include "gc/control.h"

#include <algorithm>
#include <utility>

#include "base/names.h"
#include "gc/index_root.h"
#include "gc/state_register.h"
#include "pool/old_logs.h"
#include "pool/pool_periods.h"
#include "runtime/combinators.h"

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

std::string DescribeBlocker(const pb::CollectorState& state, const pb::IndexRoot& root) {
  if (const Status status = CheckRunnable(state, state.clock_ms()); !status.ok()) {
    return status.message();
  }
  if (!state.round_blocker().empty()) {
    return fmt::format("round {}: {}", state.announced_round(), state.round_blocker());
  }
  for (const pb::Marker& marker : root.markers()) {
    const uint64_t due_clock_ms = GetCommitClockMs(marker, state) +
                                  GetDeletionDelayMs(GetRetentionOfRoundMs(state, marker.round()));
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
      .retention_ms = GetRetentionMs(state),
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

Task<Result<StoredSettings>> ReadSettings(PoolAccess& pool, pb::Pool fixed, TimePoint deadline) {
  using std::chrono::milliseconds;
  DEED_CO_ASSIGN_OR_RETURN(const CommittedIndex index, co_await ReadCommittedIndex(pool, deadline));
  const pb::CollectorState& state = index.state;
  StoredSettings settings{
      .fixed = {fixed.pack_threshold_bytes(), fixed.chunk_bytes(), fixed.member_shard_count(),
                milliseconds(fixed.receipt_retention_ms())},
      .retention = milliseconds(GetRetentionMs(state)),
      .undo_period = milliseconds(GetUndoPeriodMs(state))};
  for (const pb::Marker& marker : index.root->markers()) {
    const milliseconds retention(GetRetentionOfRoundMs(state, marker.round()));
    if (marker.round() > state.deleted_round() && retention > settings.retention) {
      settings.earlier_retention = retention;
    }
  }
  co_return settings;
}

Task<Status> ChangeSettings(PoolAccess& pool, uint32_t member_shard_count, SettingsChange change,
                            TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const MemberMap members,
                           co_await ReadIntactMembers(pool, member_shard_count, deadline));
  const auto edit = [&](pb::CollectorState& state) {
    const auto get_count = [](std::chrono::milliseconds period) -> uint64_t {
      return period.count();
    };
    ChangePeriods(change.retention.transform(get_count), change.undo_period.transform(get_count),
                  state);
  };
  DEED_CO_RETURN_IF_ERROR(co_await EditState(pool, edit, deadline));
  // The nodes read the periods together with the announced round.
  uint64_t delay_ms = 0;
  for (const auto& [log, member] : members) {
    delay_ms = std::max(delay_ms, member.epoch_delay_ms());
  }
  co_await Sleep(pool.runtime, std::chrono::milliseconds(delay_ms));
  co_return Status();
}

Task<Status> StopCollector(PoolAccess& pool, std::string reason, TimePoint deadline) {
  DEED_CHECK(!reason.empty());
  const auto stop = [reason = std::move(reason)](pb::CollectorState& state) {
    state.set_stop_reason(ShortenMessage(reason));
  };
  return EditState(pool, stop, deadline);
}

}  // namespace deed
