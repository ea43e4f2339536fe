#pragma once

#include <list>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/planner.h"
#include "leader/woken_shards.h"
#include "routing/reads/sharded_reader.h"
#include "sharding/distributed_transaction.h"

namespace deed {

// The snapshots and the other large copies of one node that run or wait for memory, in arrival
// order, by their estimated bytes.
using SnapshotQueue = std::list<uint64_t>;

// What an operation acquires before its record can be appended: the parts that it copies from other
// leaders under an epoch pin, and the intents of the shards that it cannot change in that record.
class Preparation {
 public:
  enum class Need { kNothing, kBlocks, kUnlock, kMemory, kCopiedParts, kIntents };

  Preparation(SessionPointer session, const pb::Request& request);
  Preparation(const Preparation&) = delete;
  Preparation& operator=(const Preparation&) = delete;
  ~Preparation();

  // Keeps the log's min_epoch at or below `epoch` (S16).
  void Pin(Epoch epoch);
  std::optional<Epoch> pin() const { return pin_; }

  // Enters `queue` until this object is destroyed. Requires that it has not entered one.
  SnapshotQueue::iterator JoinQueue(std::shared_ptr<SnapshotQueue> queue, uint64_t size_bytes);

  bool is_queued() const { return queue_ != nullptr; }

  // Frees the blocks that it has read.
  void ResetBlocks();

  // Returns what the operation needs before one record of this leader can execute it. With
  // kNothing, it sets `input.namespaces`, which the caller must release before it suspends or
  // appends. Requires that the session leads the home shard.
  Need CollectNamespaces(TimePoint now);

  // Erases the locks of `held_lock_id`, if they still exist.
  void ReleaseHeldLocks();

  const SessionPointer session;
  const pb::Operation& operation;
  const ShardId home_id;
  // The mutated namespaces, and the sources that cannot be read at one instant otherwise.
  std::set<std::string> locked_names;
  // The absent namespaces that only clones with `ignore_missing` read. They are not locked.
  std::vector<std::string> ignored_sources;
  PlannerInput input;
  // Until its shards, drops, snapshots and properties have memory, or `input.exceeds_memory_limit`
  // is set.
  bool needs_memory = false;
  ShardLeaderPointer blocking_shard;  // For kUnlock.
  std::unique_ptr<DistributedTransaction> transaction;
  // S92: the locks that have kept other writes from its names since its sender's check. They do not
  // block this operation, and end before it waits for any other lock.
  uint64_t held_lock_id = 0;
  std::vector<ShardLeaderPointer> held_shards;

 private:
  Need CollectLockedNamespace(const std::string& name, TimePoint now);
  void AddView(const std::string& name, const ShardLeaderPointer& shard);

  std::optional<Epoch> pin_;
  std::shared_ptr<SnapshotQueue> queue_;
  SnapshotQueue::iterator queue_entry_;
};

// The steps of a Preparation that suspend.
class OperationPreparer {
 public:
  OperationPreparer(const CommitTry::Dependencies& commit, NamespaceReader& reader,
                    ShardedReader& shards, WokenShards& woken_shards)
      : commit_(commit), reader_(reader), shards_(shards), woken_shards_(woken_shards) {}

  // Tries to satisfy `need`. Success with kIntents sets `preparation.transaction`.
  Task<Status> Satisfy(Preparation& preparation, Preparation::Need need, const PeerRequest& request,
                       TimePoint deadline);

  // Returns after the next change to the locks of `shard`, or earlier. Fails at `deadline`.
  Task<Status> WaitForUnlock(ShardLeaderPointer shard, TimePoint deadline);

 private:
  Task<Status> ReadBlocks(Preparation& preparation, TimePoint deadline);
  Task<Status> ReserveShardState(const Preparation& preparation, TimePoint deadline);
  Task<Status> WaitInQueue(Preparation& preparation, uint64_t size_bytes, TimePoint deadline);
  // Refuses the operation if it has read `size_bytes` of `max_bytes`, and otherwise waits in the
  // queue. The caller has freed those bytes.
  Task<Status> HandleLargeRead(Preparation& preparation, uint64_t size_bytes, uint64_t max_bytes,
                               TimePoint deadline);
  Task<Status> ReserveProperties(Preparation& preparation, TimePoint deadline);
  Task<Status> ReserveSnapshots(Preparation& preparation, TimePoint deadline);
  Task<Result<uint64_t>> MeasureSnapshots(const Preparation& preparation, TimePoint deadline);
  // Reads the sources if there are several, and all are snapshots of namespaces that it does not
  // mutate.
  Task<Status> ReadSeveralSnapshots(Preparation& preparation, ShardLeaderPointer home,
                                    TimePoint deadline);
  Task<Status> SelectLockedSources(Preparation& preparation, TimePoint deadline);
  Task<Status> ConfirmAbsence(const std::vector<std::string>& namespace_names, TimePoint deadline);
  Task<Status> ReadCopiedParts(Preparation& preparation, TimePoint deadline);
  Task<Status> ReadSources(Preparation& preparation, const std::vector<int>& indexes,
                           TimePoint deadline);
  Task<Status> ReadSource(Preparation& preparation, int mutation_index, TimePoint deadline);

  const CommitTry::Dependencies& commit_;
  Runtime& runtime_ = commit_.runtime;
  NamespaceReader& reader_;
  ShardedReader& shards_;
  WokenShards& woken_shards_;
  const std::shared_ptr<SnapshotQueue> snapshot_queue_ = std::make_shared<SnapshotQueue>();
};

}  // namespace deed
