#include "emulator/emulator.h"

#include <functional>

#include "base/errors.h"
#include "emulator/control_api.h"

namespace deed {
namespace {

constexpr size_t kMaxConnectionCount = 262'144;

}  // namespace

Result<std::unique_ptr<Emulator>> Emulator::Start(const EmulatorOptions& options) {
  std::unique_ptr<Emulator> emulator(new Emulator(options));
  DEED_ASSIGN_OR_RETURN(const bool is_loopback, IsLoopbackAddress(options.listen_address));
  if (!is_loopback) {
    if (!options.has_explicit_credentials) {
      return MakeError(
          StatusCode::kMisconfigured,
          "the non-loopback listener {} requires --access-key-id and --secret-access-key",
          options.listen_address);
    }
    emulator->control_token_ = options.credentials.secret_access_key;
  }
  DEED_ASSIGN_OR_RETURN(emulator->buckets_,
                        BucketRegistry::Open(options.data_directory, emulator->model_));
  for (const std::string& name : options.buckets) {
    if (!emulator->buckets_->FindBucket(name).ok()) {
      DEED_RETURN_IF_ERROR(emulator->buckets_->CreateBucket(name));
    }
  }
  DEED_RETURN_IF_ERROR(emulator->CreateBackend(options));
  if (options.synthetic_blobs.blob_count > 0) {
    DEED_RETURN_IF_ERROR(emulator->AddSyntheticBlobs(options));
  }
  HttpServerOptions http_options{.listen_address = options.listen_address,
                                 .thread_count = options.thread_count,
                                 .max_connection_count = kMaxConnectionCount};
  if (!options.tls.certificate_file.empty()) {
    http_options.tls = options.tls;
  }
  DEED_ASSIGN_OR_RETURN(
      emulator->http_server_,
      HttpServer::Start(http_options, std::bind_front(&Emulator::ServeRequest, emulator.get())));
  return emulator;
}

Emulator::~Emulator() {
  if (shards_) {
    shards_->client().Close();
  }
}

Status Emulator::AddSyntheticBlobs(const EmulatorOptions& options) {
  if (!options.data_directory.empty()) {
    return {StatusCode::kInvalidArgument,
            "--synthetic-blobs excludes --data-dir, because their deletions are not durable"};
  }
  synthetic_blobs_ = std::make_shared<SyntheticBlobs>(
      options.synthetic_blobs, options.synthetic_prefix, options.shards.index,
      std::max<size_t>(1, options.shards.urls.size()));
  DEED_ASSIGN_OR_RETURN(const auto bucket, buckets_->FindBucket(options.buckets.at(0)));
  bucket->SetSyntheticObjects(synthetic_blobs_);
  model_.statistics().UpdateCounters(
      options.synthetic_prefix + "blobs/", [&](StoreCounters& counters) {
        counters.object_count += static_cast<int64_t>(synthetic_blobs_->local_count());
      });
  if (shards_) {
    shards_->SetSyntheticBlobs(synthetic_blobs_);
  }
  return {};
}

Status Emulator::CreateBackend(const EmulatorOptions& options) {
  if (options.shards.urls.empty()) {
    backend_ = std::make_unique<ModelBackend>(model_, *buckets_, options.credentials);
    return {};
  }
  if (!options.data_directory.empty()) {
    return {StatusCode::kInvalidArgument,
            "--shard excludes --data-dir, because the keys' owners are not durable"};
  }
  DEED_ASSIGN_OR_RETURN(
      shards_,
      ShardSet::Create(options.shards, options.credentials.secret_access_key, model_, *buckets_));
  sharded_backend_ =
      std::make_unique<ShardedBackend>(model_, *buckets_, options.credentials, *shards_);
  return {};
}

Task<> Emulator::ServeRequest(HttpExchange& exchange) {
  // No bucket name starts with an underscore.
  if (exchange.GetRequest().target.starts_with(kControlPathPrefix)) {
    return ServeControlRequest(model_, synthetic_blobs_.get(), control_token_, exchange);
  }
  if (!shards_) {
    return ServeS3Request(*backend_, server_options_, exchange);
  }
  return exchange.GetRequest().target.starts_with(kShardPathPrefix)
             ? shards_->ServeCall(exchange)
             : sharded_backend_->ServeRequest(server_options_, exchange);
}

}  // namespace deed
