#pragma once

#include <span>
#include <vector>

#include "catalog/compaction_plan.h"
#include "data/uploader.h"
#include "leader/own_log.h"

namespace deed {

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
  // removed or moved to another shard before the call.
  Task<Status> RewriteShard(SessionPointer session, ShardLeaderPointer shard);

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
  void SelectLargestShards(const LogSession& session,
                           std::vector<ShardLeaderPointer>& shards) const;
  Task<> ReportFailure(Task<Status> task);
  Task<Status> PrefetchIndexes(ShardLeaderPointer shard);
  Task<Status> FlushShards(SessionPointer session, std::vector<ShardLeaderPointer> shards);
  Task<Status> CompactTiers(SessionPointer session, ShardLeaderPointer shard, bool rewrites_all);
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
  TaskScope prefetches_{runtime_};
  TaskScope flushes_{runtime_};
  TaskScope compactions_{runtime_};
  TaskScope timer_{runtime_};
};

}  // namespace deed
