#pragma once

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "catalog/compaction_plan.h"
#include "data/uploader.h"
#include "leader/own_log.h"

namespace deed {

// S116. Returns true while `shard` must keep the current and former runs from a join of release
// 0.5.0, because they have hidden parts or have not been scanned for any.
bool MayHaveHiddenParts(ShardLeader& shard);

// Lets the compactions and rewrites of this term forget the hidden parts of `shard`.
void ReleaseHiddenParts(ShardLeader& shard);

// Flushes the resident parts of this node's shards into catalog runs, and compacts those (S113,
// S115). Each step is one record, which follows the writes of both copies of its runs.
class CatalogMaintainer {
 public:
  CatalogMaintainer(PoolAccess& pool, const LeaderTuning& tuning, NodeMode mode, OwnLog& own_log,
                    ReferenceSource& references, CatalogReader& reader);

  void Start() { timer_.Spawn(RunPeriodically()); }

  // Stops for good. A transient node first does the due work until `deadline`, since the pool may
  // have no server.
  Task<> Finish(TimePoint deadline);

  // Flushes the parts that are resident now, or the first `max_flush_bytes` of them.
  Task<Status> FlushShard(SessionPointer session, ShardLeaderPointer shard);

  // Afterwards the runs of the shard have packs of their own, and no entry of a part that was
  // removed or moved to another shard before the call. Fails if it may have hidden parts.
  Task<Status> RewriteShard(SessionPointer session, ShardLeaderPointer shard);

  // S117. Replaces the former runs in `control_part` by runs that have packs of their own, and only
  // the parts that were bound when those left the shard. Fails while a drop is pending, and
  // if the shard may have hidden parts.
  Task<Status> RewriteFormerRuns(SessionPointer session, ShardLeaderPointer shard,
                                 PartPointer control_part);

  // Succeeds if a split, a join or a transfer would omit no bound part of `shard` (S116). Unless
  // its generation proves that, the first call starts a scan of the shard, and each waits for it
  // briefly.
  Task<Status> CheckPlacement(ShardLeaderPointer shard, TimePoint deadline);

 private:
  // The runs of one record, and the holds of their packs (S19).
  struct StoredRuns {
    std::vector<pb::CatalogRun> runs;
    std::vector<HeldObject> packs;
  };

  Task<> RunPeriodically();
  void StartDueWork();
  // Returns false if the shard needs no further call until it changes.
  bool StartCompaction(const SessionPointer& session, const ShardLeaderPointer& shard);
  // The same.
  bool StartHiddenPartScan(const LogSession& session, const ShardLeaderPointer& shard);
  Task<> ScanForHiddenParts(ShardLeaderPointer shard);
  void SelectLargestShards(const LogSession& session,
                           std::vector<ShardLeaderPointer>& shards) const;
  Task<> ReportFailure(Task<Status> task);
  // Returns the first name of a bound part that belongs to another shard, if there is one.
  Task<Result<std::optional<std::string>>> FindMisplacedName(ShardLeaderPointer shard);
  Task<Status> PrefetchIndexes(ShardLeaderPointer shard);
  Task<Status> FlushShards(SessionPointer session, std::vector<ShardLeaderPointer> shards);
  Task<Status> CompactTiers(SessionPointer session, ShardLeaderPointer shard, bool rewrites_all);
  // S263. Requires CanExciseRange.
  Task<Status> ExciseRange(SessionPointer session, ShardLeaderPointer shard);
  Task<Status> MergeRuns(LogSession& session, const ShardLeaderPointer& shard,
                         std::shared_ptr<CatalogMerger> merger, bool caches_blocks,
                         StoredRuns& stored);
  Task<Status> StoreRuns(const LogSession& session, std::vector<BuiltCatalogRun> runs,
                         bool caches_blocks, StoredRuns& stored);
  Task<Status> StorePack(std::span<BuiltCatalogRun> runs, bool caches_blocks, StoredRuns& stored);
  Task<Status> WaitUntilEditable(LogSession& session, const ShardLeaderPointer& shard,
                                 uint64_t inheritance_index);

  Runtime& runtime_;
  const CatalogTuning tuning_;
  const Duration interval_;
  const NodeMode mode_;
  OwnLog& own_log_;
  CatalogReader& reader_;
  Uploader uploader_;
  // The results of FindMisplacedName. Only a repair changes one, and it ends the shard's term.
  std::map<std::weak_ptr<ShardLeader>, Future<Result<std::optional<std::string>>>,
           std::owner_less<>>
      placement_scans_;
  TaskScope prefetches_{runtime_};
  TaskScope flushes_{runtime_};
  TaskScope compactions_{runtime_};
  TaskScope timer_{runtime_};
};

}  // namespace deed
