#pragma once

#include "sim/context.h"

namespace deed::sim {

// For a cluster without faults whose namespaces are all empty. Checks that the collector retires
// every sealed log, and deletes every object that the pool no longer needs.
void CheckGarbageIsCollected(Context& context);

}  // namespace deed::sim
