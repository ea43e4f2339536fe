#include "repair/shard_map_repair.h"

#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "replica/replica_loader.h"

namespace deed {

void ShardMapRepair::AddMap(const ShardReplica& replica) { AddMap(replica.id(), replica.state()); }

void ShardMapRepair::AddMap(const ShardId& shard, const NamespaceState& state) {
  const ShardControl control(shard.namespace_name(), state);
  pb::ShardMap& newest = maps_[std::string(GetNamespaceOfShard(shard.namespace_name()))];
  if (GetCurrentGeneration(control.map()) > GetCurrentGeneration(newest)) {
    newest = control.map();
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
  AddMap(replica);
  const pb::ShardMap& map = maps_.at(namespace_name);
  if (map.generations().empty()) {
    co_return Status();
  }
  pb::SnapshotPiece piece;
  *piece.add_parts() = CreateControlPart(kMapPartName, map)->Decode();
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
