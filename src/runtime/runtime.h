// The injected environment of protocol code: scheduling, time and randomness.
#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>
#include <chrono>
#include <coroutine>
#include <cstdint>
#include <functional>
#include <span>

#include "runtime/counters.h"
#include "runtime/stage_histograms.h"

namespace deed {

using Duration = std::chrono::nanoseconds;
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr TimePoint kNoDeadline = TimePoint::max();

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;
using std::chrono_literals::operator""min;

class Runtime;

using AutoUnlink = boost::intrusive::link_mode<boost::intrusive::auto_unlink>;
using VariableTimeSize = boost::intrusive::constant_time_size<false>;

// A suspended coroutine. It lives in the coroutine's frame and unlinks itself when destroyed, so
// destroying a coroutine cancels whatever it waits for.
struct Waiter : boost::intrusive::list_base_hook<AutoUnlink>,
                boost::intrusive::set_base_hook<AutoUnlink> {
  friend bool operator<(const Waiter& a, const Waiter& b) { return a.deadline < b.deadline; }

  // Removes the waiter from any list and timer.
  void Unlink() {
    list_base_hook::unlink();
    set_base_hook::unlink();
    unsorted_timer_hook.unlink();
  }

  boost::intrusive::list_member_hook<AutoUnlink> unsorted_timer_hook;  // For EventLoop::StartTimer.
  std::coroutine_handle<> coroutine;
  Runtime* runtime = nullptr;
  TimePoint deadline = kNoDeadline;
  bool is_timed_out = false;
};

using WaiterList = boost::intrusive::list<Waiter, VariableTimeSize>;

// Runs the coroutines of one node on one thread. No method is thread-safe. EventLoop is the real
// implementation, and the simulator has another.
class Runtime {
 public:
  Runtime() = default;
  Runtime(const Runtime&) = delete;
  Runtime& operator=(const Runtime&) = delete;
  virtual ~Runtime() = default;

  // Monotonic time, for deadlines.
  virtual TimePoint GetTime() = 0;

  // Monotonic time whose rate no time daemon adjusts. It has an origin of its own.
  virtual TimePoint GetRawTime() { return GetTime(); }

  // Unix time, which may jump. It never decides what is true.
  virtual uint64_t GetWallTimeMs() = 0;

  virtual void FillRandom(std::span<uint8_t> output) = 0;

  // Runs `work` on another thread, then `on_done` on this one. See RunOnWorker.
  virtual void Offload(std::move_only_function<void()> work,
                       std::move_only_function<void()> on_done) = 0;

  template <size_t Size>
  std::array<uint8_t, Size> GenerateBytes() {
    std::array<uint8_t, Size> bytes{};
    FillRandom(bytes);
    return bytes;
  }

  // Returns an integer in [0, bound). `bound` must be positive. Not for ids, because a restored
  // copy of this process may repeat it.
  virtual uint64_t GenerateBelow(uint64_t bound);

  // Returns a duration in [0.5, 1.5) times `duration`.
  Duration AddJitter(Duration duration);

  // Records the time that a request spent in a stage. docs/operations.md lists the stages.
  template <CounterName Name>
  void RecordStage(Duration duration) {
    stages_.Add(kStageIndex<Name>, duration);
  }
  const StageHistograms& stages() const { return stages_; }

  // Counts an event. Counters serve as metrics, and show the simulator which branches it reached.
  template <CounterName Name>
  void Count(uint64_t amount = 1) {
    counters_.Add(kCounterIndex<Name>, amount);
  }
  const Counters& counters() const { return counters_; }

  // Returns how often the runtime has run out of coroutines that are ready.
  uint64_t idle_count() const { return idle_count_; }

  // Queues `waiter` to be resumed, and removes it from any condition and timer.
  void Schedule(Waiter& waiter);

  // Schedules `waiter` at its deadline, unless it is scheduled earlier.
  virtual void StartTimer(Waiter& waiter);

 protected:
  // Asks for a call of RunDueWaiters at `time` or as soon as possible after it. The call replaces
  // any earlier request.
  virtual void RequestWakeup(TimePoint time) = 0;

  // Resumes a bounded number of the waiters that are due, then requests the next wakeup.
  void RunDueWaiters();

 private:
  void WakeBy(TimePoint time);

  WaiterList ready_waiters_;
  boost::intrusive::multiset<Waiter, VariableTimeSize> timers_;
  TimePoint requested_wakeup_ = kNoDeadline;
  uint64_t idle_count_ = 0;
  Counters counters_;
  StageHistograms stages_;
};

// Records its lifetime as the duration of a stage, also if its Task is cancelled.
template <CounterName Name>
class StageTimer {
 public:
  explicit StageTimer(Runtime& runtime) : runtime_(runtime), start_time_(runtime.GetTime()) {}
  StageTimer(const StageTimer&) = delete;
  StageTimer& operator=(const StageTimer&) = delete;
  ~StageTimer() { runtime_.RecordStage<Name>(runtime_.GetTime() - start_time_); }

 private:
  Runtime& runtime_;
  const TimePoint start_time_;
};

}  // namespace deed
