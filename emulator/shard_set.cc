#include "emulator/shard_set.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "runtime/hash.h"
#include "s3_server/authentication.h"
#include "s3_server/s3_error.h"

namespace deed {
namespace {

using Json = nlohmann::json;

constexpr size_t kGroupSuffixBytes = 3;
constexpr size_t kMaxCallBytes = size_t{256} << 20;
constexpr ShardIndex kLimiterShard{0};
// More than one, so that a lost packet does not delay all requests.
constexpr size_t kMaxPermitCallCount = 2;

std::string_view GetGroup(std::string_view key) {
  return key.substr(0, key.size() - std::min(key.size(), kGroupSuffixBytes));
}

// CBOR, because a group or a listing position may end inside a UTF-8 sequence.
Cord EncodeMessage(const Json& message) {
  std::string bytes;
  Json::to_cbor(message, bytes);
  return Cord(std::move(bytes));
}

Json DecodeMessage(const Cord& bytes) {
  return Json::from_cbor(std::string(bytes), /*strict=*/true, /*allow_exceptions=*/false);
}

Json EncodeShard(std::optional<ShardIndex> shard) { return shard ? Json(*shard) : Json(); }

std::optional<ShardIndex> DecodeShard(const Json& json, size_t shard_count) {
  return json.is_null() ? std::nullopt
                        : std::optional(ShardIndex{json.get<size_t>() % shard_count});
}

Json EncodePage(const ObjectPage& page) {
  Json json = {{"objects", Json::array()}, {"common_prefixes", Json::array()}};
  for (const auto& [key, object] : page.entries) {
    if (object) {
      json["objects"].push_back({key, object->size, object->etag, object->modified_time_ms});
    } else {
      json["common_prefixes"].push_back(key);
    }
  }
  if (page.next_start_after) {
    json["next_start_after"] = *page.next_start_after;
  }
  return json;
}

S3ListPage DecodePage(const Json& json) {
  S3ListPage page{.common_prefixes = json.at("common_prefixes")};
  for (const Json& object : json.at("objects")) {
    page.objects.push_back({object.at(0), {object.at(1), object.at(2), object.at(3), {}}});
  }
  if (json.contains("next_start_after")) {
    page.next_start_after = json.at("next_start_after").get<std::string>();
  }
  return page;
}

}  // namespace

// The requests that share one call to the limiter's shard.
struct ShardSet::PermitBatch {
  Json requests = Json::array();
  Future<Result<Json>> reply;
};

Result<std::unique_ptr<ShardSet>> ShardSet::Create(const ShardOptions& options,
                                                   const std::string& token, StoreModel& model,
                                                   BucketRegistry& buckets) {
  if (options.index >= options.urls.size()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--shard-index {} must be below the number of --shard options, {}",
                     options.index, options.urls.size());
  }
  std::unique_ptr<ShardSet> shards(new ShardSet(options, token, model, buckets));
  DEED_ASSIGN_OR_RETURN(shards->client_, ShardClient::Create(options.urls, options.ca_file));
  return shards;
}

ShardSet::ShardSet(ShardOptions options, const std::string& token, StoreModel& model,
                   BucketRegistry& buckets)
    : options_(std::move(options)),
      authorization_("Bearer " + token),
      model_(model),
      buckets_(buckets) {}

std::optional<ShardIndex> ShardSet::FindCachedOwner(std::string_view key) {
  if (const std::optional<size_t> index =
          synthetic_blobs_ ? synthetic_blobs_->FindShardIndex(key) : std::nullopt) {
    return ShardIndex{*index};
  }
  return AssignOwner(GetGroup(key), std::nullopt);
}

Task<Result<ShardIndex>> ShardSet::GetOwner(EventLoop& loop, std::string_view key,
                                            bool may_create) {
  if (const std::optional<ShardIndex> owner = FindCachedOwner(key)) {
    co_return *owner;
  }
  const std::string_view group = GetGroup(key);
  const ShardIndex local{options_.index};
  const ShardIndex directory{ComputeCrc32c(group) % size()};
  std::optional<ShardIndex> candidate;
  if (may_create) {
    const int64_t stored_bytes = model_.statistics().GetTotal().stored_bytes;
    candidate = std::cmp_greater(stored_bytes, options_.max_local_bytes) ? directory : local;
  }
  if (directory != local) {
    const Json arguments = {{"group", group}, {"candidate", EncodeShard(candidate)}};
    DEED_CO_ASSIGN_OR_RETURN(const Json owner, co_await Call(loop, directory, "assign", arguments));
    candidate = DecodeShard(owner, size());
  }
  co_return AssignOwner(group, candidate).value_or(local);
}

Task<Result<KeyPermits>> ShardSet::FetchPermits(EventLoop& loop, const StoreRequest& request) {
  if (IsLocal(kLimiterShard)) {
    co_return KeyPermits();
  }
  co_return co_await client_->RunTask(loop, JoinPermitBatch(IsWrite(request.method), request.keys));
}

