#pragma once

#include <cstdint>
#include <string>
#include <utility>

#include "placement/decaying_count.h"
#include "placement/placement_tuning.h"
#include "placement/traffic_meter.h"

namespace deed {

// Whether this node attracts shards or gives them up. It performs no I/O and proves nothing.
class PlacementPolicy {
 public:
  PlacementPolicy(const PlacementTuning& tuning, uint64_t process_id)
      : tuning_(tuning), traffic_(process_id) {}

  // Counts a try of an operation that mutates several shards and whose home this node leads (S12).
  void RecordCrossShardTry(TimePoint now) { cross_shard_tries_.Increment(now); }

  // Shards that one transaction mutates move to the leader of the highest rank, or else to the
  // home's leader. The rank is the number of recent tries, or zero while they are too rare to
  // contend.
  uint64_t GetColocationRank(TimePoint now) const {
    const uint64_t count = cross_shard_tries_.GetCount(now);
    return count < tuning_.min_colocation_rank || is_draining() ? 0 : count;
  }

  void StartLeaving() { is_leaving_ = true; }
  // An empty `reason` means that the node is healthy.
  void SetDegradation(std::string reason) { degradation_ = std::move(reason); }

  // A draining node gives up its shards, and adopts one only if no other node does.
  bool is_draining() const { return is_leaving_ || !degradation_.empty(); }
  const std::string& degradation() const { return degradation_; }
  bool is_leaving() const { return is_leaving_; }
  TrafficMeter& traffic() { return traffic_; }
  const PlacementTuning& tuning() const { return tuning_; }

 private:
  const PlacementTuning tuning_;
  TrafficMeter traffic_;
  DecayingCount cross_shard_tries_;
  bool is_leaving_ = false;
  std::string degradation_;
};

}  // namespace deed
