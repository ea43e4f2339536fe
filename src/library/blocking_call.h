// Waiting on the calling thread for an asynchronous call of a node.
#pragma once

#include <future>
#include <memory>
#include <utility>

#include "deed/status.h"
#include "library/node_thread.h"

namespace deed {

// Calls `start(Callback<T>)`, and returns the future argument of that callback. On a node's thread,
// where waiting would deadlock, starts nothing and returns a ready error.
template <typename T, typename Start>
std::future<Result<T>> StartFuture(Start start) {
  auto promise = std::make_shared<std::promise<Result<T>>>();
  std::future<Result<T>> future = promise->get_future();
  if (Status status = CheckThreadMayBlock(); !status.ok()) {
    promise->set_value(std::move(status));
  } else {
    start([promise](Result<T> result) { promise->set_value(std::move(result)); });
  }
  return future;
}

// Calls the asynchronous `method` of `object` with `arguments` and a callback, and waits for it.
template <typename T, typename Object, typename Method, typename... Arguments>
Result<T> CallBlocking(Object* object, Method method, Arguments&&... arguments) {
  return StartFuture<T>([&](Callback<T> callback) {
           (object->*method)(std::forward<Arguments>(arguments)..., std::move(callback));
         })
      .get();
}

}  // namespace deed
