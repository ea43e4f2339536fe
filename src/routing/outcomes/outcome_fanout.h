// The question of a wait or an abort to the shards of one namespace (S45, S220).
//
// A shard keeps one receipt for each id, and an operation's first name selects its shard. So a
// reused id may have an outcome in each shard of its generation. A question with a first name
// accepts only the outcome with that name, and one without accepts any. Both ask all shards: the
// caller may be wrong about the name, so only the refusals of all shards prove an abort.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "deed/status.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "sharding/shard_map_cache.h"

namespace deed {

// Identifies the operation that a wait or an abort asks about.
struct OperationSelector {
  std::string id_bytes;
  std::optional<std::string> first_name = {};
};

// Returns false if `receipt` is that of an operation, or of a claim, with another first name.
bool MatchesFirstName(const pb::Receipt& receipt, const std::optional<std::string>& first_name);

// Sends a lookup or an abort to one shard, as a member of the generation. It updates the map cache
// before it returns WRONG_SHARD.
using HomeQuery =
    std::function<Task<Result<pb::Reply>>(std::string shard_name, uint32_t generation)>;

// Returns OK with a receipt, BELOW_HORIZON or NO_RECEIPT. The receipt fails MatchesFirstName only
// if the selected operation can never be executed. Fails with kOperationIdReused if the answer is a
// claim, and the claims of the id name several homes.
Task<Result<pb::Reply>> AskPossibleHomes(Runtime& runtime, const ShardMapCache& maps,
                                         std::string namespace_name, OperationSelector selector,
                                         HomeQuery query, TimePoint deadline);

}  // namespace deed
