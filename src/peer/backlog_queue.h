#pragma once

#include <cstddef>
#include <memory>

#include "attempt/pool_access.h"
#include "flow/backlog_limit.h"
#include "peer/fair_queue.h"
#include "runtime/task_scope.h"

namespace deed {

// Holds the operations that an outage or an overload has left over at their origin, so that they
// do not queue in front of new ones in links and logs. See journal/flow-control.md.
class BacklogQueue {
 public:
  // The operation counts as in flight until this is destroyed.
  class Share {
   public:
    Share() = default;
    Share(const Share&) = delete;
    Share& operator=(const Share&) = delete;
    ~Share() { is_released_.Set(true); }

   private:
    friend class BacklogQueue;
    Future<bool> is_released_;
  };

  BacklogQueue(PoolAccess& pool, const FlowTuning& tuning);

  // For an operation that has timed out or has waited for a late log. Without a recent one, an old
  // operation shows only a slow caller or a wrong clock.
  void RecordDelayedOperation();
  // Returns true if a write or an operation of this `age` is part of a backlog.
  bool IsLate(Duration age) const;
  // Returns true if an operation that was created `age` ago must call Enter.
  bool IsOverdue(Duration age) const { return runtime_.GetTime() < end_time_ && IsLate(age); }

  // Returns null at `deadline`.
  Task<std::unique_ptr<Share>> Enter(FlowKey key, size_t payload_bytes, TimePoint deadline);

 private:
  Task<> HoldBytes(size_t size_bytes, Future<bool> is_released);
  void StartNextWaiter();

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const FlowTuning& tuning_;
  BacklogLimit limit_{tuning_};
  TimePoint end_time_ = TimePoint::min();
  FairQueue waiters_;
  TaskScope holders_{runtime_};
};

}  // namespace deed
