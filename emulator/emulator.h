// The S3 emulator: the store model behind an HTTP server. See docs/emulator.md.
#pragma once

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "emulator/bucket_registry.h"
#include "emulator/model/store_model.h"
#include "emulator/model_backend.h"
#include "emulator/sharded_backend.h"
#include "emulator/synthetic_blobs.h"
#include "net/http_server.h"
#include "s3_server/s3_server.h"

namespace deed {

struct EmulatorOptions {
  std::string listen_address = "127.0.0.1:0";
  size_t thread_count = 1;
  TlsFiles tls;                          // Without a certificate, the emulator serves plain HTTP.
  std::filesystem::path data_directory;  // Empty keeps the objects in memory.
  std::vector<std::string> buckets = {"deed"};
  EmulatorCredentials credentials;
  bool has_explicit_credentials = false;  // Required for a non-loopback listener.
  S3ServerOptions server;
  ShardOptions shards;  // Without URLs, this process holds all keys.
  // Of the first bucket, in the pool with `synthetic_prefix`.
  SyntheticBlobLayout synthetic_blobs;
  std::string synthetic_prefix = "pool/";
  StoreModelOptions model = {.shard_count = 256, .statistics_group_depth = 2};
};

class Emulator {
 public:
  // Returns once the emulator accepts connections.
  static Result<std::unique_ptr<Emulator>> Start(const EmulatorOptions& options);

  ~Emulator();

  // Returns http(s)://HOST:PORT.
  std::string GetEndpoint() const { return http_server_->GetUrl(); }

  StoreModel& model() { return model_; }
  BucketRegistry& buckets() { return *buckets_; }

 private:
  explicit Emulator(const EmulatorOptions& options)
      : server_options_(options.server), model_(options.model) {}

  Status AddSyntheticBlobs(const EmulatorOptions& options);
  Status CreateBackend(const EmulatorOptions& options);
  Task<> ServeRequest(HttpExchange& exchange);

  S3ServerOptions server_options_;
  std::optional<std::string> control_token_;
  StoreModel model_;
  std::unique_ptr<BucketRegistry> buckets_;
  std::shared_ptr<SyntheticBlobs> synthetic_blobs_;
  std::unique_ptr<ShardSet> shards_;
  // Exactly one of the two is set.
  std::unique_ptr<ModelBackend> backend_;
  std::unique_ptr<ShardedBackend> sharded_backend_;
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace deed
