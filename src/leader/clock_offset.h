// The timing that lets timestamps order the transactions of different shards (S91).
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <optional>
#include <vector>

#include "runtime/runtime.h"

namespace deed {

// A comparison verifies the clocks of a namespace's leaders if they differ by at most this.
inline constexpr Duration kMaxOrderingSkew = 4ms;
// A timestamp is verified only by a comparison of its clock within this time.
inline constexpr Duration kMaxVerificationAge = 5s;

// Returns the greatest drift of a clock within `duration`. A faster change against the raw
// monotonic clock, such as the slew of a time daemon, counts as a step.
constexpr Duration GetMaxDrift(Duration duration) { return duration / 10'000 * 3; }

// A leader of a split namespace reveals a change no sooner than this after its timestamp. So a
// transaction with a verified timestamp has a greater one than any that was revealed before it
// started. Two comparisons may lie between them, in each of which both clocks drift, and timestamps
// are rounded down to a millisecond.
inline constexpr Duration kCommitWait =
    2 * (kMaxOrderingSkew + 2 * GetMaxDrift(kMaxVerificationAge)) + 1ms;

// Bounds of a clock of timestamps minus this node's monotonic clock.
struct ClockOffset {
  // The clock has shown `first_time_ms` after `start_time`, and `last_time_ms` before `end_time`.
  static ClockOffset Measure(uint64_t first_time_ms, TimePoint start_time, uint64_t last_time_ms,
                             TimePoint end_time) {
    return {std::chrono::milliseconds(last_time_ms) - end_time.time_since_epoch(),
            std::chrono::milliseconds(first_time_ms + 1) - start_time.time_since_epoch()};
  }

  // Returns false, and takes the bounds of `other`, if they contradict these.
  bool Narrow(const ClockOffset& other) {
    const ClockOffset common{std::max(min, other.min), std::min(max, other.max)};
    const bool is_consistent = common.min <= common.max;
    *this = is_consistent ? common : other;
    return is_consistent;
  }

  Duration min = Duration::min();
  Duration max = Duration::max();
};

// Bounds of the greatest difference between two clocks.
struct Skew {
  Duration min{};
  Duration max{};
};

inline Skew ComputeSkew(const std::vector<std::optional<ClockOffset>>& offsets) {
  Skew skew;
  for (const std::optional<ClockOffset>& first : offsets) {
    for (const std::optional<ClockOffset>& second : offsets) {
      if (first && second && &first != &second) {
        skew.min = std::max(skew.min, first->min - second->max);
        skew.max = std::max(skew.max, first->max - second->min);
      }
    }
  }
  return skew;
}

}  // namespace deed
