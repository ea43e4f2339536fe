#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "base/log_throttle.h"
#include "library/server_host.h"
#include "net/client_registry.h"
#include "net/http_server.h"
#include "server/access_policy.h"
#include "server/upload_registry.h"

namespace deed {

struct ApiContext;
struct ApiRequest;

struct ApiServerOptions {
  HttpServerOptions http;
  // It must require a token unless the listener is on loopback.
  PolicyPointer access = std::make_shared<AccessPolicy>();
  UploadLimits uploads;
  std::string health_listen_address;  // If set, it serves only /healthz, with plain HTTP.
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
  // Requires a health_listen_address.
  std::string GetHealthUrl() const { return health_server_->GetUrl(); }

  // Applies `access` to new requests, and `certificate`, if it is set, to new connections.
  void SetCredentials(PolicyPointer access, const std::optional<ServerCertificate>& certificate);

  // Answers /healthz with 503 from now on, and closes connections after a JSON response, so that
  // a load balancer moves their clients. All other requests are still served.
  void ReportUnready();

  // Answers new requests with 503 from now on, and waits for the running ones to end. Returns false
  // if `timeout` passes first.
  bool Drain(std::chrono::milliseconds timeout);

 private:
  explicit ApiServer(EventLoop& loop);

  Status StartHealthServer(const std::string& listen_address);
  Task<> HandleExchange(HttpExchange& exchange);
  Task<> HandleHealthExchange(HttpExchange& exchange);
  Task<Status> AdmitRequest(ApiRequest& request);
  Task<Status> DenyRequest(ApiRequest& request, const Status& error, int http_status);

  EventLoop& loop_;
  const ScopePointer local_scope_ =
      std::make_shared<AccessScope>(AccessScope::CreateUnrestricted("loopback"));
  LogThrottle denial_warnings_;
  std::unique_ptr<ApiContext> context_;
  std::unique_ptr<HttpServer> http_server_;
  // Apart from the API's clients, whose connections wait while the node is overloaded.
  std::unique_ptr<ClientRegistry> health_clients_;
  std::unique_ptr<HttpServer> health_server_;
};

}  // namespace deed
