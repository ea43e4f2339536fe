#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <mutex>
#include <string>
#include <string_view>

#include "runtime/runtime.h"

namespace deed {

// A token bucket per name, each with a capacity of one second of requests. Thread-safe.
class RateLimiter {
 public:
  explicit RateLimiter(double requests_per_second);

  // Takes a token of the bucket `name`. Returns false if it has none.
  bool TryAcquire(std::string_view name, TimePoint now);

 private:
  struct Shard {
    std::mutex mutex;
    absl::flat_hash_map<std::string, TimePoint> refill_times;  // When each bucket is full again.
    TimePoint next_cleanup_time;
  };

  Duration token_interval_;
  std::array<Shard, 16> shards_;
};

}  // namespace deed
