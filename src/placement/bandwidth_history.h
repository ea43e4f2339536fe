#pragma once

#include <algorithm>
#include <cmath>

#include "flow/link_monitor.h"
#include "placement/placement_tuning.h"

namespace deed {

enum class Bandwidth {
  kSpare,    // The link has had no queue at the current load, so logs may be merged.
  kUnknown,  // The node has just started, the load is rising, or a merged log has a queue.
  kScarce,   // The link has lately had a queue, so shards belong at their writers.
};

// Smooths the state of a node's link into the slower signal that moves shards. It performs no I/O.
class BandwidthHistory {
 public:
  explicit BandwidthHistory(const PlacementTuning& tuning) : tuning_(tuning) {}

  // The node's own callers have submitted `operation_count` operations in the `elapsed` time. They
  // stand for the fleet's load, since moves do not change their rate.
  void AddSample(Duration elapsed, LinkState link, uint64_t operation_count) {
    age_ += elapsed;
    const double weight = std::min(kMaxSampleWeight, 1.0 * elapsed / kAveragingPeriod);
    busy_fraction_ = std::lerp(busy_fraction_, link >= LinkState::kBusy ? 1.0 : 0.0, weight);
    congested_fraction_ =
        std::lerp(congested_fraction_, link == LinkState::kCongested ? 1.0 : 0.0, weight);
    load_ = std::lerp(load_, static_cast<double>(operation_count) * (1.0s / elapsed),
                      std::min(1.0, 1.0 * elapsed / std::min(age_, kLoadPeriod)));
    usual_load_ =
        std::lerp(usual_load_, load_, std::min(1.0, 1.0 * elapsed / std::min(age_, kUsualPeriod)));
    // The moves of a merge cause a short queue, which counts as scarcity once the load has grown.
    // So the sampling noise of the two loads must not count as growth during a merge.
    const double noise = has_been_spare_ ? kLoadDeviationCount * std::sqrt(load_) : 0;
    const bool has_load_grown = load_ - noise >= kMaxLoadGrowthFactor * tested_load_;
    // A short queue is the price of a merged log, so only a standing one undoes the merge.
    const bool is_scarce = (has_been_spare_ ? congested_fraction_ : busy_fraction_) > 0.5;
    if (is_scarce) {
      scarcity_end_age_ = age_ + tuning_.scarcity_duration;
    }
    if (has_load_grown) {
      tested_load_ = load_;
    }
    if (has_load_grown || busy_fraction_ > 0.5) {
      test_start_age_ = age_;
    }
    if (!has_been_spare_ && GetBandwidth() == Bandwidth::kSpare) {
      tested_load_ = std::max(tested_load_, load_);
    }
    has_been_spare_ =
        GetBandwidth() == Bandwidth::kSpare || (has_been_spare_ && !has_load_grown && !is_scarce);
  }

  Bandwidth GetBandwidth() const {
    if (age_ < scarcity_end_age_) {
      return Bandwidth::kScarce;
    }
    return age_ - test_start_age_ >= tuning_.min_uncongested_duration ? Bandwidth::kSpare
                                                                      : Bandwidth::kUnknown;
  }

  // Returns true while a rise of the load explains a queue, which the peers will soon have too.
  bool IsLoadSurging() const {
    return load_ - kLoadDeviationCount * std::sqrt(load_) > kMinSurgeFactor * usual_load_;
  }

 private:
  // A link is scarce after about 2 s of queueing. One burst or one pause moves no shard.
  static constexpr Duration kAveragingPeriod = 3s;
  static constexpr double kMaxSampleWeight = 0.1;
  static constexpr Duration kLoadPeriod = 1s;
  static constexpr Duration kUsualPeriod = 10s;
  static constexpr double kMinSurgeFactor = 1.5;
  // A link without a queue says nothing about a load that is greater by this factor.
  static constexpr double kMaxLoadGrowthFactor = 1.3;
  static constexpr double kLoadDeviationCount = 2.5;

  const PlacementTuning& tuning_;
  Duration age_{};
  Duration test_start_age_{};
  Duration scarcity_end_age_{};
  double load_ = 0;
  double usual_load_ = 0;
  double tested_load_ = 10;  // Below it, any growth may be chance.
  double busy_fraction_ = 0;
  double congested_fraction_ = 0;
  bool has_been_spare_ = false;  // At `tested_load_`.
};

}  // namespace deed
