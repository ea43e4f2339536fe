// Waiting on the calling thread for an asynchronous call of a node.
#pragma once

#include <future>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "library/node_thread.h"

namespace deed {

// Calls `start(Callback<T>)`, and returns the argument of that callback. On a node's thread, where
// waiting would deadlock, starts nothing and returns an error.
template <typename T, typename Start>
Result<T> WaitForCallback(Start start) {
  DEED_RETURN_IF_ERROR(CheckThreadMayBlock());
  auto promise = std::make_shared<std::promise<Result<T>>>();
  std::future<Result<T>> future = promise->get_future();
  start([promise](Result<T> result) { promise->set_value(std::move(result)); });
  return future.get();
}

// Calls the asynchronous `method` of `object` with `arguments` and a callback, and waits for it.
template <typename T, typename Object, typename Method, typename... Arguments>
Result<T> CallBlocking(Object* object, Method method, Arguments&&... arguments) {
  return WaitForCallback<T>([&](Callback<T> callback) {
    (object->*method)(std::forward<Arguments>(arguments)..., std::move(callback));
  });
}

}  // namespace deed
