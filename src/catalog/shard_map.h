// Which shard holds a name, and which holds the receipt of an operation (S44, S45).
//
// A generation with one shard uses the root. One with n > 1 shards uses the children 1 to n. A
// mixed generation, between two steps of a change, uses the shards of both counts.
#pragma once

#include <cstdint>
#include <ranges>
#include <string_view>

#include "deed/operation_id.h"
#include "format/peer.pb.h"

namespace deed {

inline uint32_t GetCurrentGeneration(const pb::ShardMap& map) { return map.generations_size(); }

// Returns the delimiter with which the current generation has divided the names.
inline std::string_view GetShardKeyDelimiter(const pb::ShardMap& map) {
  return map.generations().empty() ? std::string_view()
                                   : map.generations().rbegin()->shard_key_delimiter();
}

// For a mixed generation, returns the count that the change leads to.
uint32_t GetShardCount(const pb::ShardMap& map, uint32_t generation);

// Returns true if the current generation is mixed.
inline bool IsChangeIncomplete(const pb::ShardMap& map) {
  return !map.generations().empty() && map.generations().rbegin()->previous_shard_count() > 0;
}

// Returns the numbers of the shards of `generation`.
std::ranges::iota_view<uint32_t, uint32_t> GetShardNumbers(const pb::ShardMap& map,
                                                           uint32_t generation);

uint32_t GetShardOfName(const pb::ShardMap& map, uint32_t generation, std::string_view name);

// Returns the generation whose shards hold the receipt of `operation_id`. The tries of a derived id
// have different timestamps, so it belongs to generation 0.
uint32_t GetGenerationOfId(const pb::ShardMap& map, std::string_view operation_id);

// Returns the first name that `operation` binds, removes or requires in `namespace_name`. That of a
// drop is its prefix, and that of a mutation of a whole namespace is empty.
std::string_view FindFirstName(const pb::Operation& operation, std::string_view namespace_name);

// Returns the shard of `home_namespace` that holds the receipt. Requires a mutation.
uint32_t GetHomeShard(const pb::ShardMap& map, std::string_view home_namespace,
                      const pb::Operation& operation);

// Returns true if the generation of `operation_id` has several shards.
inline bool HasSeveralHomes(const pb::ShardMap& map, std::string_view operation_id) {
  return GetShardNumbers(map, GetGenerationOfId(map, operation_id)).size() > 1;
}

}  // namespace deed
