// Suspension of a Task until a notification or a time.
#pragma once

#include <coroutine>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

// Resumes with true when `list` is notified, or with false at `deadline`.
class WaitAwaiter : private Waiter {
 public:
  WaitAwaiter(WaiterList* list, TimePoint wait_deadline) : list_(list) { deadline = wait_deadline; }

  bool await_ready() const noexcept { return false; }

  template <typename Promise>
  void await_suspend(std::coroutine_handle<Promise> handle) {
    coroutine = handle;
    runtime = handle.promise().runtime;
    if (list_ != nullptr) {
      list_->push_back(*this);
    }
    if (deadline != kNoDeadline) {
      runtime->StartTimer(*this);
    }
  }

  bool await_resume() const noexcept { return !is_timed_out; }

  // For a coroutine that something else has resumed.
  void Cancel() { Unlink(); }

 private:
  WaiterList* list_;
};

[[nodiscard]] inline WaitAwaiter SleepUntil(TimePoint time) { return {nullptr, time}; }

[[nodiscard]] inline WaitAwaiter Sleep(Runtime& runtime, Duration duration) {
  return SleepUntil(runtime.GetTime() + duration);
}

// Runs a Task as a child of the awaiting one. Resumes with its result, or with nullopt when `list`
// is notified or at `deadline`. Destroying the awaiter cancels the child.
template <typename T>
class InterruptibleAwaiter {
 public:
  InterruptibleAwaiter(Task<T> task, WaiterList* list, TimePoint deadline)
      : interruption_(list, deadline), task_(std::move(task)) {}

  bool await_ready() const noexcept { return false; }

  template <typename Promise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<Promise> handle) {
    interruption_.await_suspend(handle);
    return task_.await_suspend(handle);
  }

  std::optional<T> await_resume() {
    interruption_.Cancel();
    return task_.IsDone() ? std::optional<T>(task_.await_resume()) : std::nullopt;
  }

 private:
  WaitAwaiter interruption_;
  Task<T> task_;
};

// A condition variable for the Tasks of one thread. Notification never runs a waiter inline.
class Condition {
 public:
  // Resumes with false if `deadline` passes first.
  [[nodiscard]] WaitAwaiter Wait(TimePoint deadline = kNoDeadline) { return {&waiters_, deadline}; }

  // Waits until `predicate` holds, checking it after each notification. Returns its last value.
  template <typename Predicate>
  Task<bool> WaitUntil(Predicate predicate, TimePoint deadline = kNoDeadline) {
    while (!predicate()) {
      if (!co_await Wait(deadline)) {
        co_return predicate();
      }
    }
    co_return true;
  }

  // Returns the result of `task`, or cancels it at the next notification and returns nullopt.
  template <typename T>
  [[nodiscard]] InterruptibleAwaiter<T> RunUntilNotified(Task<T> task) {
    return {std::move(task), &waiters_, kNoDeadline};
  }

  void NotifyAll() {
    while (!waiters_.empty()) {
      waiters_.front().runtime->Schedule(waiters_.front());
    }
  }

  bool HasWaiters() const { return !waiters_.empty(); }

 private:
  WaiterList waiters_;
};

// A value that is set once. Copies share it, so a callback can set it after the Task that awaited
// it was cancelled. All copies belong to one thread.
template <typename T>
class Future {
 public:
  // Only the first call has an effect.
  void Set(T value) const {
    if (!IsReady()) {
      state_->value.emplace(std::move(value));
      state_->condition.NotifyAll();
    }
  }

  bool IsReady() const { return state_->value.has_value(); }

  // Returns false if `deadline` passes before the value is set.
  Task<bool> Wait(TimePoint deadline = kNoDeadline) const {
    return state_->condition.WaitUntil([state = state_] { return state->value.has_value(); },
                                       deadline);
  }

  // Returns the result of `task`, or cancels it once the value is set and returns nullopt. Requires
  // that the value is not set yet.
  template <typename Result>
  [[nodiscard]] InterruptibleAwaiter<Result> RunUntilReady(Task<Result> task) const {
    return state_->condition.RunUntilNotified(std::move(task));
  }

  // Requires IsReady().
  T& Get() const { return state_->value.value(); }  // NOLINT(bugprone-unchecked-optional-access)

  // Waits for the value and moves it out. For a single consumer.
  Task<T> Take() const { return TakeValue(*this); }

 private:
  struct State {
    std::optional<T> value;
    Condition condition;
  };

  static Task<T> TakeValue(Future future) {
    co_await future.Wait();
    co_return std::move(future.Get());
  }

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace deed
