// The only code that sends deletions to the store.
#pragma once

#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

// Deletes `keys` in concurrent batches, and retries errors until `deadline`. Returns the keys that
// the store keeps refusing for another reason than its load.
Task<Result<std::vector<DeleteFailure>>> DeleteKeys(PoolAccess& pool, std::vector<std::string> keys,
                                                    TimePoint deadline);

}  // namespace deed
