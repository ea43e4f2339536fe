// The removal of the parts whose TTL has passed (S143). Only a server removes parts, and it skips
// internal namespaces, so the copies in a backup do not expire.
//
// The leader that binds a part cannot bound the true time, because a pause of its machine may have
// stopped all its clocks since the store's last reply. So the TTL is pending at first, and only a
// timer can end it. A later record, by any leader, stores a start that follows a new reply. That
// record is unconditional: to log it only after a detected pause, each commit would have to compare
// the clocks before its acknowledgement, and each successor would have to find the cases in
// between.
#pragma once

#include "leader/own_log.h"

namespace deed {

// Logs the starts of the pending TTLs and the removals in the shards that the node leads. Every
// node that writes runs it. Never returns.
Task<> ExpireParts(PoolAccess& pool, OwnLog& own_log);

// Logs those starts before the node closes. Otherwise the TTLs would start with the next leader.
Task<> StartPendingTtls(OwnLog& own_log, TimePoint deadline);

// Returns false if RemoveDueParts would find nothing.
bool MayHaveDueParts(LogSession& session, const ShardLeader& shard);

// Logs the removal of the due parts among the names of `scope`. Returns false if a lock or a cut
// keeps one. After a success, the session can append to `shard` until the caller suspends.
Task<Result<bool>> RemoveDueParts(LogSession& session, ShardLeaderPointer shard,
                                  const pb::Scope& scope, TimePoint deadline);

}  // namespace deed
