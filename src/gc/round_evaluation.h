#pragma once

#include <map>
#include <set>
#include <vector>

#include "gc/actor_context.h"
#include "gc/condemnation.h"

namespace deed {

// Appends the entries of the oldest candidate lists of `parent` to `changes`, up to the limit of a
// round. Returns the number of lists that it consumed.
Task<Result<int>> LoadCandidates(ActorContext& actor, const pb::CollectorObject& parent_name,
                                 const pb::IndexRoot& parent, ChangeList& changes,
                                 TimePoint deadline);

// Returns the slots of the seals of those `logs` whose heads are readable and retired.
Task<Result<RetiredLogs>> FindRetiredLogs(ActorContext& actor, const std::set<LogId>& logs,
                                          TimePoint deadline);

// Reads what the rules need to know about the objects of `changes`, and applies the rules. Fails
// with kCorrupt if a run that may hold one of them is damaged or missing.
Task<Result<RoundResult>> EvaluateChanges(ActorContext& actor, IndexRootPointer parent,
                                          ChangeList changes, TimePoint deadline);

// Enters an entry of a GarbageList as a change of zero.
inline ObjectChange MakeZeroChange(IndexEntry entry) {
  return {.object_id = std::move(entry.object_id),
          .delta = {.object_size = entry.value.object_size},
          .is_recorded = entry.value.count != 0};
}

}  // namespace deed
