#pragma once

#include "sim/context.h"

namespace deed::sim {

// For a cluster without faults whose namespaces are all empty. Checks that the collector retires
// every sealed log, and deletes every object that the pool no longer needs.
void CheckGarbageIsCollected(Context& context);

// Returns the number of checkpoints that the collector has still to fold, if its last round was
// partial, and otherwise 0.
uint64_t GetCollectorBacklog(Context& context);

}  // namespace deed::sim
