#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/shards.pb.h"
#include "fsck/fsck_context.h"
#include "replica/replica_loader.h"

namespace deed {

// The shards of one namespace in one generation (S125). A split or a join moves stored parts
// without a record (S116), so states of two generations would have such a part twice, or not at
// all.
class ShardGroup {
 public:
  struct Shard {
    Shard(FsckContext& context, const std::string& name)
        : loader(context.pool, context.tails, ShardId(name)) {}

    ReplicaLoader loader;
    Status status;  // Of its load.
  };

  explicit ShardGroup(FsckContext& context) : context_(context) {}

  // Loads the shards with `names`, and the others of the newest map that they show.
  Task<> Load(std::vector<std::string> names);

  // Returns the table of a loaded shard, with the stored parts that it has in the group's
  // generation. Fails with kUnavailable if its loader has reached a later one.
  Result<PartTable> SelectTable(const std::string& name) const;

  // Returns true if SelectTable applies the intent of this transfer, since it has a decision.
  bool IsTransferDecided(uint64_t try_id) const { return decided_transfer_ids_.contains(try_id); }

  std::map<std::string, Shard>& shards() { return shards_; }

 private:
  // Returns true if it has read the home of another transfer, so the shards must be loaded again.
  Task<bool> ReadTransferDecisions();

  FsckContext& context_;
  std::map<std::string, Shard> shards_;
  pb::ShardMap map_;
  std::set<uint64_t> read_transfer_ids_;
  std::set<uint64_t> decided_transfer_ids_;
};

}  // namespace deed
