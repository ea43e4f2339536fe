#include "sharding/shard_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "format/shard_name.h"

namespace deed {
namespace {

// A change moves most parts, so a smaller factor is not worth it.
constexpr double kMinGrowthFactor = 1.25;
// Of the target load. The count after a join does not cause a split, nor the reverse.
constexpr double kMaxLoadFactor = 2;
// A split starts once the excess over the threshold amounts to the threshold for this long. So a
// large overload has little time to build a backlog, and a small one must last.
constexpr std::chrono::duration<double> kMaxExcessDuration = 500ms;

constexpr size_t kMinUrgentCallerCount = 4;

}  // namespace

bool IsLoadUrgent(ShardLoad load, double split_load) {
  return load.caller_count >= kMinUrgentCallerCount &&
         load.recently_offered > kMaxLoadFactor * split_load;
}

std::optional<uint32_t> ShardPolicy::AddSample(ShardLoad sample, uint32_t max_shard_count,
                                               TimePoint now) {
  if (shard_count_ == 1 && max_shard_count > 1 && IsLoadUrgent(sample, split_load_)) {
    // The reports lag behind a rising load, and lack the merges that will follow.
    return std::min(GetNeededCount(kMaxLoadFactor * sample.recently_offered), max_shard_count);
  }
  const double served_load = sample.served * shard_count_;
  const double load = std::max(served_load, sample.offered);
  // A burst within one interval ends before a split could help.
  const double sustained_load = std::min(load, std::exchange(previous_load_, load));
  const double threshold = std::max(split_load_, kMaxLoadFactor * target_load_ * shard_count_);
  const Duration interval = now - std::exchange(sample_time_, now);
  excess_ = sustained_load > threshold
                ? excess_ + (sustained_load / threshold - 1) * (interval / kMaxExcessDuration)
                : 0;
  if (kMaxLoadFactor * GetNeededCount(sustained_load) > shard_count_) {
    quiet_start_time_ = now;
    max_quiet_load_ = 0;
    const uint32_t count =
        std::min(GetNeededCount(std::max(load, sample.recently_offered)), max_shard_count);
    return excess_ >= 1 && now >= min_split_time_ && count >= kMinGrowthFactor * shard_count_
               ? std::optional(count)
               : std::nullopt;
  }
  max_quiet_load_ = std::max(max_quiet_load_, sustained_load);
  return now - quiet_start_time_ >= join_delay_ ? std::optional(GetNeededCount(max_quiet_load_))
                                                : std::nullopt;
}

uint32_t ShardPolicy::GetNeededCount(double load) const {
  return kMaxLoadFactor * load <= split_load_
             ? 1
             : static_cast<uint32_t>(
                   std::min<double>(std::ceil(load / target_load_), kMaxShardCount));
}

}  // namespace deed
