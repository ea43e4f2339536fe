#pragma once

#include "sharding/commit_try.h"
#include "sharding/shard_policy.h"

namespace deed {

// Runs the next step of dividing the namespace of `home` as `plan` says: one transaction
// that moves the next parts in name order, about `max_step_bytes` of them, and replaces the maps
// (S44, S45). `home` is a shard of the current generation. If that generation is mixed,
// `plan.shard_count` must be its count. After an error, the transaction may still commit.
Task<Status> RunReshardStep(const CommitTry::Dependencies& dependencies, SessionPointer session,
                            ShardLeaderPointer home, const ShardPlan& plan, uint64_t max_step_bytes,
                            TimePoint deadline);

}  // namespace deed
