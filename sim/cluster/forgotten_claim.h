// What remains if a leader of release 0.5 grants a claim before it is in effect, and then crashes.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "sim/cluster/sim_node.h"

namespace deed::sim {

// Stores a claim lease that covers the new `id` in its shard (S110). Returns the map by which it
// has found that shard, or nullopt unless the namespace is split and a leader among `nodes` has
// stored the lease. Runs the simulation.
std::optional<pb::ShardMap> StoreClaimLease(const std::vector<SimNode*>& nodes,
                                            const std::string& namespace_name,
                                            const OperationId& id);

// Sends `put` to its home shard in `map` without a claim. Returns true if it has committed.
Task<bool> CommitWithoutClaim(SimNode& node, pb::ShardMap map, Put put, OperationId id);

}  // namespace deed::sim
