// The map and the properties of a shard that has lost records (S31, S44, S141).
#pragma once

#include <cstdint>
#include <set>

#include "format/shards.pb.h"
#include "replica/shard_replica.h"

namespace deed {

// Collects the newest map and properties of one namespace. Its input must have committed.
class ShardMapRepair {
 public:
  void AddShard(const ShardId& shard, const NamespaceState& state, bool is_damaged);
  void AddMap(const pb::ShardMap& map);
  void AddProperties(const pb::Properties& properties);

  // These follow the last input. The second makes the map replace any lost one that a running node
  // has cached. Its generation then needs a marker.
  bool MayHaveLostGenerations() const;
  void SkipLostGenerations(uint32_t marked_generation);

  // Gives `replica` the map and the properties, and a version index above those of all shards.
  Status RestoreMap(ShardReplica& replica) const;

  const pb::ShardMap& map() const { return map_; }

 private:
  pb::ShardMap map_;
  pb::Properties properties_;
  uint64_t max_index_ = 0;
  std::set<uint32_t> damaged_numbers_;
};

}  // namespace deed
