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

// Lists the pages that belong to the round after `parent`, which `parent_name` names.
Task<SweepResult> SweepPool(ActorContext& actor, pb::CollectorObject parent_name,
                            const pb::IndexRoot& parent, TimePoint deadline);

}  // namespace deed
