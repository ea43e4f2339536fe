#pragma once

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

// Returns true if a server without NodeOptions::yields_to_servers has an open log. It proves
// nothing, since that server may have crashed, and another may start at any time.
Task<Result<bool>> HasDedicatedServer(PoolAccess& pool, uint32_t member_shard_count,
                                      TimePoint deadline);

}  // namespace deed
