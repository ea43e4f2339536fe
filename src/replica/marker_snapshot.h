// The state of an unloaded shard, which is stored in its marker (S36).
#pragma once

#include "format/control.pb.h"
#include "replica/shard_replica.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

// Returns the marker for `snapshot`, the final state of `term`. Performs no I/O.
pb::BindingMarker EncodeMarker(uint64_t term, NamespaceSnapshot snapshot, size_t piece_bytes);

// Returns a replica at the end of the term of `marker`, which has a snapshot.
Task<Result<ShardReplica>> DecodeMarker(Runtime& runtime, ShardId shard, pb::BindingMarker marker);

}  // namespace deed
