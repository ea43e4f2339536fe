// Comparing traced counts with the collector's index, and correcting or replacing the index.
#pragma once

#include "fsck/fsck_objects.h"
#include "fsck/fsck_trace.h"
#include "gc/index_rebuild.h"

namespace deed {

// Adds the index, its unfinished markers, its candidates and `corrections` to `merger`, as optional
// tiers.
void AddIndexInputs(const CommittedIndex& index, std::vector<pb::Tier> corrections,
                    TierMerger& merger);

// Returns the value of the trace minus that of the index and its corrections.
IndexValue GetDifference(const MergedEntry& entry);

// Adds a problem if the index and the trace at its cut disagree about `entry`. Returns true if the
// collector could delete a reachable object.
bool CompareWithIndex(const MergedEntry& entry, bool reports_overcount, ObjectProblems& problems);

// Returns the entry of a correction of the index of `round` at `cut`, if it needs one: the
// difference, or a change of zero for a stored object that neither the trace nor the collector has.
std::optional<IndexValue> GetCorrection(const MergedEntry& entry, Epoch round, const Cut& cut);

// Adds the counts of a trace at `cut` to `rebuild` (S22). The other listed objects become its
// candidates.
Task<Status> AddToRebuild(FsckContext& context, std::vector<MergedEntry> batch, const Cut& cut,
                          IndexRebuild& rebuild);

}  // namespace deed
