#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "catalog/draft.h"
#include "format/peer.pb.h"
#include "leader/erasure_progress.h"
#include "leader/leader_tuning.h"
#include "leader/operation_size_limit.h"
#include "leader/shard_leader.h"
#include "log/checkpoint.h"
#include "log/head_monitor.h"
#include "log/log_writer.h"
#include "replica/catalog_reader.h"

namespace deed {

// One open log and the shards that it leads. Once the log has ended it leads none.
class LogSession {
 public:
  LogSession(PoolAccess& pool, const LeaderTuning& tuning, RetentionClock& retention,
             CatalogReader& catalog_reader, LogId log, Revision<pb::Head> head, Epoch min_epoch,
             uint64_t receipt_retention_ms);

  // Returns null unless the shard is being served.
  ShardLeaderPointer Find(const ShardId& id) const;

  // Starts serving a term whose binding is proven to name this log (S10). Does nothing if `replica`
  // is in that term, and may predate a release that is forgotten.
  void Adopt(ShardReplica replica, uint64_t term);

  // Applies `record` to its shards and appends it. Returns its position. Requires that
  // CanAppend holds for each of them.
  uint64_t Append(Record record);

  // The same for the record of an operation. Returns its receipt, with the slot that holds it. The
  // slot of the open batch has no attempt id; see RequiredProof.
  pb::Receipt AppendOperation(Record record);
  bool CanAppend(const ShardId& id) const;

  // Runs `plan`, which owns views of the `frozen` shards, on a worker thread, and appends its
  // record in steps, so that the node keeps answering pings. Meanwhile the leader is busy. Its
  // other shards are read throughout, and changed until the first step. Requires that it is not
  // busy. The record may be empty.
  void StartLargeAppend(std::set<ShardId> frozen, std::move_only_function<Record()> plan);
  bool is_busy() const { return large_append_phase_ != LargeAppendPhase::kNone; }
  Task<Status> WaitUntilIdle(TimePoint deadline);

  // Reads the blocks that a search of `shard` has lacked (S114). After a success, the session
  // serves the shard and can append to it, until the caller suspends.
  Task<Status> ReadMissingBlocks(const ShardLeader& shard, BlockSet& blocks, TimePoint deadline);
  // Returns true if operations of `shard` must wait, because the parts that this log has added
  // exceed their limit by two flushes, and the shard has at least the mean share of them.
  bool IsFlushBehind(const ShardLeader& shard) const;
  // Returns when that may have changed.
  Task<Status> WaitForFlush(TimePoint deadline);
  CatalogCache& GetCatalogCache() { return catalog_reader_.cache(); }

  // Returns the commit time for a transaction in the shards of `views`, by namespace (S260).
  uint64_t CreateCommitTimeMs(const std::map<std::string, NamespaceView>& views) const;

  // Returns a view of the current position of `shard`, without an id and a lease.
  pb::View CreateView(const ShardLeader& shard) const;

  // `observer` is called after each change is applied to its shard. It may be null.
  using ChangeObserver = std::function<void(const ShardLeader&, const Change&)>;
  void SetChangeObserver(ChangeObserver observer) { change_observer_ = std::move(observer); }

  // Answers a query after the proofs that S15 requires. With `shared_part`, a resolved part is
  // stored there instead of being copied into the reply.
  Task<pb::Reply> Query(ShardLeaderPointer shard, const pb::Request& request, TimePoint deadline,
                        PartPointer* shared_part = nullptr);

  // Returns the position that must be proven for `reply`, the outcome of an operation in `shard`.
  uint64_t GetOutcomePosition(const ShardLeader& shard, const pb::Reply& reply) const;

  // Returns the attempt id of the open batch, which is empty until that batch is closed.
  std::shared_ptr<const std::string> open_attempt_id() const { return open_attempt_id_; }

  // Releases `shard` as soon as no large record is being appended, and waits until that is in
  // effect.
  Task<Status> Release(ShardLeaderPointer shard, TimePoint deadline,
                       std::string successor_address = {});
  bool HasReleased(const ShardId& id, uint64_t term) const;
  // Returns the node that asked for the newest release of the shard, and the term that it will
  // bind.
  const pb::Route* FindSuccessor(const ShardId& id) const;
  // `observer` is called with the shard and the term of each release that is appended.
  using ReleaseObserver = std::function<void(const ShardId&, uint64_t)>;
  void SetReleaseObserver(ReleaseObserver observer) { release_observer_ = std::move(observer); }

  // Frees the record of the release of `shard`, whose binding has a later term.
  void ForgetRelease(const ShardLeader& shard);

  // Serves no further request. Appended records are still proven and answered.
  void StopServing() { is_stopped_ = true; }
  bool IsServing() const { return !is_stopped_ && !writer_.is_ended(); }

  // Returns the time for which a write or a head read has been waiting for the store.
  Duration GetStallDuration() const;
  // The same without the time for which the upload of that write has made progress.
  Duration GetInactiveDuration() const {
    return std::max(writer_.GetInactiveDuration(), head_.GetStallDuration());
  }

  // Returns the least of `epoch` and the active pins.
  Epoch LimitEpoch(Epoch epoch) const;
  void RaiseMinEpoch(Epoch epoch);
  Epoch min_epoch() const { return min_epoch_; }
  // The pins of this leader's own reads for copies, which would otherwise become stale.
  void AddPin(Epoch pin) { active_pins_.insert(pin); }
  void RemovePin(Epoch pin) { active_pins_.erase(active_pins_.find(pin)); }

