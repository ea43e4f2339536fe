// A repair that divides a deletion, a rename or an exchange can leave the deletion marker of a
// namespace that is not deleted. Listings omit such a namespace (S144). It can also leave a deleted
// namespace without a marker, which listings then show.
#pragma once

#include <vector>

#include "deed/admin.h"
#include "node/node_core.h"
#include "runtime/task.h"

namespace deed {

// Removes the marker of each namespace that has parts or properties, which get a new version, and
// are empty if it had none. Adds the missing markers. Returns an action for each.
Task<Result<std::vector<RepairAction>>> RepairDeletionMarkers(NodeCore& node, Duration timeout);

}  // namespace deed
