#include "runtime/task_scope.h"

#include <coroutine>
#include <exception>
#include <utility>

namespace deed {

// The coroutine at the top of a spawned Task. It frees its own frame when the Task ends.
struct TaskScope::Root {
  struct promise_type : Member {
    promise_type() = default;
    promise_type(const promise_type&) = delete;
    promise_type& operator=(const promise_type&) = delete;
    ~promise_type() {
      --scope->task_count_;
      scope->task_ended_.NotifyAll();
    }

    Root get_return_object() { return {this}; }
    static std::suspend_always initial_suspend() noexcept { return {}; }
    static std::suspend_never final_suspend() noexcept { return {}; }
    static void return_void() {}
    static void unhandled_exception() { std::terminate(); }

    Runtime* runtime = nullptr;
    TaskScope* scope = nullptr;
  };

  promise_type* promise;
};

TaskScope::Root TaskScope::RunRoot(Task<> task) {
  Task<> owned_task = std::move(task);  // A local is destroyed before the promise; `task` is not.
  co_await owned_task;
}

void TaskScope::Spawn(Task<> task) {
  Root::promise_type& promise = *RunRoot(std::move(task)).promise;
  promise.runtime = &runtime_;
  promise.scope = this;
  promise.start.coroutine = std::coroutine_handle<Root::promise_type>::from_promise(promise);
  members_.push_back(promise);
  ++task_count_;
  runtime_.Schedule(promise.start);
}

void TaskScope::CancelAll() {
  while (!members_.empty()) {
    members_.back().start.coroutine.destroy();
  }
}

Task<bool> TaskScope::Join(size_t max_task_count, TimePoint deadline) {
  return task_ended_.WaitUntil([this, max_task_count] { return task_count_ <= max_task_count; },
                               deadline);
}

}  // namespace deed
