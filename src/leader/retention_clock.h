#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "attempt/wall_clocks.h"
#include "deed/options.h"
#include "runtime/runtime.h"

namespace deed {

// A leader's periods, and the clock that measures retention. That is the corrected wall clock
// (S83), but it follows a forward jump only after a delay, so that the jump does not age the
// timestamps from before it. It keeps the least offset from the monotonic clock in two windows.
class RetentionClock {
 public:
  RetentionClock(Runtime& runtime, const WallClocks& clocks, NodeMode mode,
                 const CollectorOptions& options)
      : runtime_(runtime),
        clocks_(clocks),
        is_server_(mode == NodeMode::kServer),
        retention_(options.retention),
        undo_period_(options.undo_period),
        window_start_time_(runtime.GetTime()),
        min_offset_ms_(GetOffsetMs(clocks.GetCorrectedTimeMs())),
        previous_min_offset_ms_(min_offset_ms_) {}

  // Returns the wall clock for the timestamp of a removal. The clock may jump forward again before
  // the next call of GetTimeMs, so this records its offset too.
  uint64_t CreateTimestampMs() {
    const uint64_t wall_time_ms = clocks_.GetCorrectedTimeMs();
    min_offset_ms_ = std::min(min_offset_ms_, GetOffsetMs(wall_time_ms));
    return wall_time_ms;
  }

  // Returns the wall-clock time before which the replaced versions of a shard are expired. Those
  // from before its `adoption_time` have the times of other nodes' clocks, so they get an allowance
  // for skew until they are certainly older than the retention period.
  uint64_t GetMinRemovalTimeMs(TimePoint adoption_time) {
    // The store's clock, or that of a leader of version 0.3.0, may have had a wrong time zone.
    constexpr std::chrono::hours kMaxClockSkew(27);
    auto max_age = retention_;
    const uint64_t now_ms = GetTimeMs(max_age);
    if (runtime_.GetTime() - adoption_time < max_age) {
      max_age += kMaxClockSkew;
    }
    return now_ms - std::min<uint64_t>(now_ms, max_age.count());
  }

  // A node reads the pool's periods before it opens a log (S82). Until then it has its own options.
  void SetPeriods(std::chrono::milliseconds retention, std::chrono::milliseconds undo_period) {
    retention_ = retention;
    undo_period_ = undo_period;
  }

  bool is_server() const { return is_server_; }
  std::chrono::milliseconds GetRetention() const { return retention_; }
  std::chrono::milliseconds GetUndoPeriod() const { return undo_period_; }

 private:
  // Ignores a forward jump for at least `delay`.
  uint64_t GetTimeMs(Duration delay) {
    const TimePoint now = runtime_.GetTime();
    const int64_t offset_ms = GetOffsetMs(clocks_.GetCorrectedTimeMs());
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
  const WallClocks& clocks_;
  const bool is_server_;
  std::chrono::milliseconds retention_;
  std::chrono::milliseconds undo_period_;
  TimePoint window_start_time_;
  int64_t min_offset_ms_;
  int64_t previous_min_offset_ms_;
};

}  // namespace deed
