#pragma once

#include <vector>

#include "attempt/pool_access.h"
#include "gc/collector_host.h"
#include "pool/shard_id.h"

namespace deed {

// Returns the time in which the waker visits each unloaded shard once.
Duration GetWakerPassDuration(uint64_t receipt_retention_ms);

// Gives a leader to the unloaded shards whose receipts or views have expired (S33, S66).
// Any number of servers may run it. It runs until it is cancelled.
Task<> RunWaker(PoolAccess& pool, CollectorHost& host, uint64_t receipt_retention_ms);

// Gives a leader to all unloaded shards that have retained parts and are due. Servers and later
// calls repeat what fails.
Task<> WakeDueRetainingShards(PoolAccess& pool, CollectorHost& host, uint64_t receipt_retention_ms,
                              TimePoint deadline);

// Returns the shards that had retained parts when they were last unloaded (S68). `unloaded/` may be
// damaged, so it also reads every other binding, and the marker of a shard that lacks its entry.
Task<Result<std::vector<ShardId>>> ListRetainingShards(PoolAccess& pool, TimePoint deadline);

}  // namespace deed
