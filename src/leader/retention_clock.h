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
        own_retention_(options.retention),
        undo_period_(options.undo_period),
        follows_pool_undo_period_(mode != NodeMode::kServer &&
                                  options.undo_period == CollectorOptions().undo_period),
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
    auto max_age = std::max(own_retention_, pool_retention_);
    const uint64_t now_ms = GetTimeMs(max_age);
    if (runtime_.GetTime() - adoption_time < max_age) {
      max_age += kMaxClockSkew;
    }
    return now_ms - std::min<uint64_t>(now_ms, max_age.count());
  }

  // `retention` is the greatest retention period of the pool's servers.
  void SetPoolRetention(std::chrono::milliseconds retention) { pool_retention_ = retention; }

  // `period` is the greatest undo period of the pool's servers. It replaces the default of a node
  // that is no server, because a command does not know their configuration.
  void SetPoolUndoPeriod(std::chrono::milliseconds period) {
    undo_period_ = follows_pool_undo_period_ ? period : undo_period_;
  }

  bool is_server() const { return is_server_; }
  std::chrono::milliseconds own_retention() const { return own_retention_; }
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
  const std::chrono::milliseconds own_retention_;
  std::chrono::milliseconds undo_period_;
  const bool follows_pool_undo_period_;
  std::chrono::milliseconds pool_retention_{};
  TimePoint window_start_time_;
  int64_t min_offset_ms_;
  int64_t previous_min_offset_ms_;
};

}  // namespace deed
