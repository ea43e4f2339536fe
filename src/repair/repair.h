// The two phases of deed::RepairPool. `timeout` bounds each wait for the store, and for leaders.
#pragma once

#include <vector>

#include "attempt/pool_access.h"
#include "deed/admin.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// Makes the pool usable by a node. `pool` must not be open yet. It lists the lost parts and
// receipts of readable namespaces, and removes none. `lost_data` receives them unless it is null.
Task<Result<RepairReport>> RepairStoredObjects(PoolAccess& pool, RepairOptions options,
                                               Duration timeout,
                                               std::vector<FsckProblem>* lost_data = nullptr);

// Returns true if DiscardLostData must follow RepairStoredObjects.
inline bool NeedsDiscardOfData(const RepairOptions& options,
                               const std::vector<FsckProblem>& lost_data) {
  return options.discards_lost && !options.is_dry_run && !lost_data.empty();
}

// Removes what is still lost in the objects of `lost_data`, and checks the pool again (S74).
// Returns `report` with the parts and receipts that were removed, and the problems that remain.
Task<Result<RepairReport>> DiscardLostData(NodeCore& node, RepairOptions options, Duration timeout,
                                           RepairReport report, std::vector<FsckProblem> lost_data);

}  // namespace deed
