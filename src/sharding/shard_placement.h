#pragma once

#include <vector>

#include "placement/move_planner.h"

namespace deed {

// Returns true if the other nodes of this node's host together have more load than it has.
bool HaveNeighborsMoreLoad(const MemberTable& members);

// Chooses leaders for new `shards`, each of which is about to get `load`. Nodes that share a host
// also share its network, which a busy namespace exhausts first, so the shards go to the hosts with
// the least load. A shard without a move is for this node. It performs no I/O and proves nothing.
std::vector<PlannedMove> PlanShardPlacement(const MemberTable& members, std::vector<ShardId> shards,
                                            double load);

}  // namespace deed
