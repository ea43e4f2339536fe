// Virtual time for any number of simulated processes on one thread.
//
//   sim::Scheduler scheduler(seed);
//   sim::SimRuntime runtime(scheduler);
//   const Status status = runtime.Run(writer.Open(runtime.GetTime() + 5s));
//   scheduler.RunFor(10s);
#pragma once

#include <algorithm>
#include <boost/intrusive/set.hpp>
#include <cstdint>
#include <functional>
#include <optional>
#include <type_traits>
#include <utility>

#include "base/errors.h"
#include "emulator/model/seeded_random.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"
#include "sim/world/cpu_costs.h"

namespace deed::sim {

// Bounds a wait in virtual time, because periodic Tasks never let the scheduler become idle.
inline constexpr Duration kDefaultRunTimeout = 60min;

class SimRuntime;

// Runs the due runtimes in the order of their wakeup times. The order is a function of the seed.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed = 0) : seed_(seed) {}

  TimePoint GetTime() const { return time_; }
  Duration GetElapsedTime() const { return time_ - kStartTime; }

  // Returns a generator that is independent of all earlier ones.
  SeededRandom CreateRandom() { return {seed_, stream_count_++}; }

  // The two Run methods must not be called from a Task.
  void RunFor(Duration duration);

  // Evaluates `predicate` after each step. Returns false if `timeout` passes first.
  bool RunUntil(const std::function<bool()>& predicate, Duration timeout = kDefaultRunTimeout);

 private:
  friend class SimRuntime;

  static constexpr TimePoint kStartTime{1000s};

  struct Wakeup : boost::intrusive::set_base_hook<AutoUnlink> {
    friend bool operator<(const Wakeup& a, const Wakeup& b) { return a.time < b.time; }

    SimRuntime* runtime = nullptr;
    TimePoint time = kNoDeadline;
  };

  uint64_t seed_;
  uint64_t stream_count_ = 0;
  TimePoint time_ = kStartTime;
  boost::intrusive::multiset<Wakeup, VariableTimeSize> wakeups_;
};

struct SimRuntimeOptions {
  // Each wakeup is late by a random duration of at most this.
  Duration max_scheduling_delay{};
  Duration max_offload_delay = 200us;
  // With this probability, a yield (a sleep of zero) or either half of an offloaded job takes a
  // random duration of at most `max_slow_step_duration`, while the other Tasks run.
  double slow_step_probability = 0;
  Duration max_slow_step_duration{};
  CpuCosts cpu_costs;
};

// The Runtime of one simulated process, on one core. Its monotonic clock is the scheduler's, except
// that it is ahead by the CPU time that the process has been charged and has not yet waited for,
// and behind by the pauses of its machine.
class SimRuntime final : public Runtime {
 public:
  // The wall clock at the start of a simulation.
  static constexpr uint64_t kStartWallTimeMs = 1'800'000'000'000;

  explicit SimRuntime(Scheduler& scheduler, SimRuntimeOptions options = {});

  TimePoint GetTime() override { return GetSchedulerTime() - clock_lag_; }
  // The same instant by the scheduler's clock.
  TimePoint GetSchedulerTime() const { return std::max(scheduler_.GetTime(), busy_until_); }
  uint64_t GetWallTimeMs() override;
  void FillRandom(std::span<uint8_t> output) override;
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> on_done) override;
  void StartTimer(Waiter& waiter) override;

  // Occupies the core, which delays all later Tasks. Call it from a Task of this runtime.
  void ChargeCpu(CpuCost CpuCosts::* kind, size_t byte_count = 0);
  // Multiplies all later CPU times, and the durations of offloaded work, by `factor`.
  void SetCpuSlowdown(double factor) { cpu_slowdown_ = factor; }
  // The sum of the charges, without the slowdown.
  Duration cpu_time() const { return cpu_time_; }
  // The same with the slowdown, as the operating system would report it.
  Duration busy_time() const { return busy_time_; }

  // No Task of a paused runtime runs, while its clocks advance.
  void Pause();
  // The same, but its monotonic clock stops too, as in a paused virtual machine.
  void PauseMachine();
  void Resume();
  bool is_paused() const { return is_paused_; }

  // Moves this process's wall clock, forwards or backwards.
  void ShiftWallClock(Duration shift) { wall_clock_offset_ += shift; }

  // Discards the offloaded work that has not run, as the end of a process does.
  void CancelOffloadedWork() { offloaded_work_.CancelAll(); }

  // Runs the whole simulation until `task` ends, and returns its result. Aborts if that takes
  // longer than `timeout`. Must not be called from a Task.
  template <typename T>
  T Run(Task<T> task, Duration timeout = kDefaultRunTimeout) {
    std::optional<std::conditional_t<std::is_void_v<T>, bool, T>> result;
    TaskScope scope(*this);
    scope.Spawn(StoreResult(std::move(task), result));
    const bool has_task_ended = scheduler_.RunUntil([&] { return result.has_value(); }, timeout);
    DEED_CHECK(has_task_ended);
    return static_cast<T>(*std::move(result));  // NOLINT(bugprone-unchecked-optional-access)
  }

 private:
  friend class Scheduler;

  template <typename T, typename Stored>
  static Task<> StoreResult(Task<T> task, std::optional<Stored>& result) {
    if constexpr (std::is_void_v<T>) {
      co_await task;
      result.emplace();
    } else {
      result.emplace(co_await task);
    }
  }

  void RequestWakeup(TimePoint time) override;
  Duration GenerateStepDuration();
  Task<> RunOffloadedWork(std::move_only_function<void()> work,
                          std::move_only_function<void()> on_done);

  Scheduler& scheduler_;
  SimRuntimeOptions options_;
  SeededRandom random_;
  Scheduler::Wakeup wakeup_;
  bool is_paused_ = false;
  std::optional<TimePoint> machine_pause_time_;
  Duration clock_lag_{};
  Duration wall_clock_offset_{};
  double cpu_slowdown_ = 1;
  Duration cpu_time_{};
  Duration busy_time_{};
  TimePoint busy_until_;
  TaskScope offloaded_work_{*this};
};

// Returns a duration in [0, `max_duration`].
inline Duration GenerateDuration(SeededRandom& random, Duration max_duration) {
  return Duration(random.GenerateBelow(max_duration.count() + 1));
}

}  // namespace deed::sim
