#pragma once

#include <algorithm>
#include <cstddef>

#include "flow/flow_tuning.h"

namespace deed {

// The bytes of overdue operations that a node may have in flight. Their callers have already waited
// for seconds, so they get only the capacity that new operations leave: the limit settles where
// their own latency is the target, which is too short for a standing queue.
class BacklogLimit {
 public:
  explicit BacklogLimit(const FlowTuning& tuning) : tuning_(tuning) {}

  // The last operation may exceed the limit.
  bool HasCapacity() const { return static_cast<double>(used_bytes_) < limit_bytes_; }
  void Acquire(size_t size_bytes) { used_bytes_ += size_bytes; }

  // `latency_ratio` is the operation's latency divided by the target. The limit at most doubles or
  // halves with each round trip.
  void Release(size_t size_bytes, double latency_ratio) {
    if (latency_ratio > 1 || 2 * static_cast<double>(used_bytes_) >= limit_bytes_) {
      const double weight = std::min(static_cast<double>(size_bytes), limit_bytes_);
      limit_bytes_ = std::max(limit_bytes_ + (weight * std::max(1 - latency_ratio, -0.5)),
                              static_cast<double>(tuning_.min_backlog_bytes));
    }
    used_bytes_ -= size_bytes;
  }

 private:
  const FlowTuning& tuning_;
  double limit_bytes_ = static_cast<double>(tuning_.min_backlog_bytes);
  size_t used_bytes_ = 0;
};

}  // namespace deed