  // Returns the terms adopted since the previous call, including those already released.
  std::vector<ShardLeaderPointer> TakeAdoptedTerms();
  // Returns the terms that have had a catalog edit since the previous call.
  std::map<TermKey, ShardLeaderPointer> TakeEditedTerms() {
    return std::exchange(edited_terms_, {});
  }
  // Lets a checkpoint follow soon, because the set of terms has changed.
  void RequestCheckpoint() {
    first_adoption_time_ = std::min(first_adoption_time_, runtime_.GetTime());
  }
  // Returns the time of the oldest such request since the last TakeAdoptedTerms.
  TimePoint first_adoption_time() const { return first_adoption_time_; }

  // The size of the receipts that were appended or adopted since the last reset.
  size_t new_receipt_bytes() const { return new_receipt_bytes_; }
  void ResetNewReceiptBytes() { new_receipt_bytes_ = 0; }

  const std::map<ShardId, ShardLeaderPointer>& shards() const { return shards_; }
  // Includes the shards that were used or changed in the last seconds, that belong to a split
  // namespace, or that have a try. Periodic work visits only these.
  const std::map<ShardId, ShardLeaderPointer>& active_shards() const { return active_shards_; }
  void RecordActivity(const ShardLeaderPointer& shard);
  void EraseInactiveShards();
  // Includes the shards that have a pending drop (S37). The caller erases the others.
  std::set<ShardId>& purged_shards() { return purged_shards_; }
  // Includes the shards that have views or retained parts (S65). The caller erases the others.
  std::set<ShardId>& viewed_shards() { return viewed_shards_; }
  // Includes the shards that have parts with a TTL (S143). The caller erases the others.
  std::set<ShardId>& expiring_shards() { return expiring_shards_; }
  // Includes the shards that may need a flush or a compaction. The caller erases the others.
  std::set<ShardId>& catalog_shards() { return catalog_shards_; }
  size_t flushable_bytes() const { return flushable_bytes_; }  // Of all shards.
  const LeaderTuning& tuning() const { return tuning_; }
  LogId log() const { return writer_.log(); }
  LogWriter& writer() { return writer_; }
  OperationSizeLimit& size_limit() { return size_limit_; }
  PoolAccess& pool() { return pool_; }
  RetentionClock& retention() { return retention_; }
  ErasureProgress& erasure() { return erasure_; }
  HeadMonitor& head() { return head_; }

 private:
  enum class LargeAppendPhase { kNone, kPlanning, kAppending };

  Task<> RunLargeAppend(std::move_only_function<Record()> plan);
  uint64_t AppendRecord(Record& record, LogWriter::ChangeVisitor visit);
  void AppendChange(Change& change, LogWriter::ChangeVisitor visit);
  void AppendRetention(const Change& change);
  void StartTtls(ShardLeader& shard, Change& change);
  void ApplyChange(const Change& change, const pb::Slot& slot);
  void CompleteSlot(const pb::Slot& slot);
  void StartMaintenance(const ShardLeader& shard);
  void RequestRelease(ShardLeader& shard, std::string successor_address);
  bool HandleHeadRequest(const pb::NamespaceTerm& request);
  Task<> ReleaseIfStillRequested(ShardLeaderPointer shard);
  void ReleaseIfRequested(ShardLeader& shard);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const LeaderTuning tuning_;
  const uint64_t receipt_retention_ms_;
  RetentionClock& retention_;
  CatalogReader& catalog_reader_;
  Epoch min_epoch_;
  std::multiset<Epoch> active_pins_;
  bool is_stopped_ = false;
  size_t new_receipt_bytes_ = 0;
  LargeAppendPhase large_append_phase_ = LargeAppendPhase::kNone;
  // The shards that the large record reads or changes. No other record changes them until it is
  // appended.
  std::set<ShardId> frozen_shards_;
  Condition idle_;
  ChangeObserver change_observer_;
  ReleaseObserver release_observer_;
  ErasureProgress erasure_;
  std::map<ShardId, ShardLeaderPointer> shards_;
  std::map<ShardId, ShardLeaderPointer> active_shards_;
  // The shards that have a receipt in the open batch. An entry may repeat.
  std::vector<ShardLeaderPointer> incomplete_shards_;
  std::shared_ptr<std::string> open_attempt_id_ = std::make_shared<std::string>();
  std::vector<ShardLeaderPointer> adopted_terms_;
  TimePoint first_adoption_time_ = kNoDeadline;
  std::set<ShardId> purged_shards_;
  std::set<ShardId> viewed_shards_;
  std::set<ShardId> expiring_shards_;
  const std::shared_ptr<size_t> ttl_timer_bytes_ = std::make_shared<size_t>();  // Of all shards.
  std::set<ShardId> catalog_shards_;
  std::map<TermKey, ShardLeaderPointer> edited_terms_;
  size_t flushable_bytes_ = 0;
  // The part of them that came with adoptions. A table of format 3 is written while it is flushed.
  size_t adopted_flushable_bytes_ = 0;
  uint64_t forgotten_release_position_ = 0;  // The greatest.
  std::map<ShardId, pb::Route> successors_;  // Of the newest released term of each shard.
  // The terms whose release request in the head is being checked.
  std::set<TermKey> deferred_terms_;
  Condition released_;
  LogWriter writer_;
  OperationSizeLimit size_limit_{pool_, writer_.log(), tuning_.log.max_operation_bytes};
  HeadMonitor head_;
  TaskScope large_append_;
  TaskScope deferred_releases_;
};

using SessionPointer = std::shared_ptr<LogSession>;

}  // namespace deed
