// A repair that divides a deletion, a rename or an exchange can leave the deletion marker of a
// namespace that is not deleted. Listings omit such a namespace (S144).
#pragma once

#include <vector>

#include "deed/admin.h"
#include "node/node_core.h"
#include "runtime/task.h"

namespace deed {

// Removes the marker of each such namespace that has parts or properties, and returns an action for
// each. Its properties get a new version, and are empty if it had none.
Task<Result<std::vector<RepairAction>>> UnhideNamespaces(NodeCore& node, Duration timeout);

}  // namespace deed
