// The timing that lets timestamps order the transactions of different shards (S91).
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// A leader of a split namespace reveals a change no sooner than this after its timestamp.
inline constexpr Duration kCommitWait = 5ms;
// If two clocks differ by at most this, a transaction has a greater timestamp than any that was
// revealed before it started. Timestamps are rounded down to a millisecond.
inline constexpr Duration kMaxOrderingSkew = kCommitWait - 1ms;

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

}  // namespace deed
