#pragma once

#include <optional>
#include <set>

#include "leader/epoch_tracker.h"
#include "sharding/intent_resolver.h"
#include "sharding/shard_map_cache.h"
#include "sharding/share.h"

namespace deed {

// One try of a two-phase commit, at the leader of its home shard (S40, S41). Destroying it before
// Decide aborts the try, but not its operation.
class CommitTry {
 public:
  struct Dependencies {
    Runtime& runtime;
    EpochTracker& epochs;
    ShardMapCache& maps;
    ShardCaller& caller;
    IntentResolver& resolver;
  };

  CommitTry(const Dependencies& dependencies, SessionPointer session, ShardLeaderPointer home)
      : dependencies_(dependencies), session_(std::move(session)), home_(std::move(home)) {}
  CommitTry(const CommitTry&) = delete;
  CommitTry& operator=(const CommitTry&) = delete;
  ~CommitTry() { Abort(); }

  // Locks the shares and reads their parts. Fails with kUnavailable if a map was outdated, after it
  // has updated the cache. A deferred lock is taken too if another one has had a conflict.
  Task<Status> LockShares(TimePoint deadline);

  // For RESHARD locks, which LockShares has only queued: takes them, and reads their parts.
  Task<Status> TakeQueuedLocks(TimePoint deadline);

  // S260: returns a time after those of the transactions that the locked shards have applied.
  uint64_t CreateTimestampMs() const;

  // Stores the intents and the staged parts. `pin` covers the references that do not come from the
  // locked parts. `payload` holds the spans without an object id.
  Task<Status> PrepareShares(std::optional<Epoch> pin, const Cord& payload, TimePoint deadline);

  // Returns the change that commits the try. The caller must append it before it suspends. Requires
  // that PrepareShares has succeeded, and that the session can append to the home. The outcome of
  // `operation_id`, if there is one, waits for the resolutions (S47).
  Change Decide(std::string operation_id = {});

  // Releases the locks and the intents, after which LockShares may start again.
  void Abort();

  // Returns true if PrepareShares has failed because a shard did not grant a deferred lock.
  bool is_deferred_lock_refused() const { return is_deferred_lock_refused_; }
  ShareMap& shares() { return shares_; }
  const SessionPointer& session() const { return session_; }
  const ShardLeaderPointer& home() const { return home_; }
  // The greatest `min_epoch` with which a participant has rejected a pin.
  Epoch required_epoch() const { return required_epoch_; }

 private:
  // Returns false for a conflict.
  Task<Result<bool>> LockShare(const ShardId& shard, ShardShare& share, bool waits,
                               TimePoint deadline);
  // The same for the lock of `token`, or for a new one if that is 0.
  Task<Result<bool>> SendLock(const ShardId& shard, ShardShare& share, bool waits, uint64_t token,
                              TimePoint deadline);
  // Starts a round of locks under a new id.
  void StartRound();
  // Reads the manifests that the try copies, under locks that it releases at once. A try that took
  // their proofs with its key locks would delay the whole queue of those keys.
  Task<Status> ProveContents(TimePoint deadline);
  // Returns a shard whose lock has skipped the proof and has read other parts than the proven ones.
  std::optional<ShardId> FindUnprovenShare();
  // Returns the first shard with a conflict, if there is one.
  Task<Result<std::optional<ShardId>>> LockOnce(TimePoint deadline);
  // The same for `ordered_shards_`, in each of which the try waits (S49).
  Task<Result<std::optional<ShardId>>> LockInOrder(TimePoint deadline);
  Task<Status> PrepareShare(const ShardId& shard, ShardShare& share, Epoch pin, const Cord& payload,
                            TimePoint deadline);
  Task<Status> SendPrepare(PeerRequest request, ShardShare& share, TimePoint deadline);
  pb::ShardRequest::Lock CreateLock(const ShardShare& share, bool waits) const;

  const Dependencies& dependencies_;
  Runtime& runtime_ = dependencies_.runtime;
  const SessionPointer session_;
  const ShardLeaderPointer home_;
  ShareMap shares_;
  uint64_t id_ = 0;  // 0 unless the try is active.
  std::vector<ShardId> contacted_shards_;
  std::set<ShardId> ordered_shards_;  // Those of earlier conflicts, which the try locks first.
  bool has_met_shared_lock_ = false;
  bool has_met_key_lock_ = false;  // In the last round.
  bool is_deferred_lock_refused_ = false;
  Epoch read_pin_ = 0;
  Epoch required_epoch_ = 0;
};

}  // namespace deed
