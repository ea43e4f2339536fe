#pragma once

#include <functional>
#include <future>
#include <memory>
#include <type_traits>
#include <utility>

#include "runtime/runtime.h"
#include "runtime/task.h"
#include "runtime/task_scope.h"

namespace boost::asio {
class io_context;
}

namespace deed {

// The real Runtime: one thread that runs an Asio io_context, the system clocks and OpenSSL's random
// generator. Create, use and destroy the objects that depend on it on that thread, and destroy them
// before the loop.
class EventLoop final : public Runtime {
 public:
  // Starts the thread.
  EventLoop();
  // Cancels the Tasks started by RunBlocking, waits for offloaded work and joins the thread.
  ~EventLoop() override;

  TimePoint GetTime() override;
  // Thread-safe.
  uint64_t GetWallTimeMs() override;
  // Thread-safe.
  void FillRandom(std::span<uint8_t> output) override;
  void Offload(std::move_only_function<void()> work,
               std::move_only_function<void()> on_done) override;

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

  boost::asio::io_context& GetIoContext();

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

  void RequestWakeup(TimePoint time) override;

  std::unique_ptr<State> state_;
  TaskScope blocking_tasks_{*this};
};

}  // namespace deed
