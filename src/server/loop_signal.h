// Wakes a handler from another thread, safely also after the handler was cancelled.
#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "deed/status.h"
#include "runtime/condition.h"
#include "runtime/event_loop.h"

namespace deed {

// Lives in a Task of `loop`. Its notifiers may outlive both.
class LoopSignal {
 public:
  explicit LoopSignal(EventLoop& loop) { state_->loop = &loop; }
  LoopSignal(const LoopSignal&) = delete;
  LoopSignal& operator=(const LoopSignal&) = delete;
  ~LoopSignal() {
    const std::lock_guard lock(state_->mutex);
    state_->loop = nullptr;
  }

  // Returns a thread-safe function that ends the current or the next Wait.
  auto GetNotifier() const {
    return [state = state_] {
      const std::lock_guard lock(state->mutex);
      if (state->loop != nullptr) {
        state->loop->Post([state] {
          state->is_notified = true;
          state->condition.NotifyAll();
        });
      }
    };
  }

  // Returns true if Wait would return at once.
  bool IsNotified() const { return state_->is_notified; }

  // Returns false if `deadline` passes first.
  Task<bool> Wait(TimePoint deadline = kNoDeadline) {
    if (!state_->is_notified) {
      co_await state_->condition.Wait(deadline);
    }
    co_return std::exchange(state_->is_notified, false);
  }

 private:
  struct State {
    std::mutex mutex;
    EventLoop* loop = nullptr;  // Guarded by `mutex`; the other fields belong to the loop's thread.
    bool is_notified = false;
    Condition condition;
  };

  std::shared_ptr<State> state_ = std::make_shared<State>();
};

// The result of one asynchronous call of the library.
template <typename T>
class PendingResult {
 public:
  explicit PendingResult(EventLoop& loop) : signal_(loop) {}

  Callback<T> GetCallback() const {
    return [result = result_, notify = signal_.GetNotifier()](Result<T> value) {
      result->emplace(std::move(value));
      notify();
    };
  }

  bool IsReady() const { return signal_.IsNotified(); }

  Task<Result<T>> Take() {
    co_await signal_.Wait();
    co_return std::move(**result_);
  }

 private:
  LoopSignal signal_;
  std::shared_ptr<std::optional<Result<T>>> result_ = std::make_shared<std::optional<Result<T>>>();
};

}  // namespace deed
