// The repair of catalog runs (S124).
#pragma once

#include <string>

#include "repair/repair_context.h"
#include "repair/salvage.h"

namespace deed {

// Returns all bytes of `key`. No checksum covers them, so it reads until two replies are equal.
Task<Result<GetReply>> ReadWholeObject(PoolAccess& pool, std::string key, TimePoint deadline);

// Restores the runs that the shard of `problem`, a kDamagedCopy, has in its object. It leaves a run
// whose other copy is damaged too.
Task<Status> RestoreRunCopies(RepairContext& context, const FsckProblem& problem);

// Adds a loss for each run of the replica that has no intact copy. If the salvage then has any
// loss, replaces all runs by resident parts, since the shadows of the remaining entries no longer
// describe the older ones. That needs memory for all parts of the shard.
Task<Status> SalvageCatalogRuns(FsckContext& context, Salvage& salvage);

}  // namespace deed
