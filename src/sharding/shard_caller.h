#pragma once

#include "leader/woken_shards.h"
#include "placement/leader_directory.h"

namespace deed {

// Sends the steps of transactions to the leaders of their shards, this node included.
class ShardCaller {
 public:
  ShardCaller(Runtime& runtime, RetentionClock& retention, OwnLog& own_log,
              LeaderDirectory& directory, WokenShards& woken_shards)
      : runtime_(runtime),
        retention_(retention),
        own_log_(own_log),
        directory_(directory),
        woken_shards_(woken_shards) {}

  // Establishes a leader if there is none. Repeats the request only after NOT_LEADER. A FAILED
  // reply becomes the error.
  Task<Result<pb::Reply>> Call(PeerRequest& request, TimePoint deadline);

  // Returns once this node leads the shard, or has a route to its leader.
  Task<Status> EstablishLeader(ShardId id, TimePoint deadline);

  // Returns false if the shard has never had a leader. A call would then create it.
  Task<Result<bool>> HasBinding(ShardId id, TimePoint deadline);

  // Precedes a try, which must not wait while it holds locks. See WaitForShardSpace.
  Task<Status> WaitForSpace(ShardId id, TimePoint deadline);
  const ShardBudget& shard_budget() const { return own_log_.shard_budget(); }

 private:
  Task<Result<pb::Reply>> CallOnce(const ShardId& id, PeerRequest& request, TimePoint deadline);

  Runtime& runtime_;
  RetentionClock& retention_;
  OwnLog& own_log_;
  LeaderDirectory& directory_;
  WokenShards& woken_shards_;
};

// Waits for the ShardBudget if the shard is new or unloaded. A takeover and the search for a remote
// leader add no state to the fleet's memory, and do not wait.
Task<Status> WaitForShardSpace(OwnLog& own_log, LeaderDirectory& directory, ShardId id,
                               TimePoint deadline);

// Returns a request to `shard` about the try, without a step.
PeerRequest CreateShardRequest(const ShardId& shard, uint64_t try_id);

}  // namespace deed
