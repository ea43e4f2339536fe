#pragma once

#include "attempt/pool_access.h"
#include "gc/collector_host.h"

namespace deed {

// Returns the time in which the waker visits each unloaded shard once.
Duration GetWakerPassDuration(uint64_t receipt_retention_ms);

// Gives a leader to the unloaded shards whose receipts or views have expired (S33, S66).
// Any number of servers may run it. It runs until it is cancelled.
Task<> RunWaker(PoolAccess& pool, CollectorHost& host, uint64_t receipt_retention_ms);

}  // namespace deed
