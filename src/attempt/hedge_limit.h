#pragma once

#include <algorithm>
#include <cstddef>

#include "runtime/condition.h"
#include "runtime/runtime.h"

namespace deed {

// Bounds the further copies of a node's requests that have got no answer. Each occupies a
// connection for seconds, so the requests to one stalled partition of the store would otherwise
// take all connections and the whole link, and keep that partition overloaded. See
// journal/standard-fleet.md.
class HedgeLimit {
 public:
  // Returns the `count` of one copy of a write. It is bounded, so that the largest write is still
  // sent again within seconds.
  static int GetWriteCount(size_t size_bytes) {
    return static_cast<int>(std::min(1 + (size_bytes / kBytesPerCount), kMaxWriteCount));
  }

  // The last copy may exceed the limit, so that small ones do not starve a large one.
  bool TryAcquire(TimePoint now, int count) {
    const double elapsed_s = (now - update_time_) / (1.0 * 1s);
    count_ = std::max(0.0, count_ - (elapsed_s * kExpiryPerSecond));
    update_time_ = now;
    if (count_ + 1 > kMaxCount) {
      return false;
    }
    count_ += count;
    return true;
  }

  // Returns false at `deadline`. After an outage, each answer admits the copy of another request.
  Task<bool> Acquire(Runtime& runtime, int count, TimePoint deadline) {
    while (runtime.GetTime() < deadline) {
      if (TryAcquire(runtime.GetTime(), count)) {
        co_return true;
      }
      co_await Sleep(runtime, runtime.AddJitter(kPollInterval));
    }
    co_return false;
  }

  // For the copies of a request that was answered, or for one that was never sent.
  void Release(int count) { count_ = std::max(0.0, count_ - count); }

 private:
  static constexpr Duration kPollInterval = 100ms;
  static constexpr double kMaxCount = 32;
  // These find the end of an outage.
  static constexpr double kExpiryPerSecond = 4;
  static constexpr size_t kBytesPerCount = size_t{128} << 10;
  static constexpr size_t kMaxWriteCount = 8;

  double count_ = 0;
  TimePoint update_time_;
};

}  // namespace deed
