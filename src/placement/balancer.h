#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "placement/gossip.h"
#include "placement/health_monitor.h"
#include "placement/leader_directory.h"
#include "placement/move_planner.h"
#include "placement/traffic_meter.h"

namespace deed {

// Publishes this server's load, and carries out the moves of the MovePlanner. A move is a takeover
// that the leader asks for (S10), so a failed one costs only time.
class Balancer {
 public:
  struct Dependencies {
    Runtime& runtime;
    PlacementPolicy& policy;
    HealthMonitor& health;
    MemberTable& members;
    TrafficMeter& traffic;
    Gossip& gossip;
    OwnLog& own_log;
    PeerClient& peers;
    LeaderDirectory& directory;
  };

  explicit Balancer(const Dependencies& dependencies) : dependencies_(dependencies) {}

  Task<> Run();

  PlacementPolicy& policy() const { return dependencies_.policy; }

  // Gossips this server's record if it has changed significantly. With `is_exact`, any change of
  // its load or its number of shards is significant.
  void PublishRecord(bool is_exact = false);

  // Returns the number of shards that have moved.
  Task<size_t> RunMoves(std::vector<PlannedMove> moves, TimePoint deadline);

  // Has the node at `address` load the shard and then take it over. Returns true if that node
  // leads.
  Task<bool> MoveShard(PlannedMove move, TimePoint deadline);

  // Moves all shards away, as far as other servers take them.
  Task<> Evacuate(TimePoint deadline);

  // The receiver's side of MoveShard.
  Task<pb::Reply> ServeMove(const pb::Request& request, TimePoint deadline);

 private:
  MovePlanner CreatePlanner() const;
  LedShard DescribeShard(const ShardLeader& shard) const;
  std::vector<LedShard> ListActiveShards() const;
  bool IsMergeDue(const std::vector<PlannedMove>& moves);
  Task<> Rebalance();
  bool HasMemoryFor(uint64_t state_bytes) const;

  const Dependencies dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  const PlacementTuning& tuning_ = dependencies_.policy.tuning();
  bool is_consolidating_ = false;
  TimePoint merge_time_ = kNoDeadline;  // Set while the plans would merge the own log.
  std::map<std::string, size_t>
      incoming_counts_;  // Of running moves, by the address of the sender.
  uint64_t incoming_state_bytes_ = 0;
  TaskScope rebalancing_{runtime_};
};

}  // namespace deed