// The first request of a batch sends it.
Task<Result<KeyPermits>> ShardSet::JoinPermitBatch(bool is_write, std::vector<std::string> keys) {
  if (!open_permit_batch_) {
    open_permit_batch_ = std::make_shared<PermitBatch>();
  }
  const std::shared_ptr<PermitBatch> batch = open_permit_batch_;
  const size_t index = batch->requests.size();
  batch->requests.push_back({{"is_write", is_write}, {"keys", keys}});
  if (index == 0) {
    co_await permit_call_ended_.WaitUntil(
        [this] { return permit_call_count_ < kMaxPermitCallCount; });
    open_permit_batch_.reset();
    ++permit_call_count_;
    batch->reply.Set(
        co_await Call(client_->loop(), kLimiterShard, "admit", std::move(batch->requests)));
    --permit_call_count_;
    permit_call_ended_.NotifyAll();
  }
  co_await batch->reply.Wait();
  DEED_CO_RETURN_IF_ERROR(batch->reply.Get().status());
  co_return batch->reply.Get()->at(index).get<KeyPermits>();
}

Task<Result<S3ListPage>> ShardSet::ListObjects(const S3Request& request, ShardIndex shard,
                                               const S3ListQuery& query) {
  const Json arguments = {{"bucket", request.bucket},
                          {"prefix", query.prefix},
                          {"delimiter", query.delimiter},
                          {"start_after", query.start_after},
                          {"max_entry_count", query.max_entry_count}};
  DEED_CO_ASSIGN_OR_RETURN(const Json page,
                           co_await Call(request.exchange.GetLoop(), shard, "list", arguments));
  co_return DecodePage(page);
}

Task<Status> ShardSet::DeleteObjects(const S3Request& request, ShardIndex shard,
                                     const std::vector<std::string>& keys) {
  const Json arguments = {{"bucket", request.bucket}, {"keys", keys}};
  co_return (co_await Call(request.exchange.GetLoop(), shard, "delete", arguments)).status();
}

Task<> ShardSet::ServeCall(HttpExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  HttpResponse response{.status = 401, .body = Cord("the shards' secret access keys differ")};
  if (AreSecretsEqual(FindHeader(head.headers, "Authorization").value_or(""), authorization_)) {
    const Result<Cord> body = co_await exchange.ReadBody(kMaxCallBytes);
    const Result<Json> reply =
        body.ok() ? ExecuteCall(head.target.substr(kShardPathPrefix.size()), DecodeMessage(*body))
                  : body.status();
    response = reply.ok() ? HttpResponse{.body = EncodeMessage(*reply)}
                          : HttpResponse{.status = 400, .body = Cord(reply.status().message())};
  }
  // A failure here means that the caller has disconnected.
  std::ignore = co_await exchange.Respond(std::move(response));
}

std::optional<ShardIndex> ShardSet::AssignOwner(std::string_view group,
                                                std::optional<ShardIndex> candidate) {
  const std::scoped_lock lock(mutex_);
  const auto position = candidate ? owners_.try_emplace(ToAbslView(group), *candidate).first
                                  : owners_.find(ToAbslView(group));
  return position == owners_.end() ? std::nullopt : std::optional(position->second);
}

Task<Result<Json>> ShardSet::Call(EventLoop& loop, ShardIndex shard, std::string name,
                                  Json arguments) {
  HttpRequestHead head{.method = "POST",
                       .target = std::string(kShardPathPrefix) + name,
                       .headers = {{"Authorization", authorization_}}};
  const Result<HttpResponse> response =
      co_await client_->Send(loop, shard, std::move(head), EncodeMessage(arguments));
  Json reply = response.ok() ? DecodeMessage(response->body) : Json();
  if (!response.ok() || response->status != 200 || reply.is_discarded()) {
    co_return MakeS3Error(
        S3ErrorCode::kInternalError, "shard {} failed: {}", std::to_underlying(shard),
        QuoteText(response.ok() ? std::string(response->body) : response.status().message()));
  }
  co_return Result<Json>(std::move(reply));
}

Result<Json> ShardSet::ExecuteCall(std::string_view name, const Json& arguments) try {
  if (name == "assign") {
    return EncodeShard(AssignOwner(arguments.at("group").get<std::string>(),
                                   DecodeShard(arguments.at("candidate"), size())));
  }
  if (name == "admit") {
    Json permits = Json::array();
    for (const Json& request : arguments) {
      permits.push_back(model_.limiter().AcquirePermits(
          request.at("is_write"), request.at("keys").get<std::vector<std::string>>(),
          std::chrono::steady_clock::now()));
    }
    return permits;
  }
  DEED_ASSIGN_OR_RETURN(auto table, buckets_.FindBucket(arguments.at("bucket")));
  if (name == "list") {
    return EncodePage(table->List({arguments.at("prefix"), arguments.at("delimiter"),
                                   arguments.at("start_after"), arguments.at("max_entry_count")}));
  }
  if (name == "delete") {
    model_.ApplyNow(
        {.method = StoreMethod::kDelete, .table = std::move(table), .keys = arguments.at("keys")});
    return Json::object();
  }
  return MakeError(StatusCode::kNotFound, "{} is not a shard call", QuoteText(name));
} catch (const Json::exception& error) {
  return MakeError(StatusCode::kInvalidArgument, "invalid arguments: {}", error.what());
}

}  // namespace deed
