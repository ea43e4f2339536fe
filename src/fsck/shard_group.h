#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/shards.pb.h"
#include "fsck/fsck_context.h"
#include "replica/replica_loader.h"

namespace deed {

// The shards of some namespaces, each namespace in one generation (S125). A split or a join moves
// stored parts without a record (S116), so states of two generations would have such a part twice,
// or not at all. The namespaces are loaded at almost one instant, so that a transfer between them
// is rarely divided (S155).
class ShardGroup {
 public:
  struct Shard {
    Shard(FsckContext& context, const std::string& name)
        : loader(context.pool, context.tails, ShardId(name)) {}

    ReplicaLoader loader;
    Status status;                  // Of its load.
    bool has_outdated_map = false;  // It has neither the newest map nor an intent, and needs one.
  };

  explicit ShardGroup(FsckContext& context) : context_(context) {}

  // Loads the shards with `names`, and all others that the newest maps have ever had.
  Task<> Load(std::vector<std::string> names);

  // Returns the table of a loaded shard, with the stored parts that it has in the group's
  // generation. Fails with kUnavailable if its loader has reached a later one.
  Result<PartTable> SelectTable(const std::string& name) const;

  // Returns true if SelectTable applies the intent of this transfer, since it has a decision.
  bool IsTransferDecided(uint64_t try_id) const { return decided_transfer_ids_.contains(try_id); }

  std::map<std::string, Shard>& shards() { return shards_; }

 private:
  using NameSet = std::set<std::string, std::less<>>;

  // Adds those of `namespace_names` that have reached a new generation to `outdated_names`.
  Task<> RefreshShards(const NameSet& namespace_names, NameSet& outdated_names);
  // Reads the homes of the new transfers, and adds their namespaces to `outdated_names`.
  Task<> ReadTransferDecisions(NameSet& outdated_names);

  FsckContext& context_;
  std::map<std::string, Shard> shards_;
  std::map<std::string, pb::ShardMap> maps_;  // By namespace.
  std::set<uint64_t> read_transfer_ids_;
  std::set<uint64_t> decided_transfer_ids_;
};

}  // namespace deed
