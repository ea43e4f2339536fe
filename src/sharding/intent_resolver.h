#pragma once

#include <map>
#include <set>
#include <utility>

#include "sharding/shard_caller.h"
#include "sharding/sharding_tuning.h"

namespace deed {

// Ends the locks and the intents of tries, even if their callers have left or have crashed
// (S41). A home sends its decisions, and a participant asks about the locks that have become old.
class IntentResolver {
 public:
  IntentResolver(Runtime& runtime, const ShardingTuning& tuning, OwnLog& own_log,
                 ShardCaller& caller)
      : runtime_(runtime), tuning_(tuning), own_log_(own_log), caller_(caller) {}

  void Start() { timer_.Spawn(RunPeriodically()); }
  // Resolves what it can until `deadline`, and then stops for good.
  Task<> Finish(TimePoint deadline);

  // Resolves the intents of a try whose decision is appended to `home`, and then removes it. The
  // result is OK once all resolutions are proven. After an error, the next scan starts again.
  Future<Status> StartCompletion(const SessionPointer& session, const ShardLeaderPointer& home,
                                 uint64_t try_id);
  // Tells `shard` once that the try will never be decided.
  void StartAbort(const ShardId& shard, uint64_t try_id);

 private:
  using TaskKey = std::pair<const ShardLeader*, uint64_t>;  // With the try id.

  Task<> RunPeriodically();
  void ScanShards(TimePoint max_inquiry_time);
  // Does nothing while another Task runs for `key`. The next scan repeats one that fails.
  void StartOnce(std::set<TaskKey>& keys, TaskKey key, Task<Status> task);
  Task<> CompleteDecision(SessionPointer session, ShardLeaderPointer home, uint64_t try_id,
                          Future<Status> resolution);
  Task<Status> ResolveIntents(LogSession& session, const ShardLeader& home, uint64_t try_id);
  Task<Status> InquireAboutLock(ShardLeaderPointer shard, ShardId home, uint64_t try_id);
  Task<Status> ReleaseInheritedView(SessionPointer session, ShardLeaderPointer shard,
                                    pb::View view);
  Task<Status> SendResolution(ShardId shard, uint64_t try_id, bool is_committed);

  Runtime& runtime_;
  const ShardingTuning tuning_;
  OwnLog& own_log_;
  ShardCaller& caller_;
  bool is_finished_ = false;
  std::map<TaskKey, Future<Status>> completions_;
  std::set<TaskKey> resolution_keys_;
  std::set<TaskKey> inquiry_keys_;
  std::set<TaskKey> view_keys_;
  uint64_t scan_count_ = 0;
  TaskScope tasks_{runtime_};
  TaskScope timer_{runtime_};
};

}  // namespace deed
