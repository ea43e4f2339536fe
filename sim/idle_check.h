// Liveness without traffic: background work must follow from a shard's state, not from its calls.
#pragma once

#include "sim/cluster/cluster.h"
#include "sim/reporter.h"

namespace deed::sim {

// Runs the pool without a call until no shard has an intent, a decision, a view, a retained or a
// dropped part, a former run or a part with a TTL. Requires servers with a collector, and that all
// leases, undo periods and TTLs end within a few minutes. `allows_views` is for longer undo
// periods, whose views outlast an erasure in the shards that retain no part.
void CheckIdlePoolSettles(Cluster& cluster, Reporter& reporter, bool allows_views = false);

// Runs an erasure on a transient node, which also ends all views and undo periods.
void CheckIdlePoolIsErased(Cluster& cluster, Reporter& reporter);

}  // namespace deed::sim
