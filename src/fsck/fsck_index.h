// Comparing traced counts with the collector's index, and replacing the index with them.
#pragma once

#include "fsck/fsck_objects.h"
#include "fsck/fsck_trace.h"
#include "gc/index_root.h"

namespace deed {

// Adds the index, its unfinished markers and its candidates to `merger`, as optional tiers.
void AddIndexInputs(const CommittedIndex& index, TierMerger& merger);

// Adds a problem if the index and the trace at its cut disagree about `entry`. Returns true if the
// collector could delete a reachable object.
bool CompareWithIndex(const MergedEntry& entry, ObjectProblems& problems);

// Installs the counts of a trace at `cut` as the index of `state`'s committed round (S22). The
// other listed objects become its candidates.
Task<Status> RebuildIndex(FsckContext& context, const pb::CollectorState& state, const Cut& cut,
                          TracedCounts& counts);

}  // namespace deed
