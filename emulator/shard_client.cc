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

Result<std::unique_ptr<ShardClient>> ShardClient::Create(const std::vector<std::string>& shard_urls,
                                                         const std::string& ca_file) {
  auto client = std::make_unique<ShardClient>();
  DEED_RETURN_IF_ERROR(client->loop_.RunBlocking([&]() -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(client->clients_, HttpClient::CreateForOrigins(
                                                   client->loop_, shard_urls,
                                                   {.ca_file = ca_file,
                                                    .max_connection_count = kMaxConnectionsPerShard,
                                                    .max_response_bytes = kMaxS3BodyBytes}));
    co_return Status();
  }));
  return client;
}

void ShardClient::Close() {
  loop_.RunBlocking([this]() -> Task<> {
    calls_.CancelAll();
    clients_.clear();
    co_return;
  });
}

Task<Result<HttpResponse>> ShardClient::SendOnOwnThread(ShardIndex shard, HttpRequestHead head,
                                                        Cord body) {
  co_return co_await clients_[std::to_underlying(shard)]->Send(std::move(head), std::move(body),
                                                               loop_.GetTime() + kCallTimeout);
}

}  // namespace deed
