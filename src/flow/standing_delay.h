#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace deed {

// Tells an overload from a burst, as CoDel does: a delay is standing if its minimum over an
// interval exceeds the target.
class StandingDelay {
 public:
  StandingDelay(Duration target, Duration interval) : target_(target), interval_(interval) {}

  // Returns true if `delay` and all samples of the last interval exceed the target.
  bool RecordSample(Duration delay, TimePoint now) {
    excess_start_time_ = delay > target_ ? std::min(excess_start_time_, now) : kNoDeadline;
    return excess_start_time_ <= now - interval_;
  }

 private:
  Duration target_;
  Duration interval_;
  TimePoint excess_start_time_ = kNoDeadline;
};

}  // namespace deed
