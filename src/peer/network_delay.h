#pragma once

#include <algorithm>
#include <string>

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

// The delay of recent replies from different peers. It is high if the network or this node is
// congested, and replacing leaders would then only add load. See journal/standard-fleet.md.
class NetworkDelay {
 public:
  // For a reply that would have missed the timeout of a ping. On a link that loses packets, the
  // delay of a few connections is many times the mean, and each would cause a false suspicion.
  void RecordLateReply(TimePoint now, const std::string& address, Duration transit) {
    if (address != latest_address_) {
      tail_.Record(now, std::min(transit, latest_peer_.Get(now)));
      latest_address_ = address;
      latest_peer_ = {};
    }
    latest_peer_.Record(now, transit);
  }

  // Returns the longest transit that the late replies of two peers have recently reached.
  Duration GetTail(TimePoint now) const { return tail_.Get(now); }

 private:
  RecentDelay tail_;
  std::string latest_address_;  // Of the latest late reply.
  RecentDelay latest_peer_;
};

}  // namespace deed
