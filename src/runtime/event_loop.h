#pragma once

#include <functional>
#include <future>
#include <memory>
#include <type_traits>
#include <utility>

#include "deed/status.h"
#include "runtime/loop_load.h"
#include "runtime/runtime.h"
#include "runtime/runtime_handle.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"

namespace deed {

class Poller;

// Each kind has its own threads, so that a long job of one kind delays no job of another.
enum class WorkerKind : uint8_t {
  kCompute,
  kHandshake,
  kTransfer,  // The checksums and the transfers of large bodies.
  kDns,
  // Steps of up to about 0.2 ms that a loop runs itself unless it is busy: socket calls, TLS,
  // hashing and parsing. They are handed over in batches. See journal/io-threads.md.
  kIo,
};

// The real Runtime: one thread that polls descriptors, the system clocks and the kernel's random
// generator. Create, use and destroy the objects that depend on it on that thread, and destroy them
// before the loop.
class EventLoop final : public Runtime {
 public:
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
  void StartTimer(Waiter& waiter) override;
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> on_done) override;

  // Like Offload, which uses kCompute.
  void OffloadTo(WorkerKind kind, std::move_only_function<void()> work,
                 std::move_only_function<void()> on_done);

  // Like RunOnWorker, on a thread of `kind`.
  template <typename Work, typename T = std::invoke_result_t<Work>>
  Task<T> RunOn(WorkerKind kind, Work work) {
    struct Job {
      std::optional<Work> work;
      std::optional<T> result = std::nullopt;
      Condition ended = {};
    };
    const auto job = std::make_shared<Job>(std::move(work));
    // NOLINTBEGIN(bugprone-unchecked-optional-access)
    OffloadTo(
        kind,
        [&running = *job] {
          running.result.emplace((*running.work)());
          running.work.reset();
        },
        [job] { job->ended.NotifyAll(); });
    co_await job->ended.Wait();
    co_return *std::move(job->result);
    // NOLINTEND(bugprone-unchecked-optional-access)
  }

  // Runs `work` on a thread of kIo if the loop is busy, and otherwise at once.
  template <typename Work, typename T = std::invoke_result_t<Work>>
  Task<T> RunIoStep(Work work) {
    if (!is_busy()) {
      co_return work();
    }
    co_return co_await RunOn(WorkerKind::kIo, std::move(work));
  }

  // See IoOptions::busy_percent. A process that may use only one core is busy only with 0.
  bool is_busy() const { return load_.is_busy(); }
  void SetIoOptions(const IoOptions& options);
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
  TimePoint WaitForBatch(TimePoint now, TimePoint wakeup_time);
  size_t WaitForEvents(Duration timeout);
  void RecordWakeup(TimePoint due_time, TimePoint now);
  void RunPostedFunctions();
  void FlushIoJobs();
  void SortTimers();
  void RequestWakeup(TimePoint time) override;

  LoopLoad load_;
  std::unique_ptr<State> state_;
  TaskScope blocking_tasks_{*this};
};

}  // namespace deed
