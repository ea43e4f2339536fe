#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <optional>
#include <utility>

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
    if (!store_reading_ || request_time >= store_reading_->request_time) {
      store_reading_ = {time_ms, request_time, runtime_.GetTime()};
    }
    const OffsetRange range{static_cast<int64_t>(time_ms) - ToMs(runtime_.GetTime()) - 1,
                            static_cast<int64_t>(time_ms) - ToMs(request_time) + kMaxLagMs};
    UpdateStoreOffset(range);
  }

  // S83: returns the time nearest to this node's clock that the store's clock can have now. Once
  // both have agreed, a step of only one of them does not change the result.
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

  // Bounds of the true time that hold if either clock is right.
  uint64_t GetLowerBoundMs() const { return std::min(GetMinTimeMs(), GetCorrectedTimeMs()); }
  uint64_t GetUpperBoundMs() const {
    return std::max(runtime_.GetWallTimeMs(), GetMaxStoreTimeMs());
  }

  // Returns this node's clock, unless that is behind the store's. Any thread may call it.
  uint64_t GetIdTimeMs() const {
    return std::max(static_cast<int64_t>(runtime_.GetWallTimeMs()),
                    ToMs(runtime_.GetTime()) + std::atomic_ref(min_store_offset_ms_).load());
  }

  // A pause of this machine may stop all its clocks. Returns true if the upper bound includes each
  // pause before `time`, or if the store states no time.
  bool HasReadingSince(TimePoint time) const {
    return !store_reading_ || store_reading_->request_time >= time;
  }

  uint64_t GetMinTimeMs() const { return std::min(runtime_.GetWallTimeMs(), GetStoreTimeMs()); }
  uint64_t GetMaxTimeMs() const { return std::max(runtime_.GetWallTimeMs(), GetStoreTimeMs()); }

 private:
  struct Reading {
    uint64_t time_ms;
    TimePoint request_time;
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
    std::atomic_ref(min_store_offset_ms_).store(store_offset_->min_ms);
    confirmation_time_ = now;
  }

  static int64_t ToMs(TimePoint time) { return time.time_since_epoch() / 1ms; }

  uint64_t GetStoreTimeMs() const {
    return store_reading_
               ? store_reading_->time_ms + (runtime_.GetTime() - store_reading_->arrival_time) / 1ms
               : runtime_.GetWallTimeMs();
  }

  uint64_t GetMaxStoreTimeMs() const {
    return store_offset_ ? std::max<uint64_t>(GetStoreTimeMs() + kMaxLagMs,
                                              ToMs(runtime_.GetTime()) + store_offset_->max_ms)
                         : runtime_.GetWallTimeMs();
  }

  Runtime& runtime_;
  std::optional<Reading> store_reading_;
  std::optional<OffsetRange> store_offset_;
  TimePoint confirmation_time_;  // Of the latest reply that `store_offset_` includes.
  mutable int64_t min_store_offset_ms_ = INT64_MIN / 2;  // That of `store_offset_`, for any thread.
};

}  // namespace deed
