#pragma once

#include <set>

#include "routing/reads/sharded_reader.h"

namespace deed {

// Logs instants of the namespaces that are split or have intents, and keep changing (S46). A node
// that reads only the store cannot delay their writers, so it would never find one by itself. A
// restore of an earlier state of a split namespace selects one of them too (S262).
class CutPublisher {
 public:
  CutPublisher(PoolAccess& pool, const ShardingTuning& tuning, OwnLog& own_log, ShardMapCache& maps,
               ShardedReader& reader)
      : pool_(pool), tuning_(tuning), own_log_(own_log), maps_(maps), reader_(reader) {}

  Task<> Run();

 private:
  Duration GetInterval(const ShardLeader& shard) const;
  Task<> RunPublication(SessionPointer session, ShardLeaderPointer shard);
  Task<Status> PublishCut(LogSession& session, const ShardLeaderPointer& shard);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const ShardingTuning tuning_;
  OwnLog& own_log_;
  ShardMapCache& maps_;
  ShardedReader& reader_;
  std::set<ShardId> publishing_shards_;
};

}  // namespace deed
