// Runs the calls of any thread as Tasks on a node's thread.
#pragma once

#include <atomic>
#include <memory>
#include <type_traits>
#include <utility>

#include "deed/transaction.h"
#include "library/blocking_call.h"
#include "library/node_thread.h"
#include "runtime/runtime_handle.h"
#include "runtime/task_scope.h"
#include "service/staging_area.h"

namespace deed {

// Calls a Callback exactly once: with kUnavailable if it is destroyed without a result.
template <typename T>
class Completion {
 public:
  explicit Completion(Callback<T> callback) : callback_(std::move(callback)) {}
  Completion(Completion&& other) noexcept : callback_(std::exchange(other.callback_, nullptr)) {}
  Completion& operator=(Completion&&) = delete;
  ~Completion() {
    if (callback_) {
      Complete(MakeClosedError());
    }
  }

  void Complete(Result<T> result) {
    if (const Callback<T> callback = std::exchange(callback_, nullptr)) {
      callback(std::move(result));
    }
  }

 private:
  Callback<T> callback_;
};

// The state of a blocking method between two of its calls, such as the read-ahead of a stream.
class SuspendedCall : public boost::intrusive::list_base_hook<AutoUnlink> {
 public:
  virtual ~SuspendedCall() = default;

  // Frees all that refers to the node.
  virtual void Cancel() = 0;
};

// It may outlive the node.
class CallRunner {
 public:
  CallRunner(Runtime& runtime, std::shared_ptr<RuntimeHandle> handle)
      : handle_(std::move(handle)),
        operations_(runtime),
        cancellable_calls_(runtime),
        rejected_calls_(runtime) {}

  const std::shared_ptr<RuntimeHandle>& handle() const { return handle_; }

  // Calls `create_task` on the node's thread unless the node is closing, and passes the result of
  // its Task<Result<T>> to `callback`. `create_task` lives as long as that Task. While the node's
  // thread exists, `callback` runs there, and never within this call. Thread-safe.
  template <typename T, typename CreateTask>
  void StartCall(Callback<T> callback, CreateTask create_task) {
    if (is_node_thread && is_closed_) {
      return;  // Ends an endless chain of callbacks; see FinishCalls.
    }
    Completion<T> completion(std::move(callback));
    if (handle_->IsInherited()) {
      completion.Complete(MakeInheritedError());
      return;
    }
    handle_->Dispatch(
        [this, completion = std::move(completion), create_task = std::move(create_task)]() mutable {
          if (is_closed_) {
            return;
          }
          if (is_closing_) {
            rejected_calls_.Spawn(RejectCall(std::move(completion)));
            return;
          }
          TaskScope& scope = std::is_same_v<T, Outcome> ? operations_ : cancellable_calls_;
          scope.Spawn(RunCall(std::move(completion), std::move(create_task)));
        });
  }

  // Like StartCall, but waits for the result.
  template <typename T, typename CreateTask>
  Result<T> RunBlocking(CreateTask create_task) {
    return WaitForCallback<T>(
        [&](Callback<T> callback) { StartCall(std::move(callback), std::move(create_task)); });
  }

  // Makes CancelCalls cancel `call`, unless that is destroyed earlier. Requires a running call.
  void AddSuspendedCall(SuspendedCall& call) { suspended_calls_.push_back(call); }

  // Rejects all later calls, and cancels the running ones unless their result is an Outcome:
  // NodeCore::Close ends those with their operation ids.
  Task<> CancelCalls() {
    is_closing_ = true;
    co_await SleepUntil(TimePoint::min());  // Lets the calls that were just spawned start.
    cancellable_calls_.CancelAll();
    suspended_calls_.clear_and_dispose([](SuspendedCall* call) { call->Cancel(); });
  }

  // Waits up to `timeout` for the operations, and as long for callbacks that start further calls.
  // A call that a callback starts after that is discarded with its callback.
  Task<> FinishCalls(Runtime& runtime, Duration timeout) {
    co_await operations_.Join(0, runtime.GetTime() + timeout);
    operations_.CancelAll();
    const TimePoint deadline = runtime.GetTime() + timeout;
    while (rejected_calls_.size() > 0 && runtime.GetTime() < deadline) {
      co_await SleepUntil(TimePoint::min());
    }
    is_closed_ = true;
    rejected_calls_.CancelAll();
  }

 private:
  template <typename T, typename CreateTask>
  static Task<> RunCall(Completion<T> completion, CreateTask create_task) {
    Result<T> result = co_await create_task();
    completion.Complete(std::move(result));
  }

  template <typename T>
  static Task<> RejectCall(Completion<T> completion) {
    completion.Complete(MakeClosedError());
    co_return;
  }

  const std::shared_ptr<RuntimeHandle> handle_;
  // Both are set on the node's thread.
  std::atomic<bool> is_closing_ = false;
  std::atomic<bool> is_closed_ = false;
  // Empty once `is_closed_` is set.
  TaskScope operations_;
  TaskScope cancellable_calls_;
  TaskScope rejected_calls_;
  boost::intrusive::list<SuspendedCall, VariableTimeSize> suspended_calls_;
};

}  // namespace deed
