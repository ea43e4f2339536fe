#pragma once

#include "data/semaphore.h"
#include "repack/relocator.h"

namespace deed {

// Moves the small files of a shard into packs that it fills. Without a leader, nothing would move
// them out of an object once the parts of other shards are removed from it (S35, S36).
class ShardIsolator {
 public:
  ShardIsolator(PoolAccess& pool, const RepackTuning& tuning, LogSession& session,
                EpochTracker& epochs, HoldTable& holds, ReferenceSource& references);

  // Returns true if `shard` fills every object that its parts use, until the caller suspends.
  Task<bool> IsolateShard(const ShardLeader& shard);

 private:
  Task<UsageMap> MeasureSharedObjects(const ShardLeader& shard);
  Task<Status> MoveObjects(const ShardLeader& shard, UsageMap usages);

  Runtime& runtime_;
  const uint64_t batch_bytes_;
  Relocator relocator_;
  Semaphore copied_bytes_;
};

}  // namespace deed
