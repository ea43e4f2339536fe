#pragma once

#include <cstdint>
#include <optional>

#include "deed/options.h"
#include "leader/load_meter.h"
#include "sharding/sharding_tuning.h"

namespace deed {

// Returns true if many callers offer so much to a namespace with one shard that they may soon
// congest its leader's network. Credits do not prevent that, since each caller needs only a few.
bool IsLoadUrgent(ShardLoad load, double split_load);

// Chooses the number of shards of one namespace from the load of one of them, which stands for all
// since names are hashed. It performs no I/O and proves nothing. See journal/shards.md.
class ShardPolicy {
 public:
  ShardPolicy(const NodeOptions& options, const ShardingTuning& tuning, uint32_t shard_count,
              TimePoint now)
      : split_load_(options.split_load),
        target_load_(tuning.target_fraction * split_load_),
        join_delay_(options.join_delay),
        shard_count_(shard_count),
        min_split_time_(shard_count > 1 ? now + tuning.min_split_interval : now),
        sample_time_(now),
        quiet_start_time_(now) {}

  // Records the shard's load in the latest interval. Returns a better shard count, if there is one.
  std::optional<uint32_t> AddSample(ShardLoad sample, uint32_t max_shard_count, TimePoint now);

  uint32_t shard_count() const { return shard_count_; }

 private:
  // `load` is that of the whole namespace, as are the members.
  uint32_t GetNeededCount(double load) const;

  const double split_load_;
  const double target_load_;
  const Duration join_delay_;
  const uint32_t shard_count_;
  const TimePoint min_split_time_;
  double previous_load_ = 0;
  TimePoint sample_time_;
  double excess_ = 0;  // Of the current overload. A split starts at 1.
  TimePoint quiet_start_time_;
  double max_quiet_load_ = 0;
};

}  // namespace deed
