#pragma once

#include "leader/own_log.h"

namespace deed {

// Logs the removal of the parts whose TTL has passed, in the shards that the node leads (S143).
// Only a server runs it, and it skips internal namespaces, so the copies in a backup do not expire.
// Never returns.
Task<> ExpireParts(PoolAccess& pool, OwnLog& own_log);

}  // namespace deed
