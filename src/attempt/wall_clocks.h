#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <optional>

#include "base/errors.h"
#include "runtime/runtime.h"

namespace deed {

// Two independent wall clocks: this node's, and the store's as its replies state it. Unless both
// are wrong, the true time lies between them, to within the precision of a reply (S33).
class WallClocks {
 public:
  // A reply's time is rounded down to a second, and some servers reuse it for another second.
  static constexpr int64_t kMaxLagMs = 2000;

  explicit WallClocks(Runtime& runtime) : runtime_(runtime) {}

  // `time_ms` is from a reply that has just arrived, to a request that was sent at `request_time`.
  void RecordStoreTime(uint64_t time_ms, TimePoint request_time) {
    store_reading_ = {time_ms, runtime_.GetTime()};
    const OffsetRange range{static_cast<int64_t>(time_ms) - ToMs(runtime_.GetTime()) - 1,
                            static_cast<int64_t>(time_ms) - ToMs(request_time) + kMaxLagMs};
    UpdateStoreOffset(range);
  }

  // S83: returns the time nearest to this node's clock that the store's clock can have now. So the
  // timestamps of all nodes are within about a second of the store's, whatever their own clocks.
  uint64_t GetCorrectedTimeMs() const {
    const uint64_t wall_time_ms = runtime_.GetWallTimeMs();
    const int64_t now_ms = ToMs(runtime_.GetTime());
    return store_offset_
               ? std::clamp(static_cast<int64_t>(wall_time_ms), now_ms + store_offset_->min_ms,
                            now_ms + store_offset_->max_ms)
               : wall_time_ms;
  }

  // Fails if this node's clock needs a correction. A time from a caller may then be by either
  // clock.
  Status CheckAgreement() const {
    const uint64_t own_time_ms = runtime_.GetWallTimeMs();
    const uint64_t corrected_time_ms = GetCorrectedTimeMs();
    if (std::abs(static_cast<int64_t>(own_time_ms - corrected_time_ms)) <= kMaxLagMs / 2) {
      return {};
    }
    return MakeError(StatusCode::kInvalidArgument,
                     "time_ms is ambiguous, because this node's clock shows {} and the store's {}; "
                     "use a node whose clock agrees, an operation id or a revision",
                     own_time_ms, corrected_time_ms);
  }

  uint64_t GetMinTimeMs() const { return std::min(runtime_.GetWallTimeMs(), GetStoreTimeMs()); }
  uint64_t GetMaxTimeMs() const { return std::max(runtime_.GetWallTimeMs(), GetStoreTimeMs()); }

 private:
  struct Reading {
    uint64_t time_ms;
    TimePoint arrival_time;
  };

  // Bounds of the store's clock minus the monotonic clock.
  struct OffsetRange {
    bool IsNear(const OffsetRange& other) const {
      constexpr int64_t kMaxDriftMs = 500;
      return min_ms <= other.max_ms + kMaxDriftMs && other.min_ms <= max_ms + kMaxDriftMs;
    }

    int64_t min_ms;
    int64_t max_ms;
  };

  // Each reply narrows the bounds, or moves them after a drift. One that is far from them shows a
  // step of the store's clock, a store machine with another clock, or a suspension of this machine.
  void UpdateStoreOffset(const OffsetRange& reply) {
    const TimePoint now = runtime_.GetTime();
    const OffsetRange known = store_offset_.value_or(reply);
    if (!known.IsNear(reply)) {
      // This node's clock decides. If it agrees with neither, the reply must persist.
      const int64_t own_ms = static_cast<int64_t>(runtime_.GetWallTimeMs()) - ToMs(now);
      const OffsetRange own{own_ms, own_ms};
      if (own.IsNear(known) || (!own.IsNear(reply) && now - confirmation_time_ < 1min)) {
        return;
      }
    }
    const OffsetRange common{std::max(known.min_ms, reply.min_ms),
                             std::min(known.max_ms, reply.max_ms)};
    store_offset_ = common.min_ms <= common.max_ms ? common : reply;
    confirmation_time_ = now;
  }

  static int64_t ToMs(TimePoint time) { return time.time_since_epoch() / 1ms; }

  uint64_t GetStoreTimeMs() const {
    return store_reading_
               ? store_reading_->time_ms + (runtime_.GetTime() - store_reading_->arrival_time) / 1ms
               : runtime_.GetWallTimeMs();
  }

  Runtime& runtime_;
  std::optional<Reading> store_reading_;
  std::optional<OffsetRange> store_offset_;
  TimePoint confirmation_time_;  // Of the latest reply that `store_offset_` includes.
};

}  // namespace deed
