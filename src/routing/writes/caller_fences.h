#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "routing/writes/operation_preparation.h"
#include "runtime/task_scope.h"

namespace deed {

// The leader's side of S92. An operation with a pb::CallerFence is executed only if its sender has
// found its client waiting after every write of its names had started. Otherwise the sender gets
// CHECK_CALLER with a newer fence. So a delayed copy cannot undo the later writes of a client that
// has left, whether or not an abort arrives.
class CallerFences {
 public:
  explicit CallerFences(Runtime& runtime) : runtime_(runtime) {}

  // Passes the transaction or the locks of the hold that `fence` names to `preparation`, if that
  // hold still exists. Its locks still expire.
  void ResumeHold(const pb::CallerFence& fence, Preparation& preparation);

  // For an operation that one record executes. Returns the CHECK_CALLER reply, unless the record
  // may be appended before the next suspension.
  std::optional<pb::Reply> CheckFence(const pb::CallerFence& fence, const Preparation& preparation,
                                      TimePoint deadline);

  // For an operation with two phases. Keeps `preparation.transaction` and so all its locks while
  // the sender checks its client. Returns the CHECK_CALLER reply.
  pb::Reply HoldTransaction(const pb::CallerFence& fence, Preparation& preparation,
                            TimePoint deadline);

  // Call it for each operation that one record has executed, with or without a fence.
  static void RecordOperation(const Preparation& preparation);

  // Returns the current counts of the operation's shards.
  static pb::CallerFence CreateFence(const Preparation& preparation);

 private:
  // The locks that keep other writes from the names of an operation during its sender's check.
  struct HeldLocks {
    std::unique_ptr<DistributedTransaction> transaction;
    // Without a transaction: the shards with a lock whose try id is the id of the hold.
    std::vector<ShardLeaderPointer> shards;
  };

  uint64_t GenerateId();
  uint64_t StartHold(HeldLocks locks, const pb::CallerFence& fence, TimePoint deadline);
  // Returns the id of the hold, or 0 if a try or a listing has precedence.
  uint64_t TryLockNames(const pb::CallerFence& fence, const Preparation& preparation,
                        TimePoint deadline);
  void ReleaseHold(uint64_t hold_id);
  Task<> ExpireHold(uint64_t hold_id, TimePoint end_time);

  Runtime& runtime_;
  std::map<uint64_t, HeldLocks> holds_;  // By id.
  TaskScope timers_{runtime_};
};

}  // namespace deed
