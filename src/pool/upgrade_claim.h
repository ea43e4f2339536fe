// Selects one of the processes that start together to upgrade their pool.
#pragma once

#include <cstdint>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"

namespace deed {

// Returns true if `gc/state`, which an upgrade writes first, has the version of this process.
Task<Result<bool>> HasUpgradeStarted(PoolAccess& pool, TimePoint deadline);

// S82: makes the periods of `state` at least those of the registered servers of an earlier format.
// It uses no configuration, so a period that nothing has recorded gets its default.
Task<Status> AddRecordedPeriods(PoolAccess& pool, uint32_t member_shard_count,
                                pb::CollectorState& state, TimePoint deadline);

// The holder rewrites `gc/state` until this object is destroyed, and the others wait while its
// revision changes. The claim proves nothing: without it, n processes would each seal n logs.
class UpgradeClaim {
 public:
  UpgradeClaim(PoolAccess& pool, uint32_t member_shard_count, Duration request_timeout)
      : pool_(pool), member_shard_count_(member_shard_count), request_timeout_(request_timeout) {}

  // Returns false, after a delay, if another process appears to hold the claim.
  Task<Result<bool>> TryAcquire();

 private:
  Task<> RunRenewals();
  TimePoint GetDeadline() const { return pool_.runtime.GetTime() + request_timeout_; }

  PoolAccess& pool_;
  const uint32_t member_shard_count_;
  const Duration request_timeout_;
  uint64_t seen_revision_ = 0;
  TimePoint change_time_;  // When `seen_revision_` was first read.
  TaskScope renewals_{pool_.runtime};
};

}  // namespace deed
