// The bytes of copies that one segment may carry. See journal/repeated-segments.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

#include "runtime/runtime.h"

namespace deed {

// Copies are optional traffic, so they yield as soon as the node's link has a queue, long before it
// is full. The store's latency does not show that queue, since a brownout raises it too, and copies
// then help most. The round trips of small calls to peers do. It has no I/O and no clock.
class RepeatBudget {
 public:
  static constexpr size_t kMaxBytes = size_t{4} << 20;

  // `transit` is the time of a small call without the time that its callee took.
  void RecordTransit(TimePoint now, Duration transit) {
    if (now >= min_transit_expiry_time_) {
      previous_min_transit_ = std::exchange(min_transit_, transit);
      min_transit_expiry_time_ = now + kMinTransitLifetime;
    }
    min_transit_ = std::min(min_transit_, transit);
    const Duration base_transit = std::min(min_transit_, previous_min_transit_);
    if (transit <= base_transit + kMaxQueueDelay) {
      bytes_ += kBytesPerTimelyCall;
    } else if (now >= decrease_time_ + kMaxQueueDelay) {
      bytes_ = static_cast<double>(GetBytes(now)) * kDecreaseFactor;
      decrease_time_ = now;
    }
  }

  // A segment that is seconds late is part of a backlog, which copies would multiply.
  void RecordLateSegment(TimePoint now) {
    bytes_ = 0;
    decrease_time_ = now;
  }

  size_t GetBytes(TimePoint now) const {
    const double elapsed_s = (now - decrease_time_) / (1.0 * 1s);
    return static_cast<size_t>(std::min<double>(kMaxBytes, bytes_ + elapsed_s * kBytesPerSecond));
  }

 private:
  // Above the difference between the round trips within a zone and between zones.
  static constexpr Duration kMaxQueueDelay = 5ms;
  static constexpr Duration kMinTransitLifetime = 60s;
  // A busy thread also delays a few calls. If one call a second and 3% of all calls are delayed,
  // the budget settles at about 1 MiB.
  static constexpr double kDecreaseFactor = 0.8;
  static constexpr double kBytesPerSecond = 256 << 10;
  static constexpr double kBytesPerTimelyCall = 6 << 10;

  double bytes_ = kMaxBytes;  // At `decrease_time_`.
  TimePoint decrease_time_;
  Duration min_transit_ = Duration::max() / 2;
  Duration previous_min_transit_ = Duration::max() / 2;
  TimePoint min_transit_expiry_time_ = TimePoint::min();
};

}  // namespace deed
