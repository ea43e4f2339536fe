#include "placement/move_planner.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <tuple>
#include <utility>

#include "placement/shard_hash.h"

namespace deed {
namespace {

// A zone keeps enough logs that they are this full.
constexpr double kTargetUtilization = 0.85;
// A log with less of its capacity has probably adopted no other.
constexpr double kMinMergedUtilization = 0.3;
// A leader gives up shards only above this multiple of its capacity, so that none moves back.
constexpr double kReliefFactor = 1.75;
// The writers of a shard are known after this many recent operations.
constexpr double kMinOperationCount = 12;
// A zone or the other writers do not count below this fraction of a shard's operations.
constexpr double kNegligibleFraction = 0.1;
// Forwarding costs a lightly loaded shard about a millisecond, so there is no hurry to end it.
constexpr int kReturnTenureFactor = 10;
// Nor is there one to pause the callers of a shard again that may have just moved for a failure.
constexpr int kFailureTenureFactor = 10;
// A move pauses the callers of its shard. While the fleet recovers from an evacuation, a plan that
// only saves cost moves at most this load.
constexpr double kMaxConsolidationLoad = 40;
// A move costs over a hundred store requests, which a lighter shard hardly repays.
constexpr double kMinReturnLoadFraction = 0.125;
// Even an idle shard takes time to move, so an evacuation spreads those too.
constexpr double kMinEvacuationLoad = 2;

// A shard moves to a writer only if that lowers its link cost to this fraction, also if the counts
// of its operations are off by this many standard deviations. So noise moves no shard back.
constexpr double kMaxLinkCostFraction = 0.8;
constexpr double kCountDeviationCount = 1.5;

double SumValues(const auto& counts) {
  double sum = 0;
  for (const auto& [key, count] : counts) {
    sum += count;
  }
  return sum;
}

auto FindMaxValue(const auto& counts) {
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; });
}

}  // namespace

MovePlanner::MovePlanner(const PlacementTuning& tuning, const MemberTable& members, uint64_t seed,
                         Bandwidth bandwidth)
    : tuning_(tuning), members_(members), seed_(seed), bandwidth_(bandwidth) {
  for (const auto& [id, record] : members.records()) {
    if (&record == &own_ || (!record.is_down() && !record.is_draining())) {
      nodes_.push_back({&record, static_cast<double>(record.load())});
    }
  }
  // The loads of similar nodes differ between views. If their order followed that noise, a log
  // would first attract shards and then give them up.
  std::ranges::sort(nodes_, std::greater(), [&](const Node& node) {
    const bool is_merged = node.load >= kMinMergedUtilization * tuning.capacity;
    return std::pair(is_merged ? node.load : std::min(node.load, tuning.busy_load),
                     node.record->process_id());
  });
  mean_load_ = members.GetTotalLoad() / static_cast<double>(nodes_.size());
  MarkNeededLogs();
  const auto own = std::ranges::find(nodes_, &own_, &Node::record);
  is_own_log_needed_ = own->is_needed;
  nodes_.erase(own);
}

// In each zone, these are the busiest logs whose capacity covers the zone's load. The load beyond a
// log's capacity is that of a very busy shard, and stays there.
void MovePlanner::MarkNeededLogs() {
  std::map<std::string, double> remaining_loads;
  for (const Node& node : nodes_) {
    remaining_loads[node.record->zone()] +=
        std::min(node.load, kTargetUtilization * node.record->capacity());
  }
  for (Node& node : nodes_) {
    double& remaining_load = remaining_loads[node.record->zone()];
    node.is_needed = remaining_load > 0.5;
    remaining_load -= kTargetUtilization * node.record->capacity();
  }
}

