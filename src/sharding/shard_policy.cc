#include "sharding/shard_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "format/shard_name.h"

namespace deed {
namespace {

// Of the target load. A join at least halves the shard count, and causes no split.
constexpr double kMaxQuietFraction = 0.4;

}  // namespace

std::optional<uint32_t> ShardPolicy::AddSample(double load, uint32_t max_shard_count,
                                               TimePoint now) {
  // A burst within one interval ends before a split could help.
  const double sustained_load = std::min(load, std::exchange(previous_load_, load));
  if (sustained_load > kMaxQuietFraction * tuning_.target_load) {
    quiet_start_time_ = now;
    max_quiet_load_ = 0;
    const uint32_t count = std::min(GetNeededCount(load), max_shard_count);
    return sustained_load > tuning_.split_load && count > shard_count_ ? std::optional(count)
                                                                       : std::nullopt;
  }
  max_quiet_load_ = std::max(max_quiet_load_, sustained_load);
  const uint32_t count = GetNeededCount(max_quiet_load_);
  return now - quiet_start_time_ >= tuning_.join_delay && count < shard_count_
             ? std::optional(count)
             : std::nullopt;
}

uint32_t ShardPolicy::GetNeededCount(double load) const {
  return static_cast<uint32_t>(
      std::clamp<double>(std::ceil(load * shard_count_ / tuning_.target_load), 1, kMaxShardCount));
}

}  // namespace deed
