#pragma once

#include "sharding/commit_try.h"

namespace deed {

// Divides the namespace of `home` into `shard_count` shards, by one transaction that moves all its
// parts and replaces the maps (S44, S45). `home` is a shard of the current generation. After an
// error, the transaction may still commit.
Task<Status> ReshardNamespace(const CommitTry::Dependencies& dependencies, SessionPointer session,
                              ShardLeaderPointer home, uint32_t shard_count, TimePoint deadline);

}  // namespace deed
