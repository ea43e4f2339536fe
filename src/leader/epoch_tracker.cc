#include "leader/epoch_tracker.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "attempt/register.h"
#include "format/collector.pb.h"
#include "format/keys.h"
#include "gc/erasure_summary.h"
#include "gc/state_register.h"

namespace deed {

// Every round waits for each open log, and a command does not know the servers' interval.
EpochTracker::EpochTracker(PoolAccess& pool, const NodeOptions& options, RetentionClock& retention)
    : pool_(pool),
      initializes_periods_(options.mode == NodeMode::kServer && !options.yields_to_servers),
      initial_periods_(options.collector),
      poll_interval_(std::clamp<Duration>(options.collector.interval / 4, 10ms,
                                          options.mode == NodeMode::kServer ? 5s : 250ms)),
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
  const auto initialize = std::bind_front(&InitialPeriods::StoreAll, &initial_periods_);
  if (initializes_periods_ && initialize(state.value)) {
    StateRegister state_register(pool_);
    DEED_CO_RETURN_IF_ERROR((co_await state_register.Update(initialize, deadline)).status());
    state.value = state_register.value();
  }
  initial_periods_.Remember(state.value);
  retention_.SetPeriods(std::chrono::milliseconds(GetMaxRetentionMs(state.value)),
                        std::chrono::milliseconds(GetUndoPeriodMs(state.value)));
  polled_state_ = std::make_shared<pb::CollectorState>(state.value);
  erasure_request_number_ = GetActiveErasureRequest(state.value);
  erasure_view_epoch_ = GetErasureViewEpoch(state.value);
  finished_erasure_id_ = state.value.finished_erasure_id();
  refreshed_.NotifyAll();
  Observe(state.value.announced_round());
  damaged_blobs_.Observe(state.value);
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