std::vector<PlannedMove> MovePlanner::PlanImprovement(std::vector<LedShard> shards) {
  double own_load = 0;
  for (const LedShard& shard : shards) {
    own_load += shard.load;
  }
  std::ranges::sort(shards, std::greater(), &LedShard::load);
  if (own_load > kReliefFactor * own_.capacity()) {
    PlanRelief(shards, own_load);
    return std::move(moves_);
  }
  if (bandwidth_ == Bandwidth::kScarce) {
    PlanReturnToWriters(shards, own_load);
    return std::move(moves_);
  }
  const bool has_draining_peer =
      std::ranges::any_of(members_.ListLivePeers(), &pb::MemberRecord::is_draining);
  const bool has_down_peer = std::ranges::any_of(
      members_.records(), [](const auto& entry) { return entry.second.is_down(); });
  double moved_load = 0;
  for (const LedShard& shard : shards) {
    if (shard.tenure < tuning_.min_tenure * (has_down_peer ? kFailureTenureFactor : 1)) {
      continue;
    }
    if (has_draining_peer && moved_load + shard.load > kMaxConsolidationLoad) {
      continue;
    }
    const bool is_far = IsFarFromWriters(shard);
    Node* target =
        is_far || !is_own_log_needed_ ? FindBusyLog(SelectZone(shard), shard.load) : nullptr;
    if (target == nullptr && !is_own_log_needed_) {
      target = FindBusyLog(own_.zone(), shard.load);
    }
    if (target != nullptr) {
      moved_load += shard.load;
      AddMove(shard, *target, target->record->capacity(),
              is_far ? "its writers are in another zone" : "fewer logs cost fewer requests",
              /*is_consolidation=*/true);
    } else if (Node* writer = FindSoleWriter(shard);
               writer != nullptr && (is_far || own_load - shard.load < tuning_.busy_load / 2) &&
               shard.tenure >= kReturnTenureFactor * tuning_.min_tenure) {
      AddMove(shard, *writer, std::max<double>(writer->record->capacity(), shard.load * 1.25),
              "that node is its only writer");
    }
  }
  return std::move(moves_);
}

// A leader sends each payload to the store, and saves the transfer to itself only for its own
// callers. The cost is the growth of the square of its traffic, so a fuller link counts for more.
// The mean load stands for the traffic of the node's own callers.
double MovePlanner::GetLinkCost(const LedShard& shard, const Node& node,
                                double deviation_count) const {
  const double total_count = std::max(1.0, SumValues(shard.operation_counts));
  const auto entry = shard.operation_counts.find(node.record->process_id());
  const double count = entry == shard.operation_counts.end() ? 0 : entry->second;
  const double deviation = std::sqrt(count * (1 - count / total_count) + 0.5);
  const double share = std::clamp((count + deviation_count * deviation) / total_count, 0.0, 1.0);
  return (1 - share) * (node.load + shard.load / 2 + std::max(mean_load_ / 2, tuning_.busy_load));
}

MovePlanner::Node* MovePlanner::FindCheapestWriter(const LedShard& shard, double deviation_count) {
  Node* best = nullptr;
  double best_cost = 0;
  for (Node& node : nodes_) {
    if (!shard.operation_counts.contains(node.record->process_id()) ||
        node.record->is_congested() || node.GetRoom() < shard.load) {
      continue;
    }
    if (const double cost = GetLinkCost(shard, node, deviation_count);
        best == nullptr || cost < best_cost) {
      best = &node;
      best_cost = cost;
    }
  }
  return best;
}

void MovePlanner::PlanReturnToWriters(const std::vector<LedShard>& shards, double load) {
  for (const LedShard& shard : shards) {
    Node* writer = shard.tenure < tuning_.min_tenure ||
                           shard.load < kMinReturnLoadFraction * tuning_.busy_load ||
                           SumValues(shard.operation_counts) < kMinOperationCount
                       ? nullptr
                       : FindCheapestWriter(shard, -kCountDeviationCount);
    if (writer != nullptr &&
        GetLinkCost(shard, *writer, -kCountDeviationCount) <
            kMaxLinkCostFraction *
                GetLinkCost(shard, {&own_, load - shard.load}, kCountDeviationCount)) {
      // Other leaders may have chosen the same writer from the same view.
      AddMove(shard, *writer, std::max(1.25 * writer->load, mean_load_) + shard.load,
              "that node writes it, and the network has no spare bandwidth");
      load -= shard.load;
    }
  }
}

// The busiest shard stays, since it would overload the next leader too.
void MovePlanner::PlanRelief(const std::vector<LedShard>& shards, double load) {
  for (size_t index = 1; index < shards.size() && load > own_.capacity(); ++index) {
    const LedShard& shard = shards[index];
    Node* target = FindNodeWithRoom(shard);
    if (target == nullptr || target->record->is_congested()) {
      continue;
    }
    const double max_load = std::max<double>(target->record->capacity(), load / 2);
    if (shard.tenure >= tuning_.min_tenure && target->load + shard.load <= max_load) {
      AddMove(shard, *target, max_load, "the leader was overloaded");
      load -= shard.load;
    }
  }
}

