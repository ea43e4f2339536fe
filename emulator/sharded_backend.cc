#include "emulator/sharded_backend.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "runtime/combinators.h"
#include "s3_server/authentication.h"
#include "s3_server/request_body.h"
#include "s3_server/xml_response.h"

namespace deed {
namespace {

constexpr size_t kLookupConcurrency = 32;

// These would have to read or change several shards atomically.
bool IsUnsupported(const HttpRequestHead& head, const S3Resource& resource) {
  return resource.key.empty() ? head.method == "PUT" || head.method == "DELETE"
                              : FindHeader(head.headers, "x-amz-copy-source").has_value();
}

}  // namespace

ShardedBackend::ShardedBackend(StoreModel& model, BucketRegistry& buckets,
                               EmulatorCredentials credentials, ShardSet& shards)
    : ModelBackend(model, buckets, std::move(credentials)), shards_(shards) {}

Task<> ShardedBackend::ServeRequest(const S3ServerOptions& options, HttpExchange& exchange) {
  const Result<std::optional<ShardIndex>> owner = co_await FindRemoteOwner(options, exchange);
  if (!owner.ok()) {
    std::ignore = co_await exchange.Respond(MakeErrorResponse(DescribeS3Error(owner.status())));
  } else if (const std::optional<ShardIndex> shard = *owner) {
    // After an error the connection is reset, as the owner's was.
    if (const Status status = co_await ForwardRequest(*shard, exchange); !status.ok()) {
      spdlog::warn("resetting a connection, because shard {} gave no response: {}",
                   std::to_underlying(*shard), status.message());
    }
  } else {
    co_await ServeS3Request(*this, options, exchange);
  }
}

Task<Result<std::vector<DeleteFailure>>> ShardedBackend::DeleteObjects(
    const S3Request& request, std::vector<std::string> keys) {
  DEED_CO_ASSIGN_OR_RETURN(std::vector<DeleteFailure> failures,
                           co_await ModelBackend::DeleteObjects(request, keys));
  std::erase_if(keys, [&](const std::string& key) {
    return std::ranges::count(failures, key, &DeleteFailure::key) > 0;
  });
  EventLoop& loop = request.exchange.GetLoop();
  std::vector<std::vector<std::string>> keys_by_shard(shards_.size());
  const auto add_key = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(const ShardIndex owner,
                             co_await shards_.GetOwner(loop, keys[index], /*may_create=*/false));
    if (!shards_.IsLocal(owner)) {
      keys_by_shard[std::to_underlying(owner)].push_back(keys[index]);
    }
    co_return Status();
  };
  const auto delete_keys = [&](size_t index) -> Task<Status> {
    co_return keys_by_shard[index].empty()
        ? Status()
        : co_await shards_.DeleteObjects(request, ShardIndex{index}, keys_by_shard[index]);
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(loop, keys.size(), kLookupConcurrency, add_key));
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(loop, shards_.size(), shards_.size(), delete_keys));
  co_return failures;
}

Task<Result<S3ListPage>> ShardedBackend::ListObjects(const S3Request& request, S3ListQuery query) {
  std::vector<S3ListPage> pages(shards_.size());
  const auto list_shard = [&](size_t index) -> Task<Status> {
    const ShardIndex shard{index};
    DEED_CO_ASSIGN_OR_RETURN(
        pages[index],
        co_await (shards_.IsLocal(shard) ? ModelBackend::ListObjects(request, query)
                                         : shards_.ListObjects(request, shard, query)));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(request.exchange.GetLoop(), pages.size(), pages.size(), list_shard));
  co_return MergePages(std::move(pages), query.max_entry_count);
}

Task<Result<std::optional<ShardIndex>>> ShardedBackend::FindRemoteOwner(
    const S3ServerOptions& options, HttpExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  DEED_CO_ASSIGN_OR_RETURN(const RequestTarget target, ParseRequestTarget(head.target));
  const S3Resource resource = GetResource(options, head, target);
  if (IsUnsupported(head, resource)) {
    co_return MakeS3Error(S3ErrorCode::kNotImplemented,
                          "a sharded emulator supports no copy, CreateBucket or DeleteBucket");
  }
  if (resource.key.empty()) {
    co_return std::optional<ShardIndex>();
  }
  std::optional<ShardIndex> owner = shards_.FindCachedOwner(resource.key);
  if (!owner || !shards_.IsLocal(*owner)) {
    // An unauthenticated request must neither assign an owner nor get its body buffered.
    EventLoop& loop = exchange.GetLoop();
    DEED_CO_RETURN_IF_ERROR(
        AuthenticateRequest(*this, head, target, loop.GetWallTimeMs()).status());
    const bool may_create = head.method == "PUT" || head.method == "POST";
    DEED_CO_ASSIGN_OR_RETURN(owner, co_await shards_.GetOwner(loop, resource.key, may_create));
  }
  co_return shards_.IsLocal(*owner) ? std::nullopt : owner;
}

// The Host header is kept, so the owner verifies the client's own signature. Returns only the
// errors of the owner's connection, not those of the client's.
Task<Status> ShardedBackend::ForwardRequest(ShardIndex owner, HttpExchange& exchange) {
  Result<Cord> body = co_await exchange.ReadBody(kMaxS3BodyBytes);
  if (!body.ok()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(HttpResponse response,
                           co_await shards_.client().Send(exchange.GetLoop(), owner,
                                                          exchange.GetRequest(), *std::move(body)));
  // The response to a HEAD has a length without a body.
  uint64_t length = 0;
  const std::string_view header = FindHeader(response.headers, "Content-Length").value_or("");
  if (!absl::SimpleAtoi(ToAbslView(header), &length) || exchange.GetRequest().method != "HEAD") {
    length = response.body.size();
  }
  std::ignore = co_await exchange.StartResponse(std::move(response), length);
  co_return Status();
}

S3ListPage MergePages(std::vector<S3ListPage> pages, size_t max_entry_count) {
  S3ListPage merged;
  std::map<std::string, std::optional<S3ObjectInfo>> entries;
  for (S3ListPage& page : pages) {
    for (S3ListedObject& object : page.objects) {
      entries.emplace(std::move(object.key), std::move(object.info));
    }
    for (std::string& prefix : page.common_prefixes) {
      entries.emplace(std::move(prefix), std::nullopt);
    }
    if (page.next_start_after) {
      merged.next_start_after = std::min(*page.next_start_after,
                                         merged.next_start_after.value_or(*page.next_start_after));
    }
  }
  // Beyond the end of a truncated page, that shard's keys are unknown.
  if (merged.next_start_after) {
    entries.erase(entries.upper_bound(*merged.next_start_after), entries.end());
  }
  while (entries.size() > max_entry_count) {
    entries.erase(std::prev(entries.end()));
    merged.next_start_after = entries.empty() ? "" : entries.rbegin()->first;
  }
  for (auto& [key, info] : entries) {
    if (info) {
      merged.objects.push_back({key, *std::move(info)});
    } else {
      merged.common_prefixes.push_back(key);
    }
  }
  return merged;
}

}  // namespace deed
