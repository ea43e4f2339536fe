#pragma once

#include "attempt/pool_access.h"
#include "deed/admin.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// Implements deed::RepairPool, except that it removes no part. `pool` must not be open yet.
// `timeout` bounds each wait for the store, and the wait for leaders.
Task<Result<RepairReport>> RepairStoredObjects(PoolAccess& pool, RepairOptions options,
                                               Duration timeout);

// Removes the part versions that `losses` names.
Task<Status> RemoveLostParts(NodeCore& node, std::vector<RepairLoss> losses);

}  // namespace deed
