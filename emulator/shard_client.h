#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <utility>
#include <vector>

#include "net/http_client.h"
#include "runtime/condition.h"
#include "runtime/event_loop.h"

namespace deed {

enum class ShardIndex : size_t {};

// The connections to all shards, shared by the server's threads.
class ShardClient {
 public:
  static Result<std::unique_ptr<ShardClient>> Create(const std::vector<std::string>& shard_urls,
                                                     const std::string& ca_file);
  ~ShardClient() { Close(); }

  EventLoop& loop() { return loop_; }

  // Sends the request at most once. Call it on the thread of `caller_loop`.
  Task<Result<HttpResponse>> Send(EventLoop& caller_loop, ShardIndex shard, HttpRequestHead head,
                                  Cord body) {
    return RunTask(caller_loop, SendOnOwnThread(shard, std::move(head), std::move(body)));
  }

  // Runs `task` on the thread of loop(). Call it on the thread of `caller_loop`.
  template <typename T>
  Task<T> RunTask(EventLoop& caller_loop, Task<T> task) {
    const Future<T> future;
    loop_.Post([this, call = ReturnResult(caller_loop, std::move(task), future)]() mutable {
      if (!clients_.empty()) {
        calls_.Spawn(std::move(call));
      }
    });
    return future.Take();
  }

  // After it returns, no Task completes, so the callers' loops may be destroyed.
  void Close();

 private:
  // `future` belongs to the thread of `caller_loop`, so this thread only moves it.
  template <typename T>
  static Task<> ReturnResult(EventLoop& caller_loop, Task<T> task, Future<T> future) {
    T result = co_await task;
    caller_loop.Post([future = std::move(future), result = std::move(result)]() mutable {
      future.Set(std::move(result));
    });
  }

  Task<Result<HttpResponse>> SendOnOwnThread(ShardIndex shard, HttpRequestHead head, Cord body);

  EventLoop loop_;
  std::vector<std::unique_ptr<HttpClient>> clients_;  // By shard; empty once closed.
  TaskScope calls_{loop_};
};

}  // namespace deed
