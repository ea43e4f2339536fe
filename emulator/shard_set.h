// One process's view of a sharded emulator: which shard owns a key, and the calls between shards.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <limits>
#include <memory>
#include <mutex>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "emulator/bucket_registry.h"
#include "emulator/shard_client.h"
#include "emulator/synthetic_blobs.h"
#include "net/http_server.h"
#include "s3_server/s3_backend.h"

namespace deed {

inline constexpr std::string_view kShardPathPrefix = "/_shard/";

struct ShardOptions {
  std::vector<std::string> urls;  // Of all shards, in the same order in every process.
  size_t index = 0;
  // A shard that stores more than this leaves new key groups to their directory shards.
  uint64_t max_local_bytes = std::numeric_limits<uint64_t>::max();
  std::string ca_file = {};  // For HTTPS URLs. Empty selects the system's trust anchors.
};

// A key group is the keys that differ only in their last three bytes. The first write to a group
// makes its own shard the owner, so a writer's bytes stay on its machine. The group's directory
// shard, selected by hash, arbitrates, and an owner never changes. So all requests for a key are
// applied to one table, and each key is linearizable. Thread-safe.
class ShardSet {
 public:
  static Result<std::unique_ptr<ShardSet>> Create(const ShardOptions& options,
                                                  const std::string& token, StoreModel& model,
                                                  BucketRegistry& buckets);

  size_t size() const { return options_.urls.size(); }
  bool IsLocal(ShardIndex shard) const { return shard == ShardIndex{options_.index}; }
  ShardClient& client() { return *client_; }

  // Their keys have fixed owners. Precedes the first request.
  void SetSyntheticBlobs(std::shared_ptr<const SyntheticBlobs> blobs) {
    synthetic_blobs_ = std::move(blobs);
  }

  std::optional<ShardIndex> FindCachedOwner(std::string_view key);

  // Returns this shard for a group without an owner, unless `may_create`, which assigns one. The
  // key was absent at the time of that lookup, and this shard's table says the same.
  Task<Result<ShardIndex>> GetOwner(EventLoop& loop, std::string_view key, bool may_create);

  // The first shard decides the request limits of all, so that they hold for the whole store.
  // Returns nothing on that shard.
  Task<Result<KeyPermits>> FetchPermits(EventLoop& loop, const StoreRequest& request);

  // These act on another shard's table at once, with no latency, fault or request count.
  Task<Result<S3ListPage>> ListObjects(const S3Request& request, ShardIndex shard,
                                       const S3ListQuery& query);
  Task<Status> DeleteObjects(const S3Request& request, ShardIndex shard,
                             const std::vector<std::string>& keys);

  // Answers a call of another shard, whose path starts with kShardPathPrefix.
  Task<> ServeCall(HttpExchange& exchange);

 private:
  struct PermitBatch;

  ShardSet(ShardOptions options, const std::string& token, StoreModel& model,
           BucketRegistry& buckets);

  // Returns the owner of `group`, which becomes `candidate` if it has none.
  std::optional<ShardIndex> AssignOwner(std::string_view group,
                                        std::optional<ShardIndex> candidate);
  Task<Result<KeyPermits>> JoinPermitBatch(bool is_write, std::vector<std::string> keys);
  Task<Result<nlohmann::json>> Call(EventLoop& loop, ShardIndex shard, std::string name,
                                    nlohmann::json arguments);
  Result<nlohmann::json> ExecuteCall(std::string_view name, const nlohmann::json& arguments);

  const ShardOptions options_;
  const std::string authorization_;
  StoreModel& model_;
  BucketRegistry& buckets_;
  std::shared_ptr<const SyntheticBlobs> synthetic_blobs_;
  // These three belong to the thread of `client_`.
  std::shared_ptr<PermitBatch> open_permit_batch_;
  size_t permit_call_count_ = 0;
  Condition permit_call_ended_;
  std::unique_ptr<ShardClient> client_;
  std::mutex mutex_;
  // Authoritative for the groups whose directory shard this is, and a cache for the others.
  absl::flat_hash_map<std::string, ShardIndex> owners_;
};

}  // namespace deed
