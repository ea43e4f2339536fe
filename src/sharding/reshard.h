#pragma once

#include "sharding/commit_try.h"
#include "sharding/shard_policy.h"

namespace deed {

// Divides the namespace of `home` as `plan` says, in one transaction that moves its parts and
// replaces the maps (S44, S45). `home` is a shard of the current generation. If that generation is
// mixed, `plan.shard_count` must be its count. After an error, the transaction may still commit.
Task<Status> RunReshard(const CommitTry::Dependencies& dependencies, SessionPointer session,
                        ShardLeaderPointer home, const ShardPlan& plan, TimePoint deadline);

}  // namespace deed
