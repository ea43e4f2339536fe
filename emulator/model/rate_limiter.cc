#include "emulator/model/rate_limiter.h"

#include <algorithm>

#include "base/bytes.h"

namespace deed {

RateLimiter::RateLimiter(double requests_per_second)
    : token_interval_(std::chrono::duration_cast<Duration>(1s / requests_per_second)) {}

bool RateLimiter::TryAcquire(std::string_view name, TimePoint now) {
  Shard& shard = shards_[std::hash<std::string_view>()(name) % shards_.size()];
  const std::scoped_lock lock(shard.mutex);
  if (now >= shard.next_cleanup_time) {
    absl::erase_if(shard.refill_times, [now](const auto& entry) { return entry.second <= now; });
    shard.next_cleanup_time = now + 1s;
  }
  TimePoint& refill_time = shard.refill_times.try_emplace(ToAbslView(name), now).first->second;
  if (refill_time >= now + 1s) {
    return false;
  }
  refill_time = std::max(refill_time, now) + token_interval_;
  return true;
}

}  // namespace deed
