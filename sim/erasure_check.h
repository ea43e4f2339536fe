#pragma once

#include "sim/context.h"

namespace deed::sim {

// S35: the objects that hold both live and removed data are released within the erasure period, and
// deleted when a request on `node` returns. Requires that faults and clients have ended.
Task<> CheckErasure(Context& context, SimNode& node);

}  // namespace deed::sim
