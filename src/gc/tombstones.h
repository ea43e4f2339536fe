#pragma once

#include <set>
#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "gc/condemnation.h"

namespace deed {

// Returns the keys of those `objects` that get a tombstone instead of a deletion (S203).
std::set<std::string> SelectTombstoneKeys(const std::vector<ObjectId>& objects,
                                          const RetiredLogs& retired_logs);

// Overwrites the objects that exist at `keys`. Like DeleteKeys, it returns those that the store
// refuses.
Task<Result<std::vector<DeleteFailure>>> WriteTombstones(PoolAccess& pool,
                                                         std::vector<std::string> keys,
                                                         TimePoint deadline);

}  // namespace deed
