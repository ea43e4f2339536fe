// Deferred drops and their purges (S37).
#pragma once

#include "catalog/namespace_state.h"
#include "format/change.h"

namespace deed {

// Returns true if the parts with `prefix` are too many for the record of their drop, and `table`
// has room for a deferred one.
bool ShouldDeferDrop(const PartTable& table, const std::string& prefix, size_t max_part_count,
                     BlockSet& blocks);

// Lets the change with `header`, which has its `last_index` and its times, drop `prefix`.
void AddDeferredDrop(const PartTable& table, const std::string& prefix, pb::Change& header);

// Marks the change with `header` as the purge of parts of `drop`. It removes them at the position
// and the time of that drop.
void MarkAsPurge(const pb::DropList::Drop& drop, pb::Change& header);

// Returns true if a split or a join of a release before 0.6.0 has left a drop attached. Its parts
// may have names that belong to other shards.
bool HasDropBeforeMove(const NamespaceState& state);

// Returns true if a drop still needs the former runs at `position`.
bool HasDetachedDrop(const PartTable& table, uint64_t position);

// The oldest drop of a table, at `drop_position`, has no parts below `next_name`.
struct PurgeProgress {
  uint64_t drop_position = 0;
  std::string next_name = {};
};

struct PurgeStepPlan {
  std::vector<Change> changes;  // Of one record. Empty if the step has only passed other names.
  PurgeProgress progress;       // After them.
};

// Plans the next step of the purge of `table`: the removal of dropped parts, up to the one that
// reaches a limit, or the end of its oldest drop. Requires a drop. `header` has the shard, its term
// and the time.
PurgeStepPlan PlanPurge(const PartTable& table, PurgeProgress progress, int max_part_count,
                        size_t max_bytes, BlockSet& blocks, const pb::Change& header);

}  // namespace deed
