// The map and the properties of a shard that has lost records (S31, S44, S141).
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/shards.pb.h"
#include "fsck/fsck_context.h"
#include "repair/salvage.h"

namespace deed {

// Collects the newest map of each namespace. Any shard applies a map only once it has committed.
class ShardMapRepair {
 public:
  void AddSalvage(const Salvage& salvage);

  // Gives `replica` the newest map that was added or that one of `readable_shards` has, and drops
  // the parts that this map gives to other shards. Otherwise a name could have two owners.
  Task<Status> RestoreMap(FsckContext& context, const std::vector<std::string>& readable_shards,
                          ShardReplica& replica);

 private:
  void AddMap(const ShardId& shard, const NamespaceState& state);

  // By namespace.
  std::map<std::string, pb::ShardMap> maps_;
  std::map<std::string, pb::Properties> properties_;
  std::map<std::string, std::set<uint32_t>> damaged_shard_numbers_;
};

}  // namespace deed
