#pragma once

#include <algorithm>
#include <utility>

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

// The shortest delay of the last one or two lifetimes.
class RecentMinimum {
 public:
  explicit RecentMinimum(Duration lifetime) : lifetime_(lifetime) {}

  // Returns the new minimum.
  Duration Record(TimePoint now, Duration delay) {
    if (now >= expiry_time_) {
      previous_ = std::exchange(current_, delay);
      expiry_time_ = now + lifetime_;
    }
    current_ = std::min(current_, delay);
    return Get();
  }

  Duration Get() const { return std::min(current_, previous_); }

 private:
  Duration lifetime_;
  Duration current_ = Duration::max() / 2;
  Duration previous_ = Duration::max() / 2;
  TimePoint expiry_time_ = TimePoint::min();
};

}  // namespace deed
