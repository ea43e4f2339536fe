#include "sharding/shard_placement.h"

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>
#include <utility>

namespace deed {
namespace {

struct Candidate {
  const pb::MemberRecord* record = nullptr;
  double* host_load = nullptr;
  size_t new_shard_count = 0;
};

std::string_view GetHost(std::string_view address) { return address.substr(0, address.rfind(':')); }

}  // namespace

bool HaveNeighborsMoreLoad(const MemberTable& members) {
  const pb::MemberRecord& own = members.own_record();
  double neighbor_load = 0;
  for (const pb::MemberRecord* peer : members.ListLivePeers()) {
    neighbor_load += GetHost(peer->address()) == GetHost(own.address()) ? peer->load() : 0;
  }
  return neighbor_load > own.load();
}

std::vector<PlannedMove> PlanShardPlacement(const MemberTable& members, std::vector<ShardId> shards,
                                            double load) {
  std::map<std::string_view, double> host_loads;
  std::vector<Candidate> candidates;
  for (const auto& [id, record] : members.records()) {
    if (record.is_down()) {
      continue;
    }
    double& host_load = host_loads[GetHost(record.address())];
    // The own record lags behind the load that causes the split.
    const bool is_own = &record == &members.own_record();
    host_load += record.load() + (is_own ? load : 0);
    if (!is_own && !record.is_draining()) {
      candidates.push_back({&record, &host_load});
    }
  }
  const auto get_cost = [](const Candidate& candidate) {
    const pb::MemberRecord& record = *candidate.record;
    return std::tuple(candidate.new_shard_count, record.is_congested(),
                      record.load() >= record.capacity(), *candidate.host_load, record.load());
  };
  std::vector<PlannedMove> moves;
  for (ShardId& shard : shards) {
    // With as many shards as servers, this node leads one too.
    if (moves.size() % (candidates.size() + 1) == candidates.size()) {
      moves.emplace_back(std::move(shard), members.own_record().address());
      continue;
    }
    Candidate& candidate = *std::ranges::min_element(candidates, {}, get_cost);
    ++candidate.new_shard_count;
    *candidate.host_load += load;
    moves.emplace_back(std::move(shard), candidate.record->address()).request.set_load(load);
  }
  std::erase_if(moves, [&](const PlannedMove& move) {
    return move.address == members.own_record().address();
  });
  return moves;
}

}  // namespace deed
