#include "catalog/shard_map.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/name_hash.h"
#include "catalog/internal_parts.h"
#include "catalog/mutated_namespaces.h"
#include "deed/operation_id.h"

namespace deed {
namespace {

const pb::ShardMap::Generation& GetGeneration(const pb::ShardMap& map, uint32_t generation) {
  return generation == 0 ? pb::ShardMap::Generation::default_instance()
                         : map.generations(static_cast<int>(generation) - 1);
}

uint32_t GetShardOfHash(uint32_t hash, uint32_t shard_count) {
  return shard_count == 1 ? 0 : 1 + static_cast<uint32_t>(uint64_t{hash} * shard_count >> 32);
}

}  // namespace

uint32_t GetShardCount(const pb::ShardMap& map, uint32_t generation) {
  return std::max(GetGeneration(map, generation).shard_count(), 1U);
}

std::ranges::iota_view<uint32_t, uint32_t> GetShardNumbers(const pb::ShardMap& map,
                                                           uint32_t generation) {
  const uint32_t count = GetShardCount(map, generation);
  const uint32_t previous_count = GetGeneration(map, generation).previous_shard_count();
  const uint32_t max_count = std::max(count, previous_count);
  return std::views::iota(count == 1 || previous_count == 1 ? 0U : 1U,
                          max_count == 1 ? 1U : max_count + 1);
}

uint32_t GetShardOfName(const pb::ShardMap& map, uint32_t generation, std::string_view name) {
  // Every shard has the properties. They are read where an operation without names has its home.
  name = name == kPropertiesPartName ? "" : name;
  const pb::ShardMap::Generation& entry = GetGeneration(map, generation);
  const uint32_t count = entry.previous_shard_count() > 0 && name > entry.last_moved_name()
                             ? entry.previous_shard_count()
                             : GetShardCount(map, generation);
  return count == 1 ? 0 : GetShardOfHash(HashShardKey(name, entry.shard_key_delimiter()), count);
}

uint32_t GetGenerationOfId(const pb::ShardMap& map, std::string_view operation_id) {
  const OperationId id{CopyBytes<16>(operation_id)};
  int generation = map.generations().empty() || id.GetKeyDigest() ? 0 : map.generations_size();
  while (generation > 0 && id.GetTimestampMs() < map.generations(generation - 1).min_id_time_ms()) {
    --generation;
  }
  return generation;
}

std::string_view FindFirstName(const pb::Operation& operation, std::string_view namespace_name) {
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.target_namespace() == namespace_name) {
      return mutation.target_name();
    }
    if (mutation.source_namespace() == namespace_name && !IsCopy(mutation) &&
        mutation.type() != pb::Mutation::REQUIRE_PROPERTIES) {
      return mutation.source_name();
    }
  }
  return {};
}

uint32_t GetHomeShard(const pb::ShardMap& map, std::string_view home_namespace,
                      const pb::Operation& operation) {
  return GetShardOfName(map, GetGenerationOfId(map, operation.operation_id()),
                        FindFirstName(operation, home_namespace));
}

}  // namespace deed
