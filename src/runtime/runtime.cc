#include "runtime/runtime.h"

#include <bit>

namespace deed {
namespace {

// Bounds the time between two polls for I/O.
constexpr int kMaxResumesPerWakeup = 256;

}  // namespace

uint64_t Runtime::GenerateBelow(uint64_t bound) {
  return std::bit_cast<uint64_t>(GenerateBytes<8>()) % bound;
}

Duration Runtime::AddJitter(Duration duration) {
  return duration / 2 + Duration(GenerateBelow(duration.count() + 1));
}

void Runtime::Schedule(Waiter& waiter) {
  waiter.Unlink();
  ready_waiters_.push_back(waiter);
  WakeBy(TimePoint::min());
}

void Runtime::StartTimer(Waiter& waiter) {
  timers_.insert(timers_.end(), waiter);  // Most timeouts are equal, so their deadlines rise.
  WakeBy(waiter.deadline);
}

void Runtime::RunDueWaiters() {
  requested_wakeup_ = TimePoint::min();  // Suppresses wakeup requests until the end of this call.
  const TimePoint now = GetTime();
  while (!timers_.empty() && timers_.begin()->deadline <= now) {
    timers_.begin()->is_timed_out = true;
    Schedule(*timers_.begin());
  }
  for (int count = 0; count < kMaxResumesPerWakeup && !ready_waiters_.empty(); ++count) {
    const std::coroutine_handle<> coroutine = ready_waiters_.front().coroutine;
    ready_waiters_.pop_front();
    coroutine.resume();
  }
  requested_wakeup_ = kNoDeadline;
  idle_count_ += ready_waiters_.empty() ? 1 : 0;
  if (!ready_waiters_.empty()) {
    WakeBy(TimePoint::min());
  } else if (!timers_.empty()) {
    WakeBy(timers_.begin()->deadline);
  }
}

void Runtime::WakeBy(TimePoint time) {
  if (time < requested_wakeup_) {
    requested_wakeup_ = time;
    RequestWakeup(time);
  }
}

}  // namespace deed
