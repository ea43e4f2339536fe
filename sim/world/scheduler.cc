#include "sim/world/scheduler.h"

#include <algorithm>
#include <cstring>

#include "runtime/condition.h"

namespace deed::sim {
namespace {

// More steps than this at one instant are a loop that never waits for time.
constexpr uint64_t kMaxStepsPerInstant = 200'000;

}  // namespace

void Scheduler::RunFor(Duration duration) {
  RunUntil([] { return false; }, duration);
}

bool Scheduler::RunUntil(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint deadline = time_ + timeout;
  uint64_t steps_at_instant = 0;
  while (!predicate()) {
    if (wakeups_.empty() || wakeups_.begin()->time > deadline) {
      time_ = deadline;
      return predicate();
    }
    Wakeup& wakeup = *wakeups_.begin();
    wakeups_.erase(wakeups_.begin());
    steps_at_instant = wakeup.time == time_ ? steps_at_instant + 1 : 0;
    DEED_CHECK(steps_at_instant < kMaxStepsPerInstant);
    time_ = std::exchange(wakeup.time, kNoDeadline);
    wakeup.runtime->ChargeCpu(&CpuCosts::wakeup);
    wakeup.runtime->RunDueWaiters();
  }
  return true;
}

SimRuntime::SimRuntime(Scheduler& scheduler, SimRuntimeOptions options)
    : scheduler_(scheduler), options_(options), random_(scheduler.CreateRandom()) {
  wakeup_.runtime = this;
}

uint64_t SimRuntime::GetWallTimeMs() {
  return kStartWallTimeMs + (GetSchedulerTime() - Scheduler::kStartTime + wall_clock_offset_) / 1ms;
}

void SimRuntime::FillRandom(std::span<uint8_t> output) {
  for (size_t offset = 0; offset < output.size(); offset += sizeof(uint64_t)) {
    const uint64_t value = random_();
    std::memcpy(&output[offset], &value, std::min(sizeof(value), output.size() - offset));
  }
}

void SimRuntime::Offload(std::move_only_function<void()> work,
                         std::move_only_function<void()> on_done) {
  offloaded_work_.Spawn(RunOffloadedWork(std::move(work), std::move(on_done)));
}

Task<> SimRuntime::RunOffloadedWork(std::move_only_function<void()> work,
                                    std::move_only_function<void()> on_done) {
  const auto max_delay = duration_cast<Duration>(options_.max_offload_delay * cpu_slowdown_);
  co_await Sleep(*this, GenerateDuration(random_, max_delay) + GenerateStepDuration());
  work();
  if (const Duration duration = GenerateStepDuration(); duration > Duration::zero()) {
    co_await Sleep(*this, duration);
  }
  on_done();
}

void SimRuntime::StartTimer(Waiter& waiter) {
  if (waiter.deadline == GetTime() && !waiter.list_base_hook::is_linked()) {
    waiter.deadline += GenerateStepDuration();
  }
  Runtime::StartTimer(waiter);
}

Duration SimRuntime::GenerateStepDuration() {
  const bool is_slow = options_.slow_step_probability > 0 &&
                       random_.GenerateFraction() < options_.slow_step_probability;
  return is_slow ? GenerateDuration(random_, options_.max_slow_step_duration) : Duration::zero();
}

void SimRuntime::ChargeCpu(CpuCost CpuCosts::* kind, size_t byte_count) {
  const CpuCost& cost = options_.cpu_costs.*kind;
  const auto duration = cost.per_event + Duration(byte_count) * cost.ns_per_byte;
  cpu_time_ += duration_cast<Duration>(duration);
  const auto busy_duration = duration_cast<Duration>(duration * cpu_slowdown_);
  busy_time_ += busy_duration;
  busy_until_ = GetSchedulerTime() + busy_duration;
}

void SimRuntime::Pause() {
  is_paused_ = true;
  wakeup_.unlink();
}

void SimRuntime::PauseMachine() {
  Pause();
  machine_pause_time_ = machine_pause_time_.value_or(GetSchedulerTime());
}

void SimRuntime::Resume() {
  is_paused_ = false;
  const Duration earlier_lag = clock_lag_;
  if (const std::optional<TimePoint> pause_time = std::exchange(machine_pause_time_, {})) {
    clock_lag_ += GetSchedulerTime() - *pause_time;
  }
  if (wakeup_.time != kNoDeadline) {
    // A reply that has arrived during the pause is due at once.
    RequestWakeup(clock_lag_ == earlier_lag ? wakeup_.time - clock_lag_ : TimePoint::min());
  }
}

void SimRuntime::RequestWakeup(TimePoint time) {
  wakeup_.unlink();
  wakeup_.time = std::max(time, GetTime()) + clock_lag_ +
                 GenerateDuration(random_, options_.max_scheduling_delay);
  if (!is_paused_) {
    scheduler_.wakeups_.insert(wakeup_);
  }
}

}  // namespace deed::sim
