#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "data/semaphore.h"
#include "leader/shard_leader.h"
#include "replica/log_tail_cache.h"
#include "replica/stored_parts.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

// Loads the parts that the partial shards of one log lack: single names on demand, and all of them
// in the background (S38). After a call has suspended, its shard may no longer be led.
class PartLoader {
 public:
  using CompletionHandler = std::function<void(const ShardLeader&)>;

  PartLoader(PoolAccess& pool, LogTailCache& tails, CompletionHandler on_completion);

  void StartLoad(ShardLeaderPointer shard);

  // Returns once `shard` knows `names`, or all names for nullopt.
  Task<Status> LoadNames(ShardLeaderPointer shard, std::optional<std::vector<std::string>> names,
                         TimePoint deadline);

 private:
  struct Load {
    StoredParts stored_parts;
    Future<Status> index_status = {};
    Status error = {};  // Of the latest try to load all parts.
    Condition try_ended = {};
  };

  Task<> RunLoad(ShardLeaderPointer shard, std::shared_ptr<Load> load);
  Task<Status> LookUpNames(ShardLeader& shard, Load& load, std::set<std::string> names,
                           TimePoint deadline);

  PoolAccess& pool_;
  LogTailCache& tails_;
  const CompletionHandler on_completion_;
  std::map<std::pair<ShardId, uint64_t>, std::shared_ptr<Load>> loads_;  // By shard and term.
  Semaphore lookups_;
  TaskScope tasks_;
};

}  // namespace deed
