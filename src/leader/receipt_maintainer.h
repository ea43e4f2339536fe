#pragma once

#include <cstdint>

#include "catalog/horizon.h"
#include "leader/own_log.h"
#include "leader/receipt_archiver.h"
#include "runtime/coalescer.h"

namespace deed {

// Decides when the receipts of this node's shards are archived, and expires them (S33). A shard
// gets a record only if it has receipts to archive or to drop.
class ReceiptMaintainer {
 public:
  ReceiptMaintainer(PoolAccess& pool, const pb::Pool& settings, const LeaderTuning& tuning,
                    OwnLog& own_log, ReferenceSource& references, ReceiptReader& reader);

  void Start();

  // Drops the expired receipts of one shard that `session` serves. Requires that it can append.
  void ExpireShard(LogSession& session, const ShardLeader& shard);

  // Runs a last pass with a lower threshold, since a short-lived process may have had no other.
  Task<> Finish(TimePoint deadline);

 private:
  Task<> RunPeriodically();
  bool IsArchivingDue(const LogSession& session) const;
  Task<Status> RunPass();
  Task<Status> ExpireReceipts(LogSession& session);
  Task<Status> ArchiveDueShards(LogSession& session);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const LeaderTuning tuning_;
  OwnLog& own_log_;
  const Duration expiry_interval_;
  const Duration archive_interval_;
  ServiceHistory service_;
  ReceiptArchiver archiver_;
  TimePoint next_expiry_time_ = runtime_.GetTime() + expiry_interval_;
  TimePoint next_archive_time_ = runtime_.GetTime() + archive_interval_;
  bool is_finishing_ = false;
  Coalescer passes_;
  TaskScope timer_;
};

}  // namespace deed
