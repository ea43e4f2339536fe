#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "placement/bandwidth_history.h"
#include "placement/member_table.h"
#include "placement/placement_tuning.h"

namespace deed {

struct LedShard {
  ShardId id;
  double load = 0;
  Duration tenure{};
  std::map<uint64_t, double> operation_counts = {};  // Recent, by the caller's process id.
  uint64_t state_bytes = 0;
};

struct PlannedMove {
  ShardId shard;
  std::string address;
  pb::Request::Move request;
  std::string_view reason = "a new shard needs a leader";  // A literal, for `deed status`.
};

// Decides where the shards of one leader should go, from its view of the members. It performs no
// I/O and proves nothing: the receiver may refuse. See journal/placement.md.
class MovePlanner {
 public:
  // `seed` spreads the choices of different leaders. Fewer logs only save cost, and concentrate
  // their bytes on a few machines, so busy logs attract shards only with spare `bandwidth`.
  MovePlanner(const PlacementTuning& tuning, const MemberTable& members, uint64_t seed,
              Bandwidth bandwidth);

  // Returns the moves that lower the cost or relieve this node, if any.
  std::vector<PlannedMove> PlanImprovement(std::vector<LedShard> shards);
  // Returns a move for each shard, unless no other node can lead.
  std::vector<PlannedMove> PlanEvacuation(std::vector<LedShard> shards);

  // Returns true if the node's zone needs its log. The others should lead nothing that is active.
  bool is_own_log_needed() const { return is_own_log_needed_; }

 private:
  struct Node {
    double GetRoom() const { return record->capacity() - load; }

    const pb::MemberRecord* record = nullptr;
    double load = 0;  // With the moves planned so far.
    bool is_needed = false;
  };

  void MarkNeededLogs();
  std::map<std::string, double> CountByZone(const LedShard& shard) const;
  std::string SelectZone(const LedShard& shard) const;
  Node* FindBusyLog(const std::string& zone, double load);
  Node* FindNodeWithRoom(const LedShard& shard);
  Node* FindLightNode(const LedShard& shard, const std::string& zone);
  // Returns the cost for the network if `node` leads the shard, whose load `node.load` must omit.
  // The node's share of the shard's operations is taken as higher by `deviation_count` deviations.
  double GetLinkCost(const LedShard& shard, const Node& node, double deviation_count) const;
  Node* FindCheapestWriter(const LedShard& shard, double deviation_count);
  void PlanReturnToWriters(const std::vector<LedShard>& shards, double load);
  Node* FindSoleWriter(const LedShard& shard);
  bool IsFarFromWriters(const LedShard& shard) const;
  void PlanRelief(const std::vector<LedShard>& shards, double load);
  void AddMove(const LedShard& shard, Node& target, std::optional<double> max_load,
               std::string_view reason, bool is_consolidation = false);

  const PlacementTuning& tuning_;
  const MemberTable& members_;
  const pb::MemberRecord& own_ = members_.own_record();
  const uint64_t seed_;
  const Bandwidth bandwidth_;
  double mean_load_ = 0;
  std::vector<Node> nodes_;  // The others that can lead, busiest first.
  bool is_own_log_needed_ = true;
  std::vector<PlannedMove> moves_;
};

}  // namespace deed
