// The S3 gateway of one node; see docs/s3-gateway.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "deed/node.h"
#include "gateway/upload_expirer.h"
#include "net/http_server.h"
#include "s3_server/s3_server.h"
#include "server/request_tracker.h"

namespace deed {

struct GatewayOptions {
  HttpServerOptions http;
  S3ServerOptions protocol;
  std::string access_key_id;
  std::string secret_access_key;
  // Bounds each call to the node. It is below the 30 s after which many clients send a retry, so
  // that they learn of an unresolved write from a 503.
  std::chrono::milliseconds timeout = 25s;
  // A multipart upload that has received no part for this long is aborted. Zero keeps all uploads.
  std::chrono::milliseconds upload_expiry = std::chrono::days(7);
  // Bound on buffered request bodies, and separately on buffered content of responses.
  uint64_t body_limit_bytes = uint64_t{256} << 20;
};

// The destructor cancels the running requests.
class Gateway {
 public:
  // `node` must outlive the gateway.
  static Result<std::unique_ptr<Gateway>> Start(Node& node, const GatewayOptions& options);

  // Returns http(s)://HOST:PORT with the bound port.
  std::string GetUrl() const { return http_server_->GetUrl(); }

  // Answers new requests with 503 from now on, and waits for the running ones to end. Returns false
  // if `timeout` passes first.
  bool Drain(std::chrono::milliseconds timeout) { return requests_.Drain(timeout); }

 private:
  Gateway() = default;

  Task<> HandleExchange(HttpExchange& exchange);

  S3ServerOptions protocol_options_;
  std::unique_ptr<S3Backend> backend_;
  std::optional<UploadExpirer> upload_expirer_;
  RequestTracker requests_;
  std::unique_ptr<HttpServer> http_server_;  // Last, because its handlers use the other members.
};

}  // namespace deed
