#pragma once

#include <memory>
#include <utility>

#include "runtime/condition.h"
#include "runtime/runtime_handle.h"
#include "runtime/task_scope.h"

namespace deed {

// Lets the Tasks of one runtime await Tasks of another, which may have another thread.
class RuntimeLink {
 public:
  struct Endpoint {
    Runtime& runtime;
    std::shared_ptr<RuntimeHandle> handle;
  };

  RuntimeLink(Endpoint caller, Endpoint target)
      : caller_(std::move(caller)), target_(std::move(target)) {}

  // Runs the Task that `create_task` returns on the target, where `create_task` lives as long as
  // that Task. A cancellation reaches the target with a delay, so `create_task` must own whatever
  // it uses of the caller.
  template <typename CreateTask, typename T = decltype(std::declval<CreateTask>()().await_resume())>
  Task<T> Run(CreateTask create_task) const {
    const auto reply = MakeSharedOnRuntime<Future<T>>(caller_.handle);
    const auto scope = MakeSharedOnTarget<TaskScope>(target_.runtime);
    target_.handle->Dispatch(
        [scope, task = SendResult(std::move(create_task), caller_.handle, reply)]() mutable {
          scope->Spawn(std::move(task));
        });
    co_return co_await reply->Take();
  }

  // Returns a new T that is destroyed on the target's thread.
  template <typename T, typename... Arguments>
  std::shared_ptr<T> MakeSharedOnTarget(Arguments&&... arguments) const {
    return MakeSharedOnRuntime<T>(target_.handle, std::forward<Arguments>(arguments)...);
  }

  Runtime& caller_runtime() const { return caller_.runtime; }

 private:
  template <typename CreateTask, typename T>
  static Task<> SendResult(CreateTask create_task, std::shared_ptr<RuntimeHandle> caller,
                           std::shared_ptr<Future<T>> reply) {
    T result = co_await create_task();
    caller->Dispatch([reply = std::move(reply), result = std::move(result)]() mutable {
      reply->Set(std::move(result));
    });
  }

  Endpoint caller_;
  Endpoint target_;
};

}  // namespace deed
