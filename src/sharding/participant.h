#pragma once

#include "leader/own_log.h"
#include "peer/peer_client.h"

namespace deed {

// Answers a request with `shard`, one step of a transaction across shards (S40, S41). Requires that
// `shard` is the result of `own_log.Find`, without a suspension since.
Task<pb::Reply> ServeShardRequest(Runtime& runtime, RetentionClock& retention, OwnLog& own_log,
                                  ShardLeaderPointer shard, const PeerRequest& request,
                                  TimePoint deadline);

// Flushes `shard` if its namespace has many resident parts. Those of all shards pass through the
// home of a split or a join while the writes wait, whereas runs move by reference.
Task<> FlushBeforeReshard(Runtime& runtime, OwnLog& own_log, ShardLeaderPointer shard);

// Returns once a record may be appended to `shard`, until the caller suspends. Fails if its term
// has ended.
Task<Status> WaitUntilAppendable(LogSession& session, const ShardLeaderPointer& shard,
                                 TimePoint deadline);

}  // namespace deed
