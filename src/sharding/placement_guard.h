#pragma once

#include "leader/own_log.h"
#include "peer/peer_client.h"

namespace deed {

// Like ServeShardRequest, but refuses the lock of a split, a join or a transfer that would omit a
// bound part of `shard` (S116).
Task<pb::Reply> ServeGuardedShardRequest(Runtime& runtime, RetentionClock& retention,
                                         OwnLog& own_log, ShardLeaderPointer shard,
                                         const PeerRequest& request, TimePoint deadline);

}  // namespace deed
