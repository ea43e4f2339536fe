#pragma once

#include <functional>
#include <set>
#include <string>

#include "attempt/pool_access.h"
#include "deed/part.h"
#include "runtime/task.h"

namespace deed {

// Lists the namespaces that have a binding or a marker, so a read of one whose binding is lost
// fails (S26). It omits a namespace only if the store's LIST omits both.
Task<Result<NamespacePage>> ListBoundNamespaces(PoolAccess& pool, ListOptions options,
                                                TimePoint deadline);

// The same, with the names of child shards too.
Task<Result<NamespacePage>> ListBoundShards(PoolAccess& pool, ListOptions options,
                                            TimePoint deadline);

// Returns at least those namespaces of the page of `options` that may never have been written.
Task<Result<std::set<std::string>>> ListUnwrittenMarkers(PoolAccess& pool, ListOptions options,
                                                         TimePoint deadline);

// Calls `visit` with the name of each shard of the pool. Ends at the first error.
Task<Status> VisitBoundShards(PoolAccess& pool, size_t max_visits_in_flight,
                              std::function<Task<Status>(std::string)> visit, TimePoint deadline);

}  // namespace deed
