// Corrections, which remove excess references from the index while rounds continue (S71). Counts
// are additive, so the difference between a trace and the index of one cut holds for every later
// index.
#pragma once

#include <vector>

#include "gc/index_root.h"

namespace deed {

// Names `correction` in `state`, for the next round. Returns false if another correction was
// submitted after `pinned`, the state whose index and corrections it was computed from. The caller
// must still hold the pin of that index.
bool AddCorrection(const pb::CollectorObject& correction, const pb::CollectorState& pinned,
                   pb::CollectorState& state);

// Returns the entries of each correction of `state`.
Task<Result<std::vector<pb::Tier>>> ReadCorrections(PoolAccess& pool,
                                                    const pb::CollectorState& state,
                                                    TimePoint deadline);

// Removes from `state` the corrections of `announced`, which has the same index.
void RemoveFoldedCorrections(const pb::CollectorState& announced, pb::CollectorState& state);

}  // namespace deed
