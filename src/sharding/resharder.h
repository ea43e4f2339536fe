#pragma once

#include <map>
#include <set>

#include "placement/balancer.h"
#include "sharding/commit_try.h"
#include "sharding/shard_policy.h"

namespace deed {

// Splits and joins the namespaces whose first shard this node leads, as their ShardPolicy says.
class Resharder {
 public:
  Resharder(const CommitTry::Dependencies& dependencies, const ShardingTuning& tuning,
            const NodeOptions& options, OwnLog& own_log, const MemberTable& members,
            Balancer& balancer)
      : dependencies_(dependencies),
        tuning_(tuning),
        options_(options),
        own_log_(own_log),
        members_(members),
        balancer_(balancer) {}

  Task<> Run();

  // Returns true if `shard` is about to be split because of a flood. See IsLoadUrgent.
  bool IsSplitUrgent(ShardLeader& shard) const;

 private:
  uint32_t GetMaxShardCount() const;
  // Returns the count toward which the namespace of `shard` should take a step now, if any.
  std::optional<uint32_t> ChooseShardCount(const ShardLeader& shard, ShardLoad load);
  Task<> PlaceNewShards(const ShardLeader& shard, uint32_t new_count);
  Task<> ChangeShardCount(SessionPointer session, ShardLeaderPointer shard, uint32_t new_count);

  const CommitTry::Dependencies& dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  const ShardingTuning tuning_;
  const NodeOptions& options_;
  OwnLog& own_log_;
  const MemberTable& members_;
  Balancer& balancer_;
  std::map<ShardId, ShardPolicy> policies_;  // Of the busy and the split namespaces.
  std::set<ShardId> changing_shards_;
  std::map<ShardId, int> delay_factors_;  // Of the shards whose last step failed.
};

}  // namespace deed
