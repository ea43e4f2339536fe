#include "node/epoch_tracker.h"

#include <algorithm>
#include <tuple>

#include "attempt/register.h"
#include "format/collector.pb.h"
#include "format/keys.h"

namespace deed {

Epoch EpochTracker::GetSettledEpoch() const {
  return context_.runtime.GetTime() >= observed_time_ + GetPollInterval() ? epoch_
                                                                          : previous_epoch_;
}

void EpochTracker::Observe(Epoch epoch) {
  if (epoch > epoch_) {
    previous_epoch_ = std::exchange(epoch_, epoch);
    observed_time_ = context_.runtime.GetTime();
  }
}

Task<Status> EpochTracker::Refresh(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      const Revision<pb::CollectorState> state,
      co_await ReadRegister<pb::CollectorState>(context_.pool, kCollectorStateKey, deadline));
  context_.pool_retention = std::chrono::milliseconds(state.value.retention_ms());
  Observe(state.value.announced_round());
  co_return Status();
}

Task<> EpochTracker::Poll() {
  while (true) {
    co_await Sleep(context_.runtime, GetPollInterval());
    // A missed announcement only delays the collector, which reports it.
    std::ignore = co_await Refresh(context_.runtime.GetTime() + 3s);
  }
}

Duration EpochTracker::GetPollInterval() const {
  // Every round waits for each open log, and a command does not know the servers' interval.
  const Duration max_interval = context_.options.mode == NodeMode::kServer ? 5s : 250ms;
  return std::clamp<Duration>(context_.options.collector.interval / 4, 10ms, max_interval);
}

}  // namespace deed
