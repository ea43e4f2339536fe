#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/runtime.h"

namespace deed {

// A wall clock that follows a forward jump only after a delay, so that the jump does not age the
// timestamps from before it. It keeps the least offset from the monotonic clock in two windows.
class RetentionClock {
 public:
  RetentionClock(Runtime& runtime, std::chrono::milliseconds own_retention)
      : runtime_(runtime),
        own_retention_(own_retention),
        window_start_time_(runtime.GetTime()),
        min_offset_ms_(GetOffsetMs(runtime.GetWallTimeMs())),
        previous_min_offset_ms_(min_offset_ms_) {}

  // Returns the wall clock for the timestamp of a removal. The clock may jump forward again before
  // the next call of GetTimeMs, so this records its offset too.
  uint64_t CreateTimestampMs() {
    const uint64_t wall_time_ms = runtime_.GetWallTimeMs();
    min_offset_ms_ = std::min(min_offset_ms_, GetOffsetMs(wall_time_ms));
    return wall_time_ms;
  }

  // Returns the wall-clock time before which the replaced versions of a shard are expired. Those
  // from before its `adoption_time` have the times of other nodes' clocks, so they get an allowance
  // for skew until they are certainly older than the retention period.
  uint64_t GetMinRemovalTimeMs(TimePoint adoption_time) {
    constexpr auto kMaxClockSkew = 30min;  // S3 accepts each node's clock within 15 minutes.
    auto max_age = std::max(own_retention_, pool_retention_);
    const uint64_t now_ms = GetTimeMs(max_age);
    if (runtime_.GetTime() - adoption_time < max_age) {
      max_age += kMaxClockSkew;
    }
    return now_ms - std::min<uint64_t>(now_ms, max_age.count());
  }

  // `retention` is the greatest retention period of the pool's servers.
  void SetPoolRetention(std::chrono::milliseconds retention) { pool_retention_ = retention; }

  std::chrono::milliseconds own_retention() const { return own_retention_; }

 private:
  // Ignores a forward jump for at least `delay`.
  uint64_t GetTimeMs(Duration delay) {
    const TimePoint now = runtime_.GetTime();
    const int64_t offset_ms = GetOffsetMs(runtime_.GetWallTimeMs());
    if (now - window_start_time_ >= delay) {
      window_start_time_ = now;
      previous_min_offset_ms_ = std::exchange(min_offset_ms_, offset_ms);
    }
    min_offset_ms_ = std::min(min_offset_ms_, offset_ms);
    return std::max<int64_t>(
        0, now.time_since_epoch() / 1ms + std::min(min_offset_ms_, previous_min_offset_ms_));
  }

  int64_t GetOffsetMs(uint64_t wall_time_ms) const {
    return static_cast<int64_t>(wall_time_ms) - runtime_.GetTime().time_since_epoch() / 1ms;
  }

  Runtime& runtime_;
  const std::chrono::milliseconds own_retention_;
  std::chrono::milliseconds pool_retention_{};
  TimePoint window_start_time_;
  int64_t min_offset_ms_;
  int64_t previous_min_offset_ms_;
};

}  // namespace deed
