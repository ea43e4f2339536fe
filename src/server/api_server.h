#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "library/server_host.h"
#include "net/http_server.h"
#include "server/upload_registry.h"

namespace deed {

struct ApiContext;
struct ApiRequest;

struct ApiServerOptions {
  HttpServerOptions http;
  // Bearer tokens, which differ. If either is set, every request must carry one. One is required
  // unless the listener is on loopback.
  std::string token;
  std::string read_token;  // Permits only GET and HEAD.
  UploadLimits uploads;
};

// Fails if the options would expose an API without a token, or name unusable TLS files.
Status ValidateApiServerOptions(const ApiServerOptions& options);

// The HTTP API of one node; see docs/http-api.md. The destructor cancels the running requests.
// The server runs on the node's thread. Call its methods, and destroy it, on another one.
class ApiServer {
 public:
  static Result<std::unique_ptr<ApiServer>> Start(const ServerHost& host,
                                                  const ApiServerOptions& options);
  ~ApiServer();

  // Returns HOST:PORT with the bound port.
  const std::string& GetAddress() const { return http_server_->GetAddress(); }
  std::string GetUrl() const { return http_server_->GetUrl(); }

  // Answers /healthz with 503 from now on, and closes connections after a JSON response, so that
  // a load balancer moves their clients. All other requests are still served.
  void ReportUnready();

  // Answers new requests with 503 from now on, and waits for the running ones to end. Returns false
  // if `timeout` passes first.
  bool Drain(std::chrono::milliseconds timeout);

 private:
  ApiServer(EventLoop& loop, const ApiServerOptions& options);

  Task<> HandleExchange(HttpExchange& exchange);
  Task<Status> AdmitRequest(ApiRequest& request);

  EventLoop& loop_;
  std::string token_;
  std::string read_token_;
  std::unique_ptr<ApiContext> context_;
  std::unique_ptr<HttpServer> http_server_;
};

}  // namespace deed
