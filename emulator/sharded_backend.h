#pragma once

#include <optional>
#include <string>
#include <vector>

#include "emulator/model_backend.h"
#include "emulator/shard_set.h"
#include "s3_server/s3_server.h"

namespace deed {

// Serves all keys of a sharded emulator. Latency, faults and counts come from one shard's model:
// the key's owner for an object request, and this shard for a listing or a DeleteObjects.
class ShardedBackend final : public ModelBackend {
 public:
  ShardedBackend(StoreModel& model, BucketRegistry& buckets, EmulatorCredentials credentials,
                 ShardSet& shards);

  // Forwards an object request to its key's owner, and executes every other request.
  Task<> ServeRequest(const S3ServerOptions& options, HttpExchange& exchange);

  Task<Result<std::vector<DeleteFailure>>> DeleteObjects(const S3Request& request,
                                                         std::vector<std::string> keys) override;
  Task<Result<S3ListPage>> ListObjects(const S3Request& request, S3ListQuery query) override;

 private:
  Task<Result<KeyPermits>> FetchPermits(EventLoop& loop, const StoreRequest& request) override {
    return shards_.FetchPermits(loop, request);
  }

  Task<Result<std::optional<ShardIndex>>> FindRemoteOwner(const S3ServerOptions& options,
                                                          HttpExchange& exchange);
  Task<Status> ForwardRequest(ShardIndex owner, HttpExchange& exchange);

  ShardSet& shards_;
};

// Returns the first `max_entry_count` entries of the union of pages that answer one query.
S3ListPage MergePages(std::vector<S3ListPage> pages, size_t max_entry_count);

}  // namespace deed
