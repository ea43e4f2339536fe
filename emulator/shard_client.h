#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "net/http_client.h"
#include "runtime/condition.h"
#include "runtime/event_loop.h"

namespace deed {

enum class ShardIndex : size_t {};

// The connections to all shards, shared by the server's threads.
class ShardClient {
 public:
  static Result<std::unique_ptr<ShardClient>> Create(const std::vector<std::string>& shard_urls);
  ~ShardClient() { Close(); }

  // Sends the request at most once. Call it on the thread of `caller_loop`.
  Task<Result<HttpResponse>> Send(EventLoop& caller_loop, ShardIndex shard, HttpRequestHead head,
                                  Cord body);

  // After it returns, no Send completes, so the callers' loops may be destroyed.
  void Close();

 private:
  Task<> RunCall(EventLoop& caller_loop, ShardIndex shard, HttpRequestHead head, Cord body,
                 Future<Result<HttpResponse>> future);

  EventLoop loop_;
  std::vector<std::unique_ptr<HttpClient>> clients_;  // By shard; empty once closed.
  TaskScope calls_{loop_};
};

}  // namespace deed
