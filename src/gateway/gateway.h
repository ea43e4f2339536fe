// The S3 gateway of one node; see docs/s3-gateway.md.
#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>

#include "gateway/upload_expirer.h"
#include "library/server_host.h"
#include "net/http_server.h"
#include "s3_server/s3_server.h"
#include "server/access_policy.h"
#include "server/request_tracker.h"

namespace deed {

class PoolBackend;

struct GatewayOptions {
  HttpServerOptions http;
  S3ServerOptions protocol;
  PolicyPointer access;
  // Bounds each call to the node. It is below the 30 s after which many clients send a retry, so
  // that they learn of an unresolved write from a 503.
  std::chrono::milliseconds timeout = 25s;
  // A multipart upload that has received no part for this long is aborted. Zero keeps all uploads.
  std::chrono::milliseconds upload_expiry = std::chrono::days(7);
};

// The destructor cancels the running requests. The gateway runs on the node's thread. Call its
// methods, and destroy it, on another one.
class Gateway {
 public:
  static Result<std::unique_ptr<Gateway>> Start(const ServerHost& host,
                                                const GatewayOptions& options);
  ~Gateway();

  // Returns http(s)://HOST:PORT with the bound port.
  std::string GetUrl() const { return http_server_->GetUrl(); }

  // See ApiServer::SetCredentials.
  void SetCredentials(PolicyPointer access, const std::optional<ServerCertificate>& certificate);

  // Answers new requests with 503 from now on, and waits for the running ones to end. Returns false
  // if `timeout` passes first.
  bool Drain(std::chrono::milliseconds timeout) { return requests_.Drain(timeout); }

 private:
  explicit Gateway(EventLoop& loop);

  Task<> HandleExchange(HttpExchange& exchange);

  EventLoop& loop_;
  S3ServerOptions protocol_options_;
  std::unique_ptr<PoolBackend> backend_;
  std::optional<UploadExpirer> upload_expirer_;
  RequestTracker requests_;
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace deed
