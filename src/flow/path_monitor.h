#pragma once

#include <cstddef>
#include <map>
#include <string>

#include "flow/standing_delay.h"

namespace deed {

// Finds the leaders whose calls wait in a standing queue of the network. It has no I/O and no
// clock. See journal/payload-path.md.
class PathMonitor {
 public:
  // `transit` is the time of a call to `address` without the time that its callee took.
  void RecordTransit(const std::string& address, Duration transit, TimePoint now);

  // Returns true if any call has lately waited in a queue, standing or not.
  bool HasRecentQueue(TimePoint now) const { return now < queue_end_time_; }
  bool IsCongested(const std::string& address, TimePoint now) const;

 private:
  struct Path {
    StandingDelay queue_delay;
    Duration min_transit = Duration::max();
    TimePoint last_sample_time = TimePoint::min();
    TimePoint congestion_end_time = TimePoint::min();
  };

  std::map<std::string, Path> paths_;
  size_t next_sweep_size_ = 0;
  TimePoint queue_end_time_ = TimePoint::min();
};

}  // namespace deed
