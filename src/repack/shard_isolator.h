#pragma once

#include <functional>
#include <span>
#include <vector>

#include "data/semaphore.h"
#include "leader/own_log.h"
#include "repack/relocator.h"
#include "repack/shard_scan.h"

namespace deed {

// Moves the small files of shards into packs that their own parts fill, and rewrites their runs.
// Nothing that they keep stored then needs a repack or an erasure. It finds the parts by scans, so
// it needs no index of them.
class ShardIsolator {
 public:
  // Which objects the parts leave. Parts never fill a segment.
  struct Selection {
    double min_used_fraction = 1;
    uint64_t min_erased_epoch = kUnboundedEpoch;  // Objects that are this new stay.
  };

  ShardIsolator(PoolAccess& pool, const RepackTuning& tuning, OwnLog& own_log, EpochTracker& epochs,
                HoldTable& holds, ReferenceSource& references);

  // Returns true if the shard is isolated on return. Calls may overlap.
  Task<bool> IsolateShard(ShardLeaderPointer shard);

  // Succeeds once no part that was bound before the call uses a selected object. The shards
  // together may fill an object.
  Task<Status> MoveParts(std::vector<ShardLeaderPointer> shards, Selection selection);

  // Moves the parts of `references` out of the objects whose erased epoch is below `epoch`.
  Task<Status> MoveEarlierSpans(std::vector<PartReference> references, Epoch epoch);

  // Succeeds once the runs keep no entry of a part that was removed before the call.
  Task<Status> RewriteRuns(ShardLeaderPointer shard);
  // The same for its former runs, and the parts that were removed before those left the shard.
  Task<Status> RewriteFormerRuns(ShardLeaderPointer shard);

 private:
  struct Job;

  Task<Status> ScanShards(const Job& job,
                          std::function<Task<Status>(std::vector<PartReference>)> visit);
  // Returns true if a part uses a selected object.
  Task<Result<bool>> MeasureCoverage(const Job& job, CoverageMap& coverage);
  Task<Status> MoveSelectedParts(const Job& job, const CoverageMap& coverage);
  Task<Status> MoveReferences(std::vector<std::string> object_ids,
                              std::vector<PartReference> references);

  Runtime& runtime_;
  const RepackTuning& tuning_;
  OwnLog& own_log_;
  const SessionPointer session_ = own_log_.GetSession();
  Relocator relocator_;
  Semaphore copied_bytes_;
};

}  // namespace deed
