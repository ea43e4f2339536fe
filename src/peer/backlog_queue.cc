#include "peer/backlog_queue.h"

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"

namespace deed {

BacklogQueue::BacklogQueue(PoolAccess& pool, const FlowTuning& tuning)
    : pool_(pool), tuning_(tuning), waiters_(tuning) {}

void BacklogQueue::RecordDelayedOperation() {
  end_time_ = runtime_.GetTime() + tuning_.backlog_lifetime;
}

// A store that limits requests needs more operations in each, not fewer.
bool BacklogQueue::IsLate(Duration age) const {
  return age >= tuning_.min_late_duration && !pool_.controller->writes().IsLimited();
}

Task<std::unique_ptr<BacklogQueue::Share>> BacklogQueue::Enter(FlowKey key, size_t payload_bytes,
                                                               TimePoint deadline) {
  if (!limit_.HasCapacity()) {
    runtime_.Count<"admission.backlog_waits">();
    FairQueue::Entry entry(waiters_, std::move(key), runtime_.GetTime());
    if (!co_await entry.WaitUntilStarted(deadline)) {
      co_return nullptr;
    }
  }
  auto share = std::make_unique<Share>();
  const size_t size_bytes = payload_bytes + tuning_.operation_cost_bytes;
  limit_.Acquire(size_bytes);
  holders_.Spawn(HoldBytes(size_bytes, share->is_released_));
  StartNextWaiter();
  co_return share;
}

// An operation that is late waits for a failed leader, and must not block those of the others.
Task<> BacklogQueue::HoldBytes(size_t size_bytes, Future<bool> is_released) {
  const TimePoint start_time = runtime_.GetTime();
  co_await is_released.Wait(start_time + tuning_.min_late_duration);
  const TimePoint now = runtime_.GetTime();
  const LinkMonitor& link = pool_.controller->link();
  const bool is_contended =
      link.GetState(now) != LinkState::kSpare || pool_.cpu_load->IsScarce(now);
  limit_.Release(size_bytes, is_contended ? (now - start_time) / (tuning_.backlog_latency_factor *
                                                                  link.GetBaseLatency())
                                          : 0);
  StartNextWaiter();
}

void BacklogQueue::StartNextWaiter() {
  if (limit_.HasCapacity()) {
    waiters_.StartNext(runtime_.GetTime(), [](const FlowKey&) { return false; });
  }
}

}  // namespace deed
