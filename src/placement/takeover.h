#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "leader/own_log.h"
#include "peer/peer_client.h"
#include "placement/placement_policy.h"
#include "placement/seal_policy.h"
#include "replica/replica_loader.h"

namespace deed {

// The search for a working leader of one shard. If there is none, or if this node must lead, it
// ends the current term by a release or a seal, binds the next, and promotes its replica (S10).
class Takeover {
 public:
  struct Dependencies {
    PoolAccess& pool;
    const NodeIdentity& identity;
    const PlacementPolicy& policy;
    OwnLog& own_log;
    PeerClient& peers;
    LogTailCache& tails;
  };

  // Each goal overrides those before it.
  enum class Goal {
    kAnyLeader,
    kHigherRank,  // kSuccessor, unless the leader has a higher colocation rank than this node.
    // kLocalLeader, but loads the shard before it asks a working leader for a release. That takes
    // longer, but the shard is without a leader only while the last segments are read.
    kSuccessor,
    kLocalLeader,  // Takes the shard from a working leader too.
  };

  // The address of a remote leader, or nullopt if this node leads.
  using Leadership = std::optional<std::string>;

  Takeover(const Dependencies& dependencies, ShardId shard);

  void AddGoal(Goal goal);

  // Lets Run continue until `deadline`.
  void ExtendDeadline(TimePoint deadline) { deadline_ = std::max(deadline_, deadline); }

  Task<Result<Leadership>> Run();

  // Returns the latest transient error, which explains a timeout.
  const Status& last_error() const { return last_error_; }

 private:
  // In the order of a takeover by a seal. Each state may also lead back to kProbingLeader, and an
  // error leads to kReadingBinding.
  enum class State {
    kReadingBinding,
    kProbingLeader,
    kAwaitingClaimant,
    kClaiming,
    kRequestingRelease,
    kLoading,
    kSealing,
    kBinding,
    kFoundRemoteLeader,
  };

  // What this node has observed of one term.
  struct TermObservation {
    uint64_t term = 0;
    uint64_t claimant_log_id = 0;
    TimePoint claim_seen_time;
    bool has_claimed = false;
    bool is_request_written = false;
    SealPolicy seal_policy;
  };

  // Each runs one state and returns the next.
  Task<Result<State>> RunState(State state, TimePoint deadline);
  Task<Result<State>> ReadCurrentBinding(TimePoint deadline);
  Task<Result<State>> ProbeLeader(TimePoint deadline);
  Task<Result<State>> AwaitClaimant();
  Task<Result<State>> ClaimShard(TimePoint deadline);
  Task<Result<State>> AskForRelease(TimePoint deadline);
  Task<Result<State>> LoadReplica(TimePoint deadline);
  Task<Result<State>> SealLog(TimePoint deadline);
  Task<Result<State>> BindNextTerm(TimePoint deadline);

  Task<Result<State>> PromoteReplica(ShardReplica replica, uint64_t term, TimePoint deadline);
  TermObservation CreateObservation(uint64_t term) const;
  bool IsBoundToOwnLog() const;
  Task<LeaderHealth> CheckLeaderHealth(TimePoint deadline);
  Task<Result<bool>> LoadUnlessRecovered(TimePoint deadline);
  Task<Status> ReplaceClaim(uint64_t new_log_id, TimePoint deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const NodeIdentity& identity_;
  const PlacementPolicy& policy_;
  OwnLog& own_log_;
  PeerClient& peers_;
  const ShardId shard_;
  ReplicaLoader loader_;
  Goal goal_ = Goal::kAnyLeader;
  bool is_preload_due_ = false;
  TimePoint deadline_;
  Status last_error_;
  BindingRevision binding_;
  TermObservation observed_ = CreateObservation(0);
  // The results of kProbingLeader.
  LeaderHealth health_ = LeaderHealth::kAbsent;
  SessionPointer session_;
  std::string leader_address_;  // For kFoundRemoteLeader.
};

}  // namespace deed
