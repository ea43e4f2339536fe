#include "repair/shard_map_repair.h"

#include <algorithm>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"

namespace deed {

namespace {

constexpr int kSkippedGenerationCount = 1024;

// S44: the root and all shards of `map` take part in the next generation.
bool MayHaveLostGenerations(const pb::ShardMap& map, const std::set<uint32_t>& damaged_numbers) {
  return damaged_numbers.contains(0) && damaged_numbers.size() > 1 &&
         std::ranges::all_of(GetShardNumbers(map, GetCurrentGeneration(map)),
                             [&](uint32_t number) { return damaged_numbers.contains(number); });
}

// Running nodes may have cached the lost generations, and accept only a later one. The division of
// the names stays the same.
void SkipGenerations(pb::ShardMap& map) {
  const uint32_t generation = GetCurrentGeneration(map);
  pb::ShardMap::Generation current;
  if (generation > 0) {
    current = *map.generations().rbegin();
  }
  current.set_shard_count(GetShardCount(map, generation));
  for (int count = 1; count < kSkippedGenerationCount; ++count) {
    map.add_generations()->set_shard_count(current.shard_count());
  }
  *map.add_generations() = std::move(current);
}

}  // namespace

void ShardMapRepair::AddShard(const ShardId& shard, const NamespaceState& state, bool is_damaged) {
  const ShardControl control(shard.namespace_name(), state);
  AddMap(control.map());
  AddProperties(control.properties());
  max_index_ = std::max(max_index_, state.last_index());
  if (is_damaged) {
    damaged_numbers_.insert(control.number());
  }
}

void ShardMapRepair::AddMap(const pb::ShardMap& map) {
  if (GetCurrentGeneration(map) > GetCurrentGeneration(map_)) {
    map_ = map;
  }
}

void ShardMapRepair::AddProperties(const pb::Properties& properties) {
  // A shard outside the current generation has a copy without attributes.
  const auto get_rank = [](const pb::Properties& copy) {
    return std::pair(copy.change_count(), copy.attributes_size());
  };
  if (get_rank(properties) > get_rank(properties_)) {
    properties_ = properties;
  }
}

void ShardMapRepair::SkipLostGenerations() {
  if (MayHaveLostGenerations(map_, damaged_numbers_)) {
    SkipGenerations(map_);
  }
}

Status ShardMapRepair::RestoreMap(ShardReplica& replica) const {
  pb::SnapshotPiece piece;
  if (!map_.generations().empty()) {
    *piece.add_parts() = CreateControlPart(kMapPartName, map_)->Decode();
  }
  if (properties_.has_version()) {
    *piece.add_parts() = CreateControlPart(kPropertiesPartName, properties_)->Decode();
  }
  piece.set_last_index(max_index_);
  replica.TolerateLostChanges();
  return replica.ApplyPiece(DecodedPiece(std::move(piece)));
}

}  // namespace deed
