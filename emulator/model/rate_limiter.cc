#include "emulator/model/rate_limiter.h"

#include <algorithm>

#include "base/bytes.h"

namespace deed {

bool TokenBucket::TryAcquire(double requests_per_second, TimePoint now) {
  now = latest_time_ = std::max(latest_time_, now);
  const auto token_interval = std::chrono::duration_cast<Duration>(1s / requests_per_second);
  if (!IsFull(now) && refill_time_ + token_interval > now + 1s) {
    return false;
  }
  refill_time_ = std::max(refill_time_, now) + token_interval;
  return true;
}

bool RateLimiter::TryAcquire(std::string_view name, TimePoint now) {
  Shard& shard = shards_[std::hash<std::string_view>()(name) % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  if (now >= shard.next_cleanup_time) {
    absl::erase_if(shard.buckets, [now](const auto& entry) { return entry.second.IsFull(now); });
    shard.next_cleanup_time = now + 1s;
  }
  return shard.buckets[ToAbslView(name)].TryAcquire(requests_per_second_, now);
}

}  // namespace deed
