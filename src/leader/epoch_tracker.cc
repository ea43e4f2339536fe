#include "leader/epoch_tracker.h"

#include <algorithm>
#include <tuple>

#include "attempt/register.h"
#include "format/collector.pb.h"
#include "format/keys.h"
#include "gc/erasure_summary.h"
#include "gc/state_register.h"

namespace deed {

// Every round waits for each open log, and a command does not know the servers' interval.
EpochTracker::EpochTracker(PoolAccess& pool, NodeMode mode, Duration collector_interval,
                           RetentionClock& retention)
    : pool_(pool),
      is_server_(mode == NodeMode::kServer),
      poll_interval_(std::clamp<Duration>(collector_interval / 4, 10ms,
                                          mode == NodeMode::kServer ? 5s : 250ms)),
      retention_(retention) {}

Epoch EpochTracker::GetSettledEpoch() const {
  return runtime_.GetTime() >= observed_time_ + poll_interval_ ? epoch_ : previous_epoch_;
}

void EpochTracker::Observe(Epoch epoch) {
  if (epoch > epoch_) {
    previous_epoch_ = std::exchange(epoch_, epoch);
    observed_time_ = runtime_.GetTime();
  }
}

Task<Status> EpochTracker::Refresh(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      Revision<pb::CollectorState> state,
      co_await ReadRegister<pb::CollectorState>(pool_, kCollectorStateKey, deadline));
  polled_state_ = std::make_shared<pb::CollectorState>(state.value);
  erasure_request_number_ = GetActiveErasureRequest(state.value);
  erasure_view_epoch_ = GetErasureViewEpoch(state.value);
  finished_erasure_id_ = state.value.finished_erasure_id();
  refreshed_.NotifyAll();
  retention_.SetPoolRetention(std::chrono::milliseconds(state.value.retention_ms()));
  if (state.value.has_undo_period_ms()) {
    retention_.SetPoolUndoPeriod(std::chrono::milliseconds(state.value.undo_period_ms()));
  }
  Observe(state.value.announced_round());
  damaged_blobs_.Observe(state.value);
  const auto raise_periods = [this](pb::CollectorState& value) {
    return RaisePoolPeriods(
        {retention_.own_retention().count(), retention_.GetUndoPeriod().count()}, value);
  };
  if (is_server_ && raise_periods(state.value)) {
    StateRegister state_register(pool_);
    co_return (co_await state_register.Update(raise_periods, deadline)).status();
  }
  co_return Status();
}

Task<> EpochTracker::WaitForFinishedErasure() {
  const uint64_t id = finished_erasure_id_;
  co_await refreshed_.WaitUntil([&] { return finished_erasure_id_ != id; });
}

Task<> EpochTracker::Poll() {
  while (true) {
    co_await Sleep(runtime_, poll_interval_);
    // A missed announcement only delays the collector, which reports it.
    std::ignore = co_await Refresh(runtime_.GetTime() + 3s);
  }
}

}  // namespace deed
