// An erasure that neither destroys nor keeps anything that its caller has not accepted.
#pragma once

#include "deed/admin.h"
#include "node/node_core.h"

namespace deed {

// Implements Admin::EraseGarbage on `core`.
Task<Result<CollectorRunReport>> RunCheckedErasure(NodeCore& core, EraseRequest request,
                                                   TimePoint deadline);

}  // namespace deed
