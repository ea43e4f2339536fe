#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>

#include "runtime/runtime.h"

namespace deed {

// Detects a pause of this process from a timer that is long overdue, whether the replies that
// arrived during the pause are processed before that timer or after it.
class PauseDetector {
 public:
  // Exists while a task waits for `due_time`.
  class WatchedTimer {
   public:
    WatchedTimer(PauseDetector& detector, TimePoint due_time)
        : detector_(detector), due_time_(std::max(due_time, detector.runtime_.GetTime())) {
      detector_.due_times_.insert(due_time_);
    }
    WatchedTimer(const WatchedTimer&) = delete;
    WatchedTimer& operator=(const WatchedTimer&) = delete;
    ~WatchedTimer() {
      detector_.DetectPause();
      detector_.due_times_.erase(detector_.due_times_.find(due_time_));
    }

   private:
    PauseDetector& detector_;
    const TimePoint due_time_;
  };

  explicit PauseDetector(Runtime& runtime) : runtime_(runtime) {}

  bool WasPausedSince(TimePoint time) {
    DetectPause();
    return pause_end_time_ > time;
  }

 private:
  // A shorter lag is that of a busy thread, which delays the next pings too.
  static constexpr Duration kMinPauseDuration = 1s;

  void DetectPause() {
    if (!due_times_.empty() && runtime_.GetTime() - *due_times_.begin() > kMinPauseDuration) {
      pause_end_time_ = runtime_.GetTime();
    }
  }

  Runtime& runtime_;
  absl::btree_multiset<TimePoint> due_times_;
  TimePoint pause_end_time_ = TimePoint::min();
};

}  // namespace deed
