// Composition of Tasks: timeouts, races, bounded parallelism and worker threads.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>

#include "deed/status.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

template <typename T>
Task<> SetFuture(Task<T> task, Future<T> future) {
  future.Set(co_await task);
}

// Starts `task` in `scope` and returns its future result.
template <typename T>
Future<T> SpawnFuture(TaskScope& scope, Task<T> task) {
  Future<T> future;
  scope.Spawn(SetFuture(std::move(task), future));
  return future;
}

// Returns the result of `task`, or cancels it at `deadline` and returns nullopt.
template <typename T>
Task<std::optional<T>> RunWithDeadline(Runtime& runtime, Task<T> task, TimePoint deadline) {
  TaskScope scope(runtime);
  const Future<T> future = SpawnFuture(scope, std::move(task));
  if (!co_await future.Wait(deadline)) {
    co_return std::nullopt;
  }
  co_return std::move(future.Get());
}

// Returns the result of the Task that ends first, and cancels the other.
template <typename T>
Task<T> Race(Runtime& runtime, Task<T> first, Task<T> second) {
  TaskScope scope(runtime);
  const Future<T> future = SpawnFuture(scope, std::move(second));
  std::optional<T> result = co_await future.RunUntilReady(std::move(first));
  co_return std::move(result && !future.IsReady() ? *result : future.Get());
}

// Runs `function` for each index in [0, count), at most `concurrency` at a time. The first error
// cancels the other calls and is returned.
Task<Status> RunInParallel(Runtime& runtime, size_t count, size_t concurrency,
                           std::function<Task<Status>(size_t)> function);

// Runs CPU-bound or blocking `work` off the runtime's thread. It runs to its end even if the
// caller is cancelled, so it must own everything that it uses.
template <typename Work, typename T = std::invoke_result_t<Work>>
Task<T> RunOnWorker(Runtime& runtime, Work work) {
  const Future<T> future;
  auto result = std::make_shared<std::optional<T>>();
  runtime.Offload([result, work = std::move(work)]() mutable { result->emplace(work()); },
                  [result, future] { future.Set(std::move(result->value())); });
  co_return co_await future.Take();
}

// Destroys `value`, whose destructor is slow, off the runtime's thread.
template <typename T>
void DestroyOnWorker(Runtime& runtime, T value) {
  runtime.Offload([value = std::move(value)] {}, [] {});
}

}  // namespace deed
