#include "repair/shard_map_repair.h"

#include <algorithm>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "replica/replica_loader.h"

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

void ShardMapRepair::AddSalvage(const Salvage& salvage) {
  const ShardId& shard = salvage.replica.id();
  AddMap(shard, salvage.replica.state());
  if (!salvage.losses.empty()) {
    damaged_shard_numbers_[std::string(GetNamespaceOfShard(shard.namespace_name()))].insert(
        GetShardNumber(shard.namespace_name()));
  }
}

void ShardMapRepair::AddMap(const ShardId& shard, const NamespaceState& state) {
  const ShardControl control(shard.namespace_name(), state);
  pb::ShardMap& newest = maps_[std::string(GetNamespaceOfShard(shard.namespace_name()))];
  if (GetCurrentGeneration(control.map()) > GetCurrentGeneration(newest)) {
    newest = control.map();
  }
  // A shard outside the current generation has a copy without attributes.
  const auto get_rank = [](const pb::Properties& properties) {
    return std::pair(properties.change_count(), properties.attributes_size());
  };
  pb::Properties& properties =
      properties_[std::string(GetNamespaceOfShard(shard.namespace_name()))];
  if (get_rank(control.properties()) > get_rank(properties)) {
    properties = control.properties();
  }
}

Task<Status> ShardMapRepair::RestoreMap(FsckContext& context,
                                        const std::vector<std::string>& readable_shards,
                                        ShardReplica& replica) {
  const std::string namespace_name(GetNamespaceOfShard(replica.id().namespace_name()));
  for (const std::string& name : readable_shards) {
    if (GetNamespaceOfShard(name) == namespace_name && name != replica.id().namespace_name()) {
      ReplicaLoader loader(context.pool, context.tails, ShardId(name));
      DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
      AddMap(ShardId(name), loader.state());
    }
  }
  pb::ShardMap& map = maps_.at(namespace_name);
  if (MayHaveLostGenerations(map, std::exchange(damaged_shard_numbers_[namespace_name], {}))) {
    SkipGenerations(map);
  }
  if (map.generations().empty()) {
    co_return Status();
  }
  pb::SnapshotPiece piece;
  *piece.add_parts() = CreateControlPart(kMapPartName, map)->Decode();
  if (const pb::Properties& properties = properties_.at(namespace_name); properties.has_version()) {
    if (replica.state().part_table().FindResident(kPropertiesPartName) != nullptr) {
      piece.add_removed_names(std::string(kPropertiesPartName));
    }
    *piece.add_parts() = CreateControlPart(kPropertiesPartName, properties)->Decode();
  }
  const uint32_t number = GetShardNumber(replica.id().namespace_name());
  for (const auto& [key, part] : replica.state().parts()) {
    if (IsInternalName(part->name())
            ? part->name() == kMapPartName
            : GetShardOfName(map, GetCurrentGeneration(map), part->name()) != number) {
      piece.add_removed_names(std::string(part->name()));
    }
  }
  co_return replica.ApplyPiece(DecodedPiece(std::move(piece)));
}

}  // namespace deed
