// Recovers the parts that a move of release 0.5.0 has hidden or misplaced (S116).
#pragma once

#include <vector>

#include "repair/repair_context.h"

namespace deed {

// Copies those parts of each shard that has such a problem into kLostNamespace, and then rewrites
// its runs without them. It must precede a rebuild of the index, which may free their bytes. Unless
// the repair discards losses, it removes no misplaced part, since listings show those, and rewrites
// no shard with a part whose bytes are deleted.
Task<Status> RepairHiddenParts(RepairContext& context, const std::vector<FsckProblem>& problems);

}  // namespace deed
