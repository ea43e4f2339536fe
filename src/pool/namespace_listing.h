#pragma once

#include "attempt/pool_access.h"
#include "deed/part.h"
#include "runtime/task.h"

namespace deed {

// Lists the namespaces that have a binding. It is as complete as the store's LIST.
Task<Result<NamespacePage>> ListBoundNamespaces(PoolAccess& pool, ListOptions options,
                                                TimePoint deadline);

}  // namespace deed
