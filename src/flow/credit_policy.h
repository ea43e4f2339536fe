// What a leader permits its callers, as functions of its backlog. See journal/admission.md.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "flow/flow_tuning.h"

namespace deed {

inline constexpr double kMinCreditFactor = 0.5;
inline constexpr double kMaxCreditFactor = 2;

// Returns the factor by which the requests in flight must change so that `queue_delay` becomes
// `target_delay` (Little's law). `service_time` is the latency of a request that does not queue.
inline double ComputeQueueFactor(Duration queue_delay, Duration target_delay,
                                 Duration service_time) {
  return (1.0 * (service_time + target_delay)) / (service_time + queue_delay);
}

// Returns the credits of a caller that had `used_count` requests in flight. They depend on no state
// of the caller at the leader, and change once per round trip however many replies carry them. The
// added credit makes the shares of the callers converge; its fraction survives the rounding.
inline uint64_t ComputeCreditCount(uint64_t used_count, double factor) {
  return static_cast<uint64_t>(static_cast<double>(used_count) *
                                   std::clamp(factor, kMinCreditFactor, kMaxCreditFactor) +
                               1.25);
}

// The size above which a payload bypasses its leader in a pack. A pack costs its operation a second
// store write, and a leader near its capacity delays all operations. The p99 is lowest where a few
// percent of the operations queue, so the limit follows that share. A leader that keeps up has
// none.
class InlineLimit {
 public:
  InlineLimit(const FlowTuning& tuning, TimePoint now)
      : tuning_(tuning), interval_start_time_(now) {}

  void RecordOperation(bool is_delayed, TimePoint now) {
    if (const Duration elapsed = now - interval_start_time_; elapsed >= tuning_.interval) {
      // About halves the limit if all operations were delayed, and raises it slowly if none was.
      const double exponent = tuning_.target_delayed_fraction * (1.0 * elapsed / tuning_.interval) -
                              delayed_count_ / std::max(operation_count_, 1.0);
      limit_bytes_ = std::min(std::max(limit_bytes_ * std::exp2(exponent), min_bytes_), max_bytes_);
      interval_start_time_ = now;
      operation_count_ = delayed_count_ = 0;
    }
    ++operation_count_;
    delayed_count_ += is_delayed ? 1 : 0;
  }

  std::optional<uint64_t> GetLimitBytes() const {
    return limit_bytes_ < max_bytes_ ? std::optional(static_cast<uint64_t>(limit_bytes_))
                                     : std::nullopt;
  }

 private:
  const FlowTuning& tuning_;
  const double min_bytes_ = static_cast<double>(tuning_.min_inline_limit_bytes);
  const double max_bytes_ = static_cast<double>(tuning_.max_inline_limit_bytes);
  double limit_bytes_ = max_bytes_;
  TimePoint interval_start_time_;
  double operation_count_ = 0;  // In this interval.
  double delayed_count_ = 0;
};

}  // namespace deed
