#pragma once

#include <algorithm>

#include "runtime/runtime.h"

namespace deed {

// Bounds the hedges of a node whose reads have got no answer. Each occupies a connection for
// seconds, so the reads of one stalled partition of the store would otherwise take all connections,
// and keep that partition overloaded. See journal/standard-fleet.md.
class HedgeLimit {
 public:
  bool TryAcquire(TimePoint now) {
    const double elapsed_s = (now - update_time_) / (1.0 * 1s);
    count_ = std::max(0.0, count_ - (elapsed_s * kExpiryPerSecond));
    update_time_ = now;
    if (count_ + 1 > kMaxCount) {
      return false;
    }
    ++count_;
    return true;
  }

  // For the hedges of a read that was answered, or of one that was never sent.
  void Release(int count) { count_ = std::max(0.0, count_ - count); }

 private:
  static constexpr double kMaxCount = 32;
  // These find the end of an outage.
  static constexpr double kExpiryPerSecond = 4;

  double count_ = 0;
  TimePoint update_time_;
};

}  // namespace deed
