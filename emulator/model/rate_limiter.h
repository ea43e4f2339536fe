#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <string>
#include <string_view>

#include "runtime/runtime.h"

namespace deed {

// A token bucket with a capacity of one second of requests, and of at least one. It starts full.
class TokenBucket {
 public:
  // Takes a token. Returns false if there is none. `now` may precede that of an earlier call, as
  // the arrival of a slow upload does.
  bool TryAcquire(double requests_per_second, TimePoint now);

  bool IsFull(TimePoint now) const { return refill_time_ <= now; }

 private:
  TimePoint refill_time_ = TimePoint::min();  // When the bucket is full again.
  TimePoint latest_time_ = TimePoint::min();
};

// A TokenBucket per name. Thread-safe.
class RateLimiter {
 public:
  explicit RateLimiter(double requests_per_second) : requests_per_second_(requests_per_second) {}

  // Takes a token of the bucket `name`. Returns false if it has none.
  bool TryAcquire(std::string_view name, TimePoint now);

 private:
  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<std::string, TokenBucket> buckets;
    TimePoint next_cleanup_time;
  };

  double requests_per_second_;
  std::array<Shard, 16> shards_;
};

}  // namespace deed
