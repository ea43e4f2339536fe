#pragma once

#include <functional>
#include <string>

#include "deed/status.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "sharding/shard_map_cache.h"

namespace deed {

// Sends a lookup or an abort to one shard, as a member of the generation. It updates the map cache
// before it returns WRONG_SHARD.
using HomeQuery =
    std::function<Task<Result<pb::Reply>>(std::string shard_name, uint32_t generation)>;

// A lookup or an abort has no names, so each shard of its id's generation may be the home. Asks
// them all, and returns the operation's outcome: OK with a receipt, BELOW_HORIZON or NO_RECEIPT
// (S45).
Task<Result<pb::Reply>> AskPossibleHomes(Runtime& runtime, const ShardMapCache& maps,
                                         std::string namespace_name, std::string operation_id,
                                         HomeQuery query, TimePoint deadline);

}  // namespace deed