std::vector<PlannedMove> MovePlanner::PlanEvacuation(std::vector<LedShard> shards) {
  std::ranges::sort(shards, std::greater(), &LedShard::load);
  for (LedShard& shard : shards) {
    const double load = std::exchange(shard.load, std::max(shard.load, kMinEvacuationLoad));
    if (Node* target = FindNodeWithRoom(shard)) {
      AddMove(shard, *target, std::nullopt, "the leader was degraded or shutting down");
      moves_.back().request.set_load(load);
    }
  }
  return std::move(moves_);
}

std::map<std::string, double> MovePlanner::CountByZone(const LedShard& shard) const {
  std::map<std::string, double> counts;
  for (const auto& [process_id, count] : shard.operation_counts) {
    if (const pb::MemberRecord* writer = members_.Find(process_id)) {
      counts[writer->zone()] += count;
    }
  }
  return counts;
}

// The own zone wins a near tie, so that a leader's shards stay together.
std::string MovePlanner::SelectZone(const LedShard& shard) const {
  std::map<std::string, double> counts = CountByZone(shard);
  counts[own_.zone()] = 1.5 * counts[own_.zone()] + 0.01;
  return FindMaxValue(counts)->first;
}

bool MovePlanner::IsFarFromWriters(const LedShard& shard) const {
  std::map<std::string, double> counts = CountByZone(shard);
  const double total_count = SumValues(counts);
  return total_count >= kMinOperationCount &&
         counts[own_.zone()] < kNegligibleFraction / 2 * total_count;
}

// One leader's shards go to few nodes, because each receiver reads the tail of its log.
MovePlanner::Node* MovePlanner::FindBusyLog(const std::string& zone, double load) {
  Node* best = nullptr;
  uint64_t best_rank = 0;
  for (Node& node : nodes_) {
    if (bandwidth_ == Bandwidth::kSpare && node.is_needed && node.record->zone() == zone &&
        !node.record->is_congested() && node.record->load() >= tuning_.busy_load &&
        node.GetRoom() >= load) {
      if (const uint64_t rank = HashText(node.record->address(), seed_); rank >= best_rank) {
        best = &node;
        best_rank = rank;
      }
    }
  }
  return best;
}

MovePlanner::Node* MovePlanner::FindNodeWithRoom(const LedShard& shard) {
  const std::string zone = SelectZone(shard);
  if (Node* node = FindBusyLog(zone, shard.load)) {
    return node;
  }
  Node* const writer = FindCheapestWriter(shard, /*deviation_count=*/0);
  Node* const light_node = FindLightNode(shard, zone);
  return writer != nullptr && GetLinkCost(shard, *writer, 0) <= GetLinkCost(shard, *light_node, 0)
             ? writer
             : light_node;
}

// Prefers `zone`, then a node that the plan already uses, then a low load and few shards. The seed
// keeps the nodes of one failing machine from all choosing the least load.
MovePlanner::Node* MovePlanner::FindLightNode(const LedShard& shard, const std::string& zone) {
  const auto get_cost = [&](const Node& node) {
    const bool has_room = node.GetRoom() >= std::min(shard.load, node.record->capacity() / 2.0);
    const bool is_chosen = node.load > node.record->load();
    const double factor =
        1 + static_cast<double>(HashText(node.record->address(), seed_) % 1024) / 1024;
    return std::tuple(node.record->is_congested(), !has_room,
                      has_room && node.record->zone() != zone,
                      !(is_chosen && node.GetRoom() >= shard.load),
                      (node.load + node.record->shard_count() + 1) * factor);
  };
  return nodes_.empty() ? nullptr : &*std::ranges::min_element(nodes_, {}, get_cost);
}

MovePlanner::Node* MovePlanner::FindSoleWriter(const LedShard& shard) {
  const double total_count = SumValues(shard.operation_counts);
  if (total_count < 2) {
    return nullptr;
  }
  const auto [process_id, count] = *FindMaxValue(shard.operation_counts);
  const auto node = std::ranges::find(nodes_, members_.Find(process_id), &Node::record);
  return node != nodes_.end() && !node->record->is_congested() &&
                 count >= (1 - kNegligibleFraction) * total_count
             ? &*node
             : nullptr;
}

void MovePlanner::AddMove(const LedShard& shard, Node& target, std::optional<double> max_load,
                          std::string_view reason, bool is_consolidation) {
  target.load += shard.load;
  pb::Request::Move& request = moves_.emplace_back(shard.id, target.record->address()).request;
  request.set_load(shard.load);
  request.set_state_bytes(shard.state_bytes);
  if (max_load) {
    request.set_max_load(*max_load);
  }
  request.set_is_consolidation(is_consolidation);
  moves_.back().reason = reason;
}

}  // namespace deed
