// Finds the parts that a join of release 0.5.0 has hidden behind the shadows of another shard.
// Only the runs of that join have their manifests (S116).
#pragma once

#include <vector>

#include "catalog/namespace_state.h"
#include "replica/catalog_reader.h"

namespace deed {

// Returns the newest tier of `table` that has a run from such a join, or 0.
uint64_t GetLastHidingTier(const PartTable& table);

bool MayHideParts(const pb::FormerRuns& former);

// Returns the control parts of the former runs of `table` that may hide parts.
std::vector<PartPointer> ListHidingFormerRuns(const PartTable& table);

// Returns the parts of the current and the former runs that no record has removed, and that only
// the shadow of a misplaced part hides. It may stop after `max_count` of them. It skips damaged
// former runs, and reads nothing unless `state` has runs from such a join.
Task<Result<std::vector<PartPointer>>> FindHiddenParts(CatalogReader& reader,
                                                       const NamespaceState& state,
                                                       size_t max_count = SIZE_MAX);

}  // namespace deed
