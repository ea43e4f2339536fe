// The steps that advance a follower replica.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "attempt/pool_access.h"
#include "catalog/namespace_state.h"
#include "log/segment.h"
#include "replica/shard_replica.h"

namespace deed {

// Both steps decode and apply large inputs on worker threads. After an error or a cancellation,
// `replica` must be discarded.

// Advances `replica` to the position of `checkpoint`, in which `entry` is the term to load. Fails
// with kMissingObject if the collector has deleted a section. A continuation of format 3 requires
// that `replica` is in its term.
Task<Status> LoadCheckpoint(PoolAccess& pool, const pb::Checkpoint& checkpoint,
                            const pb::Checkpoint::TermState& entry, ShardReplica& replica,
                            TimePoint deadline);

// Applies the changes of `replica.term()` in those `segments` that `replica` has not passed.
Task<Status> LoadSegments(Runtime& runtime, const std::vector<SegmentPointer>& segments,
                          ShardReplica& replica);

}  // namespace deed
