#pragma once

#include "server/access_policy.h"
#include "service/node_service.h"

namespace deed {

// NodeService::ListNamespaces for the namespaces that `scope` can read. A page is full unless it is
// the last, and the store is not asked for other namespaces.
Task<Result<NamespacePage>> ListReadableNamespaces(NodeService& service, const AccessScope& scope,
                                                   ListOptions options, MemoryReservation& memory,
                                                   TimePoint deadline);

}  // namespace deed
