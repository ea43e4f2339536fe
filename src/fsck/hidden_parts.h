// Finds the parts that a join of release 0.5.0 has hidden behind the shadows of another shard.
#pragma once

#include <vector>

#include "catalog/namespace_state.h"
#include "fsck/fsck_context.h"

namespace deed {

// Returns the parts of inherited runs that no record has removed, and that only the shadow of a
// misplaced part hides (S116). Reads nothing unless `state` has runs from a join of that release.
Task<Result<std::vector<PartPointer>>> FindHiddenParts(FsckContext& context,
                                                       const NamespaceState& state);

}  // namespace deed
