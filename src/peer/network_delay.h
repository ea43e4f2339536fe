#pragma once

#include <algorithm>
#include <string>

#include "runtime/runtime.h"

namespace deed {

// The mean round trip of recent pings to different peers. It is high if the network or this node is
// congested, and replacing leaders would then only add load. See journal/standard-fleet.md.
class NetworkDelay {
 public:
  // Consecutive samples of one peer count once, so that it alone cannot raise the mean.
  void RecordPing(TimePoint now, const std::string& address, Duration round_trip) {
    if (address != last_address_) {
      mean_ = Get(now) + (std::min(round_trip, kMaxSample) - Get(now)) / kSampleCount;
      last_address_ = address;
      last_time_ = now;
    }
  }

  Duration Get(TimePoint now) const {
    const double remaining_fraction = std::max(0.0, 1 - (1.0 * (now - last_time_) / kLifetime));
    return std::chrono::duration_cast<Duration>(mean_ * remaining_fraction);
  }

 private:
  static constexpr int kSampleCount = 16;
  static constexpr Duration kMaxSample = 500ms;
  static constexpr Duration kLifetime = 10s;

  Duration mean_{};
  std::string last_address_;
  TimePoint last_time_;
};

}  // namespace deed
