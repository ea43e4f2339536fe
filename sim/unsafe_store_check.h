#pragma once

#include <list>

#include "sim/context.h"
#include "sim/host.h"

namespace deed::sim {

// Makes the store ignore conditions. A new node must refuse it, and each running writer must stop
// (S28). No other check applies afterwards.
void CheckUnsafeStoreIsRefused(Context& context, const std::list<Host>& hosts);

}  // namespace deed::sim
