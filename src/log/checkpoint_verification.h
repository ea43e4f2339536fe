#pragma once

#include <cstdint>

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

// Reads checkpoint `number` of `log` and every section that its terms name, and checks their
// checksums. Fails with kCorrupt or kMissingObject if a load would.
Task<Status> VerifyCheckpoint(PoolAccess& pool, LogId log, uint64_t number, TimePoint deadline);

}  // namespace deed
