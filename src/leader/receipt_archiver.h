#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "catalog/archive_plan.h"
#include "data/uploader.h"
#include "leader/log_session.h"
#include "replica/receipt_reader.h"

namespace deed {

// Moves the receipts that shards have in memory into runs, which share packs (S32).
class ReceiptArchiver {
 public:
  ReceiptArchiver(PoolAccess& pool, const pb::Pool& settings, ReferenceSource& references,
                  ReceiptReader& reader);

  // Returns once the records are appended. Skips the shards that `session` no longer leads. Nothing
  // else may edit the runs of `shards` meanwhile.
  Task<Status> ArchiveReceipts(LogSession& session, std::vector<ShardLeaderPointer> shards);

 private:
  // The work for one shard. A worker thread uses it, so it owns no state of the leader.
  struct Job {
    size_t shard_index = 0;
    ReceiptSnapshot receipts;
    RunBoundaries boundaries;
    RunCompaction compaction;
    // The blocks of the inputs of `compaction`.
    std::vector<ReceiptBlockPointer> future_blocks = {};
    std::vector<std::vector<ReceiptBlockPointer>> key_blocks = {};
    std::vector<BuiltReceiptRun> runs = {};
    Status build_status = {};
  };

  Job CaptureJob(const ReceiptTable& receipts, const ReceiptRunOptions& options) const;
  Task<Status> ReadCompactionInputs(Job& job);
  Task<Result<std::vector<ReceiptBlockPointer>>> ReadBlocks(
      const std::vector<ReceiptRunPointer>& runs);
  static Status BuildJob(Job& job, const ReceiptRunOptions& options);
  Task<Status> StoreRuns(std::vector<Job>& jobs, std::vector<HeldObject>& packs);
  Task<Result<HeldObject>> StorePack(std::vector<BuiltReceiptRun*> runs);
  void AppendRecord(LogSession& session, const ShardLeader& shard, const Job& job);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const pb::Pool& settings_;
  ReceiptReader& reader_;
  Uploader uploader_;
};

}  // namespace deed
