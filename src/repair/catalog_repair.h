// The repair of catalog runs (S124).
#pragma once

#include <string>
#include <vector>

#include "repair/repair_context.h"
#include "repair/salvage.h"

namespace deed {

// Returns all bytes of `key`. No checksum covers them, so it reads until two replies are equal.
Task<Result<GetReply>> ReadWholeObject(PoolAccess& pool, std::string key, TimePoint deadline);

// Restores the runs that the shard of `problem`, a kDamagedCopy, has in its object. Returns false
// if one of them has lost a block in all its copies.
Task<Result<bool>> RestoreRunCopies(RepairContext& context, const FsckProblem& problem);

// Returns true if one of `runs` cannot be restored.
Task<Result<bool>> HasLostRun(FsckContext& context, std::vector<CatalogRunPointer> runs);

// Adds the losses in the runs of the replica, and ends its lost former runs. If the salvage has any
// loss, replaces all runs by resident parts, since the shadows of the remaining entries no longer
// describe the older ones. That needs memory for all parts of the shard.
Task<Status> SalvageCatalogRuns(FsckContext& context, Salvage& salvage);

}  // namespace deed
