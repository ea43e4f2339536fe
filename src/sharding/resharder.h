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
            uint32_t max_shard_count, OwnLog& own_log, const MemberTable& members,
            Balancer& balancer)
      : dependencies_(dependencies),
        tuning_(tuning),
        max_shard_count_(max_shard_count),
        own_log_(own_log),
        members_(members),
        balancer_(balancer) {}

  Task<> Run();

 private:
  void ReviewShard(const ShardLeaderPointer& shard, double load, TaskScope& changes);
  Task<> ChangeShardCount(SessionPointer session, ShardLeaderPointer shard, uint32_t old_count,
                          uint32_t new_count);

  const CommitTry::Dependencies& dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  const ShardingTuning tuning_;
  const uint32_t max_shard_count_;
  OwnLog& own_log_;
  const MemberTable& members_;
  Balancer& balancer_;
  std::map<ShardId, ShardPolicy> policies_;  // Of the busy and the split namespaces.
  std::set<ShardId> changing_shards_;
};

}  // namespace deed
