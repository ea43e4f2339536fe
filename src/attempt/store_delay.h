#pragma once

#include "runtime/runtime.h"

namespace deed {

// How long a node's own control requests wait for the store, whether for an outage or a full link.
class StoreDelay {
 public:
  // Far beyond the latency tail of a brownout.
  static constexpr Duration kMinLateDuration = 2s;

  // For a request that the store has answered, after any number of copies.
  void RecordAnswer(TimePoint start_time, TimePoint now) {
    if (now - start_time >= kMinLateDuration) {
      recovery_end_time_ = now + kRecoveryDuration;
    }
  }

  // Returns true if the store has lately answered a late request. Other nodes may then still be
  // writing the backlog from the same cause.
  bool IsRecovering(TimePoint now) const { return now < recovery_end_time_; }

  // The age of the oldest request of the node's log, which the HealthMonitor samples.
  Duration log_delay() const { return log_delay_; }
  void set_log_delay(Duration delay) { log_delay_ = delay; }

 private:
  static constexpr Duration kRecoveryDuration = 10s;

  TimePoint recovery_end_time_ = TimePoint::min();
  Duration log_delay_{};
};

}  // namespace deed
