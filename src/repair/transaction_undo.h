// Undoes the intact shares of a transaction whose other shares are lost (S108).
#pragma once

#include <set>
#include <vector>

#include "repair/removed_parts.h"

namespace deed {

// Moves the copies of the `parts` that the tries with `try_ids` have removed from kLostNamespace
// back to their names, in one transaction for each try. It leaves the copies of a try if one is
// missing or had a TTL, or if a later record binds one of their extents in any namespace. It also
// leaves them if their namespace is split, has a later part, or has since had a drop of such a
// name, new properties, a split, a join or a transfer.
Task<Status> UndoTries(RepairContext& context, TermDirectory& directory,
                       const std::set<uint64_t>& try_ids, const std::vector<UnboundPart>& parts);

}  // namespace deed
