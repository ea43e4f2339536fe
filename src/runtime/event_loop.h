#pragma once

#include <functional>
#include <future>
#include <memory>
#include <type_traits>
#include <utility>

#include "deed/status.h"
#include "runtime/runtime.h"
#include "runtime/runtime_handle.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"

namespace deed {

class Poller;

// Each kind has its own threads, so that a long job of one kind delays no job of another.
enum class WorkerKind : uint8_t { kCompute, kTransfer, kDns };

// The real Runtime: one thread that polls descriptors, the system clocks and the kernel's random
// generator. Create, use and destroy the objects that depend on it on that thread, and destroy them
// before the loop.
class EventLoop final : public Runtime {
 public:
  static constexpr size_t kDefaultTransferThreadCount = 4;

  // Like the constructor, but returns the error.
  static Result<std::unique_ptr<EventLoop>> Create();

  // Starts the thread. Throws at the process's limit of threads or descriptors.
  EventLoop();
  // Cancels the Tasks started by RunBlocking, waits for offloaded work and joins the thread.
  ~EventLoop() override;

  TimePoint GetTime() override;
  TimePoint GetRawTime() override;
  // Thread-safe.
  uint64_t GetWallTimeMs() override;
  // Thread-safe. It keeps no state that a forked or restored copy of the process could repeat.
  void FillRandom(std::span<uint8_t> output) override;
  uint64_t GenerateBelow(uint64_t bound) override;
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> on_done) override;

  // Like Offload, which uses kCompute.
  void OffloadTo(WorkerKind kind, std::move_only_function<void()> work,
                 std::move_only_function<void()> on_done);

  // Like RunOnWorker, on a thread of `kind`.
  template <typename Work, typename T = std::invoke_result_t<Work>>
  Task<T> RunOn(WorkerKind kind, Work work) {
    const Future<T> future;
    auto result = std::make_shared<std::optional<T>>();
    OffloadTo(
        kind, [result, work = std::move(work)]() mutable { result->emplace(work()); },
        [result, future] { future.Set(std::move(result->value())); });
    co_return co_await future.Take();
  }

  // Bounds the threads of kTransfer, which run TLS handshakes and prepare and send large bodies.
  void SetTransferThreadCount(size_t thread_count);
  // Bounds the threads of kCompute. Work that blocks on files needs more than the default.
  void SetComputeThreadCount(size_t thread_count);

  // Runs `function` on the loop's thread. Thread-safe.
  void Post(std::move_only_function<void()> function);

  // Runs the Task that `create_task` returns on the loop's thread, and blocks the calling thread,
  // which must be another one, until it ends.
  template <typename CreateTask>
  auto RunBlocking(CreateTask create_task) {
    std::promise<decltype(create_task().await_resume())> promise;
    auto future = promise.get_future();
    Post([&] { blocking_tasks_.Spawn(Fulfill(create_task(), std::move(promise))); });
    return future.get();
  }

  // Like RunBlocking, for a `function` that is no coroutine.
  template <typename Function>
  auto Invoke(Function function) {
    return RunBlocking([&]() -> Task<std::invoke_result_t<Function>> { co_return function(); });
  }

  std::shared_ptr<RuntimeHandle> CreateHandle();

  Poller& GetPoller();

 private:
  struct State;

  template <typename T>
  static Task<> Fulfill(Task<T> task, std::promise<T> promise) {
    if constexpr (std::is_void_v<T>) {
      co_await Task<T>(std::move(task));
      promise.set_value();
    } else {
      T result = co_await Task<T>(std::move(task));
      promise.set_value(std::move(result));
    }
  }

  void Run();
  void RunPostedFunctions();
  void RequestWakeup(TimePoint time) override;

  std::unique_ptr<State> state_;
  TaskScope blocking_tasks_{*this};
};

}  // namespace deed
