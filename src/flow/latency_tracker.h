#pragma once

#include <array>
#include <cstddef>

#include "runtime/runtime.h"

namespace deed {

// Estimates the latency of a kind of request from the most recent ones.
class LatencyTracker {
 public:
  explicit LatencyTracker(Duration initial_median)
      : median_(initial_median),
        hedge_delay_(kMaxHedgeToMedianRatio * initial_median),
        early_hedge_delay_(hedge_delay_) {}

  void Record(Duration latency, size_t transferred_bytes);

  // Excludes the transfer time.
  Duration median() const { return median_; }

  // Returns the time after which a request is probably lost or in the latency tail.
  Duration GetHedgeDelay(size_t transferred_bytes) const;

  // Returns the time after which one in five requests has no reply.
  Duration GetEarlyHedgeDelay(size_t transferred_bytes) const;

 private:
  // Keeps the delay short when more than 5% of the replies are lost.
  static constexpr int kMaxHedgeToMedianRatio = 3;

  std::array<Duration, 64> samples_{};
  size_t sample_count_ = 0;
  Duration median_;
  Duration hedge_delay_;
  Duration early_hedge_delay_;
};

// Returns the time that one connection to S3 needs for `size_bytes`, at about 100 MB/s.
Duration GetTransferTime(size_t size_bytes);

}  // namespace deed
