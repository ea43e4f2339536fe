#include "repair/shard_map_repair.h"

#include <algorithm>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "pool/generation_marker.h"

namespace deed {

namespace {

// The division of the names stays the same.
void SkipGenerations(uint32_t new_generation, pb::ShardMap& map) {
  const uint32_t generation = GetCurrentGeneration(map);
  pb::ShardMap::Generation current;
  if (generation > 0) {
    current = *map.generations().rbegin();
  }
  current.set_shard_count(GetShardCount(map, generation));
  while (GetCurrentGeneration(map) + 1 < new_generation) {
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

// S44: the root and all shards of a generation take part in the next one.
bool ShardMapRepair::MayHaveLostGenerations() const {
  return damaged_numbers_.contains(0) && damaged_numbers_.size() > 1 &&
         std::ranges::all_of(GetShardNumbers(map_, GetCurrentGeneration(map_)),
                             [this](uint32_t number) { return damaged_numbers_.contains(number); });
}

// Format version 4 wrote no markers, so the result is also a whole interval above the known map.
void ShardMapRepair::SkipLostGenerations(uint32_t marked_generation) {
  const uint32_t known_generation =
      std::max(marked_generation, GetCurrentGeneration(map_)) + kGenerationsPerMarker - 1;
  SkipGenerations((known_generation / kGenerationsPerMarker + 1) * kGenerationsPerMarker, map_);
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
