// The coroutine type of all asynchronous code.
//
// A Task starts when it is awaited or spawned. Destroying a suspended Task cancels it: the
// destructors of its locals run, and nothing resumes it. So a timeout or a crash can interrupt a
// coroutine at any co_await, and state that must be restored belongs in a destructor.
//
// Reference parameters and lambda captures must outlive the Task. That holds for a Task that is
// awaited in the expression that creates it. A spawned Task takes its arguments by value.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

#include "runtime/runtime.h"

namespace deed {
namespace internal {

template <typename T>
struct TaskResult {
  // A parameter by value would add a copy of T to the frame for each co_return.
  void return_value(T&& result) { value.emplace(std::move(result)); }
  void return_value(const T& result) { value.emplace(result); }
  T Take() { return std::move(*value); }  // NOLINT(bugprone-unchecked-optional-access)

  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void Take() {}
};

}  // namespace internal

template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : internal::TaskResult<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().parent;
      }
    };

    Task get_return_object() {
      return Task(std::coroutine_handle<promise_type>::from_promise(*this));
    }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    Runtime* runtime = nullptr;
    std::coroutine_handle<> parent;
  };

  Task(Task&& other) noexcept : coroutine_(std::exchange(other.coroutine_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(coroutine_, other.coroutine_);
    return *this;
  }
  ~Task() {
    if (coroutine_) {
      coroutine_.destroy();
    }
  }

  bool await_ready() const noexcept { return false; }

  template <typename ParentPromise>
  std::coroutine_handle<> await_suspend(std::coroutine_handle<ParentPromise> parent) noexcept {
    coroutine_.promise().runtime = parent.promise().runtime;
    coroutine_.promise().parent = parent;
    return coroutine_;
  }

  bool IsDone() const { return coroutine_.done(); }

  T await_resume() { return coroutine_.promise().Take(); }

 private:
  explicit Task(std::coroutine_handle<promise_type> coroutine) : coroutine_(coroutine) {}

  std::coroutine_handle<promise_type> coroutine_;
};

}  // namespace deed
