#pragma once

#include <string>
#include <vector>

#include "sim/cluster/sim_node.h"

namespace deed::sim {

// Has the effects that remain if the leader of the id's shard grants the claim of `put`, and is
// then restored from an earlier memory snapshot: its witnesses count a round (S139), and the home
// executes `put`. Returns true if that has committed. Does nothing unless a leader among `nodes`
// would grant the claim before it is in effect. Runs the simulation.
bool CommitWithForgottenClaim(const std::vector<SimNode*>& nodes, const Put& put,
                              const OperationId& id);

}  // namespace deed::sim
