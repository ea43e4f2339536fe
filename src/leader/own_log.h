#pragma once

#include <memory>
#include <optional>

#include "leader/checkpointer.h"
#include "leader/log_selector.h"
#include "leader/shard_budget.h"
#include "pool/node_identity.h"
#include "replica/log_tail_cache.h"

namespace deed {

class WitnessQuery;

class CatalogMaintainer;

// The life cycle of this node's log: opens it, maintains it, and opens another after a seal (S9).
class OwnLog {
 public:
  OwnLog(PoolAccess& pool, const pb::Pool& settings, const NodeIdentity& identity,
         const LeaderTuning& tuning, RetentionClock& retention, EpochTracker& epochs,
         HoldTable& holds, LogTailCache& tails, WitnessQuery& witnesses);
  ~OwnLog();

  // A node that writes calls it once, before catalog_maintainer().
  void StartCatalogMaintenance(ReferenceSource& references);

  // Returns the session of the open log, or null.
  SessionPointer GetSession() const;

  // Returns once GetSession is not null. Opens no log.
  Task<bool> WaitUntilOpen() {
    return changed_.WaitUntil([this] { return GetSession() != nullptr; }, kNoDeadline);
  }

  // Returns the session of the open log. The first call opens one.
  Task<Result<SessionPointer>> WaitForSession(TimePoint deadline);

  // Returns null unless this node serves the shard.
  ShardLeaderPointer Find(const ShardId& id) const;

  // Returns once the head names a checkpoint of the current log, or that has failed.
  Task<> ShortenTail(TimePoint deadline);

  // Reads the checkpoint back. Returns true if it was damaged, and has been rewritten from memory.
  Task<bool> RewriteDamagedCheckpoint(TimePoint deadline);

  // Checkpoints and seals the log, and opens no other.
  Task<> Close(TimePoint deadline);

  CatalogReader& catalog_reader() { return catalog_reader_; }
  CatalogMaintainer& catalog_maintainer() { return *catalog_maintainer_; }
  ShardBudget& shard_budget() { return shard_budget_; }

 private:
  Task<> Run();
  Task<> FinishLog(SessionPointer session, TimePoint deadline);
  Task<> ReplaceOutdatedLog();
  Task<> ResolveFork(SessionPointer session);
  Task<Status> OpenLog();
  Task<> SealEarlierLog(LogId log);
  Task<> Maintain();

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const pb::Pool& settings_;
  const NodeIdentity& identity_;
  const LeaderTuning tuning_;
  RetentionClock& retention_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  LogTailCache& tails_;
  WitnessQuery& witnesses_;
  CatalogReader catalog_reader_{pool_, tuning_.catalog.cache_bytes};
  LogSelector selector_{pool_, identity_, tuning_};
  ShardBudget shard_budget_{runtime_};
  SessionPointer session_;
  std::shared_ptr<Checkpointer> checkpointer_;
  Status open_error_;
  bool has_opened_ = false;
  bool is_closed_ = false;
  bool is_replacing_log_ = false;
  Condition changed_;
  TaskScope tasks_;
  std::unique_ptr<CatalogMaintainer> catalog_maintainer_;
};

}  // namespace deed
