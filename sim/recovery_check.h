#pragma once

#include <list>

#include "sim/context.h"
#include "sim/host.h"

namespace deed::sim {

// For a cluster whose faults have ended. Checks that every node serves, that every operation
// settles and that all data reads back. Ends with every namespace dropped.
void CheckRecovery(Context& context, std::list<Host>& hosts);

}  // namespace deed::sim
