#include "emulator/shard_client.h"

#include <utility>

#include "base/errors.h"
#include "s3_server/request_body.h"

namespace deed {
namespace {

constexpr size_t kMaxConnectionsPerShard = 512;
// Also the time for which a reply that the owner dropped occupies a connection.
constexpr Duration kCallTimeout = 30s;

}  // namespace

Result<std::unique_ptr<ShardClient>> ShardClient::Create(
    const std::vector<std::string>& shard_urls) {
  auto client = std::make_unique<ShardClient>();
  DEED_RETURN_IF_ERROR(client->loop_.RunBlocking([&]() -> Task<Status> {
    for (const std::string& url : shard_urls) {
      DEED_CO_ASSIGN_OR_RETURN(
          client->clients_.emplace_back(),
          HttpClient::Create(client->loop_, {.base_url = url,
                                             .max_connection_count = kMaxConnectionsPerShard,
                                             .max_response_bytes = kMaxS3BodyBytes}));
    }
    co_return Status();
  }));
  return client;
}

Task<Result<HttpResponse>> ShardClient::Send(EventLoop& caller_loop, ShardIndex shard,
                                             HttpRequestHead head, Cord body) {
  const Future<Result<HttpResponse>> future;
  loop_.Post([this, call = RunCall(caller_loop, shard, std::move(head), std::move(body),
                                   future)]() mutable {
    if (!clients_.empty()) {
      calls_.Spawn(std::move(call));
    }
  });
  return future.Take();
}

void ShardClient::Close() {
  loop_.RunBlocking([this]() -> Task<> {
    calls_.CancelAll();
    clients_.clear();
    co_return;
  });
}

// `future` belongs to the thread of `caller_loop`, so this thread only moves it.
Task<> ShardClient::RunCall(EventLoop& caller_loop, ShardIndex shard, HttpRequestHead head,
                            Cord body, Future<Result<HttpResponse>> future) {
  Result<HttpResponse> response = co_await clients_[std::to_underlying(shard)]->Send(
      std::move(head), std::move(body), loop_.GetTime() + kCallTimeout);
  caller_loop.Post([future = std::move(future), response = std::move(response)]() mutable {
    future.Set(std::move(response));
  });
}

}  // namespace deed
