// The removal of the parts whose TTL has passed (S143). Only a server removes parts, and it skips
// internal namespaces, so the copies in a backup do not expire.
#pragma once

#include "leader/own_log.h"

namespace deed {

// Logs the removals in the shards that the node leads, and corrects the times that a pause of its
// machine has backdated. Every node that writes runs it. Never returns.
Task<> ExpireParts(PoolAccess& pool, OwnLog& own_log);

// S83: logs those corrections at once, and waits until they are effective.
Task<Status> CorrectBackdatedTimes(LogSession& session, TimePoint deadline);

// Returns false if RemoveDueParts would find nothing.
bool MayHaveDueParts(LogSession& session, const ShardLeader& shard);

// Logs the removal of the due parts among the names of `scope`. Returns false if a lock or a cut
// keeps one. After a success, the session can append to `shard` until the caller suspends.
Task<Result<bool>> RemoveDueParts(LogSession& session, ShardLeaderPointer shard,
                                  const pb::Scope& scope, TimePoint deadline);

}  // namespace deed
