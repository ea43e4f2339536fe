#pragma once

#include "attempt/pool_access.h"
#include "deed/admin.h"
#include "fsck/fsck_context.h"
#include "runtime/task.h"

namespace deed {

// Implements Admin::CheckPool. `timeout` bounds each wait for the store. If it is cancelled, its
// pin and its suspension of the collector expire within a minute, or 30 minutes after a checkpoint.
Task<Result<FsckReport>> CheckPool(PoolAccess& pool, uint32_t member_shard_count,
                                   FsckOptions options, Duration timeout,
                                   RepairChecks repair_checks = {});

}  // namespace deed
