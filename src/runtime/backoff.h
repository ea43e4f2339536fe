#pragma once

#include <algorithm>

#include "runtime/condition.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

// Exponential delays with jitter between the tries of one request.
class Backoff {
 public:
  explicit Backoff(Runtime& runtime, Duration initial_delay = 10ms, Duration max_delay = 500ms)
      : runtime_(runtime), delay_(initial_delay), max_delay_(max_delay) {}

  Duration TakeDelay() {
    return runtime_.AddJitter(std::exchange(delay_, std::min(delay_ * 2, max_delay_)));
  }

  // Sleeps for the next delay. Returns false, at `deadline`, if no time remains for another try.
  Task<bool> Wait(TimePoint deadline = kNoDeadline) {
    const TimePoint retry_time = runtime_.GetTime() + TakeDelay();
    co_await SleepUntil(std::min(retry_time, deadline));
    co_return retry_time < deadline;
  }

 private:
  Runtime& runtime_;
  Duration delay_;
  Duration max_delay_;
};

}  // namespace deed
