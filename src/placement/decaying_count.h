#pragma once

#include <cmath>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// A count of events, whose weights decay exponentially. At a steady rate, it is the number of
// events in `kTimeConstant`.
class DecayingCount {
 public:
  static constexpr Duration kTimeConstant = 10s;

  void Increment(TimePoint now) {
    value_ = GetValue(now) + 1;
    update_time_ = now;
  }

  uint64_t GetCount(TimePoint now) const { return static_cast<uint64_t>(GetValue(now)); }

 private:
  double GetValue(TimePoint now) const {
    return value_ * std::exp(std::chrono::duration<double>(update_time_ - now) / kTimeConstant);
  }

  double value_ = 0;
  TimePoint update_time_;
};

}  // namespace deed
