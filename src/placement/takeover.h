#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <set>
#include <string>

#include "leader/own_log.h"
#include "placement/binding_cache.h"
#include "placement/log_recovery.h"
#include "placement/member_table.h"
#include "placement/placement_policy.h"
#include "placement/route_table.h"
#include "replica/replica_loader.h"

namespace deed {

// The search for a working leader of one shard. If there is none, or if this node must lead, it
// ends the current term by a release or a seal, binds the next, and promotes its replica (S10).
class Takeover {
 public:
  struct Dependencies {
    PoolAccess& pool;
    const NodeIdentity& identity;
    PlacementPolicy& policy;
    const MemberTable& members;
    OwnLog& own_log;
    PeerClient& peers;
    LogTailCache& tails;
    BindingCache& bindings;
    LogRecoveries& recoveries;
    ConditionVerifier& conditions;
  };

  // Each goal overrides those before it.
  enum class Goal {
    kAnyLeader,    // Leaves the replacement of a failed leader to that leader's successor.
    kReplacement,  // Replaces a failed leader with this node.
    // Takes the shard from a working leader too. It asks for the release after the load, so the
    // shard is without a leader only for the writes of the release, the binding and the marker.
    kLocalLeader,
    kSealLeader,  // The same by a seal, for which the leader has asked.
  };

  // The route to a remote leader, or nullopt if this node leads.
  using Leadership = std::optional<Route>;

  Takeover(const Dependencies& dependencies, ShardId shard);

  void AddGoal(Goal goal);
  // Records that some node got no answer from the leader at `address`.
  void Suspect(std::string address) { suspect_address_ = std::move(address); }
  // Records that a leader has planned a move to this node, which is obsolete once another leads. If
  // `address` is that leader's, its request replaces the first probe, which would wait in the
  // backlog of an overloaded leader.
  void RecordMoveRequest(std::string address) {
    is_planned_move_ = true;
    sender_address_ = std::move(address);
  }
  // Lets Run continue until `deadline`.
  void ExtendDeadline(TimePoint deadline) { deadline_ = std::max(deadline_, deadline); }

  Task<Result<Leadership>> Run();

  // Waits while this node is about to lead. No state in which this waits depends on another node's
  // search, so searches cannot wait for each other.
  Task<> WaitWhileAcquiring(TimePoint deadline);

  // Returns the latest transient error, which explains a timeout.
  const Status& last_error() const { return last_error_; }

 private:
  // Each state may also lead back to kReadingBinding.
  enum class State {
    kDelegating,
    kReadingBinding,
    kProbingLeader,
    kAskingForRelease,  // Of a leader that serves.
    kRecoveringLog,     // Of one that does not.
    kBinding,
    kFoundRemoteLeader,
  };

  // Each runs one state and returns the next.
  Task<Result<State>> RunState(TimePoint deadline);
  Task<Result<State>> Delegate(TimePoint deadline);
  Task<Result<State>> ReadCurrentBinding(TimePoint deadline);
  Task<Result<State>> ProbeLeader(TimePoint deadline);
  Task<Result<State>> AskForRelease(TimePoint deadline);
  Task<Result<State>> RecoverLog(TimePoint deadline);
  Task<Result<State>> BindNextTerm(TimePoint deadline);

  Task<std::optional<std::string>> SelectSuccessor(std::string leader_address);
  Task<Result<pb::Reply>> SendProbe(Route route, TimePoint deadline);
  // Returns the route to the new process of the bound server, unless that is this one or has
  // failed.
  std::optional<Route> FindRestartedLeader() const;
  Task<Result<State>> AwaitMove(Route successor, TimePoint deadline);
  Task<Result<State>> RecoverOwnTerm(TimePoint deadline);
  Task<Result<State>> FollowRecovery(LogRecovery& recovery, TimePoint deadline);
  // Returns false if the binding has a later term.
  Task<Result<bool>> LoadReplica(TimePoint deadline);
  Task<Result<ShardReplica>> TakeFinalReplica(std::optional<uint64_t> release_position,
                                              TimePoint deadline);
  Task<Result<MarkerRevision>> ReadMarker(uint64_t term, TimePoint deadline);
  // Unless `is_new_shard`, an earlier leader has created the marker.
  Task<Result<State>> PromoteReplica(Future<Result<ShardReplica>> final_replica, bool is_new_shard,
                                     uint64_t term, Result<MarkerRevision> marker,
                                     TimePoint deadline);
  State ReplaceLeader();
  Route GetBoundRoute() const;
  bool IsBoundToOwnLog() const;

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const Dependencies dependencies_;
  const std::string& own_address_ = dependencies_.identity.peer_address;
  const ShardId shard_;
  ReplicaLoader loader_;
  Goal goal_ = Goal::kAnyLeader;
  State state_ = State::kDelegating;
  Condition goal_changed_;
  Condition state_changed_;
  TimePoint deadline_;
  Status last_error_;
  bool is_recovering_ = false;  // The latest try to end the term did not ask its leader.
  BindingRevision binding_;
  bool is_planned_move_ = false;
  uint64_t first_probed_term_ = 0;
  uint64_t loaded_term_ = 0;
  // Set for kBinding if the leader has reported its release, which the replica still lacks.
  std::optional<uint64_t> release_position_;
  std::string suspect_address_;
  std::string sender_address_;
  std::string restarted_address_;  // The last restarted leader that was probed.
  std::string delegated_address_;  // The last leader whose replacement was left to its successor.
  std::set<std::string> draining_successors_;  // Those that have declined that.
  // The term that a released leader's successor is to bind, and the time that it has for that.
  uint64_t awaited_term_ = 0;
  TimePoint move_deadline_;
  SessionPointer session_;
  Route leader_;  // For kFoundRemoteLeader.
};

}  // namespace deed
