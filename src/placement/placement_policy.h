#pragma once

#include <cstdint>

#include "placement/decaying_count.h"
#include "placement/placement_tuning.h"

namespace deed {

// Decides which shards this node should attract. It performs no I/O and proves nothing.
class PlacementPolicy {
 public:
  explicit PlacementPolicy(const PlacementTuning& tuning) : tuning_(tuning) {}

  // Counts a try of an operation that mutates several shards and whose home this node leads (S12).
  void RecordCrossShardTry(TimePoint now) { cross_shard_tries_.Increment(now); }

  // Shards that one transaction mutates move to the leader of the highest rank, or else to the
  // home's leader. The rank is the number of recent tries, or zero while they are too rare to
  // contend.
  uint64_t GetColocationRank(TimePoint now) const {
    const uint64_t count = cross_shard_tries_.GetCount(now);
    return count < tuning_.min_colocation_rank || is_leaving_ ? 0 : count;
  }

  // From now on, the node accepts no handover.
  void StartLeaving() { is_leaving_ = true; }

  bool is_leaving() const { return is_leaving_; }
  const PlacementTuning& tuning() const { return tuning_; }

 private:
  const PlacementTuning tuning_;
  DecayingCount cross_shard_tries_;
  bool is_leaving_ = false;
};

}  // namespace deed
