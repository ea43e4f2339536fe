// Detects a trace that has the stored parts of a renamed namespace twice, or not at all (S155). A
// transfer moves them without a record, and each namespace is traced at its own instant.
#pragma once

#include <cstdint>
#include <optional>

#include "catalog/namespace_state.h"
#include "format/fsck.pb.h"
#include "format/shards.pb.h"
#include "fsck/fsck_context.h"

namespace deed {

// Returns the intent of a transfer. A shard has at most one, since it locks all names.
std::optional<pb::Intent> FindTransferIntent(const NamespaceState& state);

// Reads the home of `intent`. If it has no decision, that holds only if the shard still has the
// intent afterwards (S42).
Task<Result<bool>> ReadIsDecided(FsckContext& context, const pb::Intent& intent);

// Records that a traced state lacks the transfers that `change` prepares.
void RecordUntracedTransfers(const pb::Change& change, pb::FsckCheckpoint& progress);

// A detail of the error of a trace that has only one side of a transfer, a split or a join. Only a
// new trace can succeed, not a resumed one.
struct DividedTrace {};

// Fails with kUnavailable if one traced state includes a transfer of runs that another one lacks.
Task<Status> CheckTracedTransfers(FsckContext& context, const pb::FsckCheckpoint& progress);

}  // namespace deed
