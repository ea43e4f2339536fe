#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "runtime/runtime.h"

namespace deed::sim::load {

// The connections of one process to the store. As in HttpClient, a request takes the most recently
// used idle one, so the request that makes n run at once takes the n-th.
class StoreConnections {
 public:
  // `in_flight_count` includes the new request. Returns true if it needs a new connection.
  bool RecordRequest(size_t in_flight_count, TimePoint now) {
    if (in_flight_count > expiry_times_.size()) {
      expiry_times_.resize(in_flight_count);
    }
    const bool is_new = in_flight_count > 0 && expiry_times_[in_flight_count - 1] < now;
    std::fill_n(expiry_times_.begin(), in_flight_count, now + kMaxIdleTime);
    return is_new;
  }

 private:
  static constexpr Duration kMaxIdleTime = 4s;

  std::vector<TimePoint> expiry_times_;
};

}  // namespace deed::sim::load
