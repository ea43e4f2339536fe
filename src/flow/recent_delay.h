#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace deed {

// The longest of the recent delays.
class RecentDelay {
 public:
  static constexpr Duration kLifetime = 10s;

  // A delay of at least half of the maximum renews it.
  void Record(TimePoint now, Duration delay) {
    if (2 * delay >= Get(now)) {
      delay_ = std::max(delay, Get(now));
      end_time_ = now + kLifetime;
    }
  }

  Duration Get(TimePoint now) const { return now < end_time_ ? delay_ : Duration::zero(); }

 private:
  Duration delay_{};
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace deed
