#include "flow/latency_tracker.h"

#include <algorithm>
#include <span>

namespace deed {
namespace {

constexpr size_t kSamplesPerUpdate = 8;
// Scheduling noise alone must not trigger hedges against a local store.
constexpr Duration kMinHedgeDelay = 15ms;

}  // namespace

void LatencyTracker::Record(Duration latency, size_t transferred_bytes) {
  samples_[sample_count_++ % samples_.size()] =
      std::max(Duration::zero(), latency - GetTransferTime(transferred_bytes));
  if (sample_count_ % kSamplesPerUpdate != 0) {
    return;
  }
  auto copy = samples_;
  const std::span sorted(copy.data(), std::min(sample_count_, copy.size()));
  std::ranges::sort(sorted);
  median_ = sorted[sorted.size() / 2];
  hedge_delay_ = std::min(sorted[sorted.size() * 95 / 100], kMaxHedgeToMedianRatio * median_);
  early_hedge_delay_ = std::min(sorted[sorted.size() * 80 / 100], hedge_delay_);
}

Duration LatencyTracker::GetHedgeDelay(size_t transferred_bytes) const {
  return std::max(hedge_delay_, kMinHedgeDelay) + 2 * GetTransferTime(transferred_bytes);
}

Duration LatencyTracker::GetEarlyHedgeDelay(size_t transferred_bytes) const {
  return std::max(early_hedge_delay_, kMinHedgeDelay) + GetTransferTime(transferred_bytes);
}

Duration GetTransferTime(size_t size_bytes) {
  return Duration(10) * static_cast<int64_t>(size_bytes);
}

}  // namespace deed
