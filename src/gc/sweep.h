// The orphan sweep: a slow listing of the pool that finds objects that no log recorded. Nothing is
// concluded from the absence of a key, so short and incomplete pages only delay reclamation.
#pragma once

#include <string>
#include <vector>

#include "gc/actor_context.h"

namespace deed {

struct SweepResult {
  pb::SweepCursor cursor;
  std::vector<ObjectId> objects;  // The round adds a delta of zero for each (S24).
  // Old probes, and collector objects that no index from `parent` on can name.
  std::vector<std::string> unused_keys;
};

// Returns the most segments that one log has between the cuts of the two roots.
uint64_t GetMaxLogGrowth(const pb::IndexRoot& parent, const pb::IndexRoot& root);

// Lists the pages that belong to the round after `parent`, which `announced` names.
Task<SweepResult> SweepPool(ActorContext& actor, const pb::CollectorState& announced,
                            const pb::IndexRoot& parent, TimePoint deadline);

}  // namespace deed
