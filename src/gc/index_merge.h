// Step 3 of a round: one pass in key order over its changes, the candidates, and the slices of
// the index.
#pragma once

#include <string>
#include <vector>

#include "gc/actor_context.h"
#include "gc/condemnation.h"
#include "gc/entry_sorter.h"

namespace deed {

struct MergeResult {
  // Has the base, the tiers, the cursor, the totals and the candidates of the new index.
  pb::IndexRoot root;
  GarbageLists condemned;
  // Not empty if the counts contradict the protocol. Nothing may be committed then.
  std::string inconsistency;
  Status skipped_list_error;  // A candidate list was damaged or missing.
};

// Writes the runs of the index after `rules.parent`, `changes` and `stored_changes`. They have no
// effect until a committed root names them (S21). A preview writes nothing. Fails with kCorrupt if
// a run is damaged or missing.
Task<Result<MergeResult>> MergeIndex(ActorContext& actor, RoundRules rules, EntrySorter& changes,
                                     std::vector<pb::Tier> stored_changes, bool is_preview,
                                     TimePoint deadline);

}  // namespace deed
