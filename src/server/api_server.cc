#include "server/api_server.h"

#include <functional>
#include <tuple>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "server/access_control.h"
#include "server/api_request.h"
#include "server/error_encoding.h"
#include "server/router.h"

namespace deed {

Status ValidateApiServerOptions(const ApiServerOptions& options) {
  DEED_ASSIGN_OR_RETURN(const bool is_loopback, IsLoopbackAddress(options.http.listen_address));
  if (!is_loopback && !options.access->requires_token()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "listen address {} is not loopback, so the API needs a bearer token: use "
                     "--token-file or DEED_TOKEN, or --access-file",
                     QuoteText(options.http.listen_address));
  }
  return options.http.tls ? LoadServerCertificate(*options.http.tls).status() : Status();
}

Result<std::unique_ptr<ApiServer>> ApiServer::Start(const ServerHost& host,
                                                    const ApiServerOptions& options) {
  DEED_RETURN_IF_ERROR(ValidateApiServerOptions(options));
  std::unique_ptr<ApiServer> server(new ApiServer(host.loop));
  const auto start_on_loop = [&]() -> Status {
    server->context_ = std::make_unique<ApiContext>(host, options.uploads);
    server->context_->access = options.access;
    DEED_ASSIGN_OR_RETURN(
        server->http_server_,
        HttpServer::StartOnLoop(host.loop, host.clients, options.http,
                                std::bind_front(&ApiServer::HandleExchange, server.get())));
    if (const auto& certificate = server->http_server_->certificate()) {
      server->context_->certificate_expiry_time_ms = certificate->expiry_time_ms;
    }
    return options.health_listen_address.empty()
               ? Status()
               : server->StartHealthServer(options.health_listen_address);
  };
  DEED_RETURN_IF_ERROR(host.loop.Invoke(start_on_loop));
  return server;
}

ApiServer::ApiServer(EventLoop& loop) : loop_(loop) {}

ApiServer::~ApiServer() {
  loop_.Invoke([this] {
    health_server_.reset();
    health_clients_.reset();
    http_server_.reset();
    context_.reset();
  });
}

Status ApiServer::StartHealthServer(const std::string& listen_address) {
  constexpr size_t kMaxConnectionCount = 64;
  constexpr uint64_t kHeadLimitBytes = 1 << 20;
  health_clients_ = std::make_unique<ClientRegistry>(
      loop_, std::make_shared<MemoryBudget>(kHeadLimitBytes, loop_.CreateHandle()));
  DEED_ASSIGN_OR_RETURN(
      health_server_,
      HttpServer::StartOnLoop(
          loop_, *health_clients_,
          {.listen_address = listen_address, .max_connection_count = kMaxConnectionCount},
          std::bind_front(&ApiServer::HandleHealthExchange, this)));
  return Status();
}

void ApiServer::SetCredentials(PolicyPointer access,
                               const std::optional<ServerCertificate>& certificate) {
  loop_.Invoke([&] {
    context_->access = std::move(access);
    if (certificate) {
      http_server_->SetCertificate(*certificate);
      context_->certificate_expiry_time_ms = certificate->expiry_time_ms;
    }
  });
}

void ApiServer::ReportUnready() { context_->is_unready = true; }

bool ApiServer::Drain(std::chrono::milliseconds timeout) {
  return context_->requests.Drain(timeout);
}

Task<> ApiServer::HandleExchange(HttpExchange& exchange) {
  const auto tracked_request = context_->requests.TrackRequest();
  ApiRequest request{
      .context = *context_, .exchange = exchange, .start_time = exchange.trace().start_time};
  const Status status = co_await AdmitRequest(request);
  if (!status.ok() && !request.is_response_started) {
    // A failure to send means that the client has disconnected.
    std::ignore = co_await (status.GetDetail<ScopeViolation>() != nullptr
                                ? DenyRequest(request, status, 403)
                                : request.RespondWithError(status, GetHttpStatus(status.code())));
  }
  if (RequestTrace& trace = exchange.trace(); trace.kind) {
    trace.operation_id = request.operation_id;
    context_->rate_limiter.RecordTransfer(*request.scope, trace.transferred_bytes);
    context_->monitor.RecordHttpRequest(trace, exchange.GetRequest());
  }
}

Task<> ApiServer::HandleHealthExchange(HttpExchange& exchange) {
  if (exchange.GetRequest().target == "/healthz") {
    co_await HandleExchange(exchange);
  } else {
    std::ignore = co_await exchange.Respond({.status = 404});
  }
}

Task<Status> ApiServer::AdmitRequest(ApiRequest& request) {
  const HttpRequestHead& head = request.exchange.GetRequest();
  if (!context_->access->requires_token()) {
    if (const Status access = CheckLocalClient(head.headers); !access.ok()) {
      co_return co_await DenyRequest(request, access, 403);
    }
    request.scope = local_scope_;
  } else if (head.target == "/healthz") {  // Load balancers send no token.
    request.scope = std::make_shared<AccessScope>();
  } else {
    request.scope = context_->access->FindToken(GetBearerToken(head.headers));
  }
  if (request.scope == nullptr) {
    co_return co_await DenyRequest(
        request,
        {StatusCode::kPermissionDenied,
         "the bearer token in the Authorization header is missing or wrong"},
        401);
  }
  co_return co_await RouteRequest(request);
}

Task<Status> ApiServer::DenyRequest(ApiRequest& request, const Status& error, int http_status) {
  loop_.Count<"api.denied_requests">();
  if (denial_warnings_.ShouldLog(loop_.GetTime())) {
    GetLogger().warn("denied a request to the API: {}", error.message());
  }
  co_return co_await request.RespondWithError(
      error, http_status,
      http_status == 401 ? HttpHeaders{{"WWW-Authenticate", "Bearer"}} : HttpHeaders());
}

}  // namespace deed
