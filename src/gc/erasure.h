// Erasure on request (S35).
#pragma once

#include <functional>
#include <optional>

#include "gc/collector.h"

namespace deed {

// Gives a leader to each unloaded shard that retains removed parts. Returns their number.
using ShardWaker = std::function<Task<Result<size_t>>()>;

// Asks every leader to erase at once, and runs rounds and deletions on `actor`. Returns once the
// store holds nothing of the parts that were removed before the call. `retention_override` replaces
// the servers' retention period for these deletions. Fails with kUnavailable, and names the cause,
// if that takes until `deadline`.
Task<Result<CollectorRunReport>> EraseGarbage(PoolAccess& pool, Collector& actor,
                                              uint32_t member_shard_count, ShardWaker wake_shards,
                                              std::optional<Duration> retention_override,
                                              ErasureOptions options, TimePoint deadline);

}  // namespace deed
