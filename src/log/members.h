// The registry of logs that the collector must wait for (S20).
#pragma once

#include <cstdint>
#include <vector>

#include "attempt/pool_access.h"
#include "format/control.pb.h"
#include "runtime/task.h"

namespace deed {

uint32_t GetMemberShardIndex(std::string_view server_id, uint32_t shard_count);

// Registers `member`, and returns the logs that the same server id registered before it.
Task<Result<std::vector<pb::Member>>> RegisterLog(PoolAccess& pool, uint32_t shard_count,
                                                  pb::Member member, TimePoint deadline);

// Requires that the log is retired and that a committed cut is at its seal.
Task<Status> UnregisterLog(PoolAccess& pool, uint32_t shard_count, pb::Member member,
                           TimePoint deadline);

// Returns every log that was registered before the call and is not unregistered.
Task<Result<std::vector<pb::Member>>> ReadMembers(PoolAccess& pool, uint32_t shard_count,
                                                  TimePoint deadline);

}  // namespace deed
