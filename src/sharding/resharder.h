#pragma once

#include <bitset>
#include <map>
#include <set>

#include "attempt/pool_access.h"
#include "placement/balancer.h"
#include "sharding/commit_try.h"
#include "sharding/shard_policy.h"

namespace deed {

// Splits and joins the namespaces whose first shard this node leads, as their ShardPolicy says.
// Any other shard proposes a split to the first one, since shard keys may load it far more.
// A transient node only joins the namespaces whose properties limit their shards.
class Resharder {
 public:
  Resharder(const CommitTry::Dependencies& dependencies, const ShardingTuning& tuning,
            const NodeOptions& options, OwnLog& own_log, const MemberTable& members,
            Balancer& balancer, PoolAccess& pool)
      : dependencies_(dependencies),
        tuning_(tuning),
        options_(options),
        own_log_(own_log),
        members_(members),
        balancer_(balancer),
        pool_(pool) {}

  Task<> Run();

  // Returns true if `shard` is about to be split because of a flood. See
  // ShardPolicy::IsSplitUrgent.
  bool IsSplitUrgent(ShardLeader& shard) const;

 private:
  uint32_t GetMaxShardCount(const ShardLeader& shard) const;
  // `led_load` is the total of this node's shards in the last `interval`.
  LeaderUsage MeasureUsage(double led_load, Duration interval);
  // Records whether the log is late now. Returns true if most recent samples were.
  bool SampleLogDelay();
  // Returns the plan toward which the namespace of `shard` should take a step now, if any.
  std::optional<ShardPlan> ChoosePlan(ShardLeader& shard, ShardLoad load, LeaderUsage usage);
  std::optional<ShardPlan> TakeProposedPlan(ShardLeader& shard) const;
  Task<> ProposeSplit(ShardLeaderPointer shard, ShardPlan plan);
  Task<> RepeatAbandonedSplit(ShardLeaderPointer new_shard, SplitProposal proposal);
  Task<Status> SendProposal(ShardId shard, SplitProposal proposal, TimePoint deadline);
  Task<> PlaceNewShards(const ShardLeader& shard, const ShardPlan& plan);
  Task<> ChangeShardCount(SessionPointer session, ShardLeaderPointer shard, ShardPlan plan);

  const CommitTry::Dependencies& dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  const ShardingTuning tuning_;
  const NodeOptions& options_;
  OwnLog& own_log_;
  const MemberTable& members_;
  Balancer& balancer_;
  PoolAccess& pool_;
  // At the start of the current interval.
  TimePoint scarcity_end_time_ = TimePoint::min();
  uint64_t submission_count_ = 0;
  uint64_t durable_position_ = 0;
  uint64_t appended_position_ = 0;
  std::bitset<8> late_log_samples_;          // Of the latest intervals.
  std::map<ShardId, ShardPolicy> policies_;  // Of the busy and the split namespaces.
  std::set<ShardId> changing_shards_;
  std::map<ShardId, int> delay_factors_;  // Of the shards whose last step failed.
};

}  // namespace deed
