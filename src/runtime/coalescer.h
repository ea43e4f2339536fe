#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

// Shares the runs of an action among concurrent callers. Runs never overlap, and cancelling a
// caller does not interrupt one.
class Coalescer {
 public:
  Coalescer(Runtime& runtime, std::function<Task<Status>()> action)
      : runtime_(runtime), action_(std::move(action)), scope_(runtime) {}

  // Returns the result of a run that starts after this call. The caller resumes before the next
  // run starts.
  Task<Status> Run(TimePoint deadline) {
    if (!next_result_) {
      next_result_.emplace();
    }
    const Future<Status> result = *next_result_;
    if (scope_.size() == 0) {
      scope_.Spawn(RunWhileRequested());
    }
    if (!co_await result.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while waiting for the store");
    }
    co_return result.Get();
  }

  bool IsRunning() const { return scope_.size() > 0; }

 private:
  Task<> RunWhileRequested() {
    while (const std::optional<Future<Status>> result = std::exchange(next_result_, std::nullopt)) {
      result->Set(co_await action_());
      co_await Sleep(runtime_, Duration::zero());
    }
  }

  Runtime& runtime_;
  std::function<Task<Status>()> action_;
  std::optional<Future<Status>> next_result_;
  TaskScope scope_;
};

}  // namespace deed
