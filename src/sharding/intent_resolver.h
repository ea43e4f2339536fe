#pragma once

#include <map>
#include <set>
#include <utility>
#include <vector>

#include "sharding/shard_caller.h"
#include "sharding/sharding_tuning.h"

namespace deed {

// Ends the locks and the intents of tries, even if their callers have left or have crashed
// (S41). A home sends its decisions, and a participant asks about the locks that have become old.
//
// Locks also become old when the leaders are merely slow, so the inquiries must not add to their
// work: a node asks each home about all its old locks at once, and ever more rarely while that home
// is working on them. See journal/inquiries.md.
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

  struct OldLock {
    ShardLeaderPointer shard;
    uint64_t try_id = 0;
  };
  using OldLocksByHome = std::map<ShardId, std::vector<OldLock>>;

  // The inquiries at one home.
  struct InquirySchedule {
    bool is_in_flight = false;
    Duration backoff{};  // After the latest one.
    TimePoint next_time = TimePoint::min();
  };

  Task<> RunPeriodically();
  // With `is_final`, no inquiry waits for the age of its lock or for a backoff.
  void ScanShards(bool is_final);
  void StartInquiries(OldLocksByHome old_locks, bool is_final);
  // Does nothing while another Task runs for `key`. The next scan repeats one that fails.
  void StartOnce(std::set<TaskKey>& keys, TaskKey key, Task<Status> task);
  Task<> CompleteDecision(SessionPointer session, ShardLeaderPointer home, uint64_t try_id,
                          Future<Status> resolution);
  Task<Status> ResolveIntents(LogSession& session, const ShardLeader& home, uint64_t try_id);
  Task<> RunInquiry(ShardId home, std::vector<OldLock> locks);
  // Starts the resolutions of the tries that have ended. Returns true if `home` has abandoned one.
  Task<Result<bool>> InquireAboutLocks(const ShardId& home, const std::vector<OldLock>& locks);
  Task<> ReviewViews(SessionPointer session);
  Task<Status> SendResolution(ShardId shard, uint64_t try_id, bool is_committed);

  Runtime& runtime_;
  const ShardingTuning tuning_;
  OwnLog& own_log_;
  ShardCaller& caller_;
  bool is_finished_ = false;
  std::map<TaskKey, Future<Status>> completions_;
  std::set<TaskKey> resolution_keys_;
  std::map<ShardId, InquirySchedule> inquiry_schedules_;  // By home.
  bool is_reviewing_views_ = false;
  uint64_t scan_count_ = 0;
  TaskScope tasks_{runtime_};
  TaskScope timer_{runtime_};
};

}  // namespace deed
