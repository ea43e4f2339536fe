#pragma once

#include "attempt/pool_access.h"
#include "gc/collector_host.h"

namespace deed {

// Gives a leader to the unloaded shards whose receipts have expired, so that it drops them (S33).
// Any number of servers may run it. It runs until it is cancelled.
Task<> RunWaker(PoolAccess& pool, CollectorHost& host, uint64_t receipt_retention_ms);

}  // namespace deed
