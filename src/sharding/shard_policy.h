#pragma once

#include <cstdint>
#include <optional>

#include "sharding/sharding_tuning.h"

namespace deed {

// Chooses the number of shards of one namespace from the load of one of them, which stands for all
// since names are hashed. It performs no I/O and proves nothing. See journal/shards.md.
class ShardPolicy {
 public:
  ShardPolicy(const ShardingTuning& tuning, uint32_t shard_count, TimePoint now)
      : tuning_(tuning), shard_count_(shard_count), quiet_start_time_(now) {}

  // Records the shard's load in the latest interval. Returns a better shard count, if there is one.
  std::optional<uint32_t> AddSample(double load, uint32_t max_shard_count, TimePoint now);

  uint32_t shard_count() const { return shard_count_; }

 private:
  uint32_t GetNeededCount(double load) const;

  const ShardingTuning& tuning_;
  const uint32_t shard_count_;
  double previous_load_ = 0;
  TimePoint quiet_start_time_;
  double max_quiet_load_ = 0;
};

}  // namespace deed
