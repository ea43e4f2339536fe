#pragma once

#include "leader/log_session.h"
#include "peer/peer_client.h"

namespace deed {

// Answers a request with `shard`, one step of a transaction across shards (S40, S41). Requires that
// `session` has led `shard` since the request arrived.
Task<pb::Reply> ServeShardRequest(Runtime& runtime, RetentionClock& retention,
                                  SessionPointer session, ShardLeaderPointer shard,
                                  const PeerRequest& request, TimePoint deadline);

// Returns once a record may be appended to `shard`, until the caller suspends. Fails if its term
// has ended.
Task<Status> WaitUntilAppendable(LogSession& session, const ShardLeaderPointer& shard,
                                 TimePoint deadline);

}  // namespace deed
