#include "server/api_server.h"

#include <tuple>

#include "base/names.h"
#include "server/access_control.h"
#include "server/api_request.h"
#include "server/error_encoding.h"
#include "server/router.h"

namespace deed {

Status ValidateApiServerOptions(const ApiServerOptions& options) {
  DEED_ASSIGN_OR_RETURN(const bool is_loopback, IsLoopbackAddress(options.http.listen_address));
  if (!is_loopback && options.token.empty() && options.read_token.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "listen address {} is not loopback, so the API needs a bearer token: use "
                     "--token-file or DEED_TOKEN",
                     QuoteText(options.http.listen_address));
  }
  if (!options.token.empty() && options.token == options.read_token) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the read-only token must differ from the read-write token");
  }
  return options.http.tls ? ValidateTlsFiles(*options.http.tls) : Status();
}

Result<std::unique_ptr<ApiServer>> ApiServer::Start(const ServerHost& host,
                                                    const ApiServerOptions& options) {
  DEED_RETURN_IF_ERROR(ValidateApiServerOptions(options));
  std::unique_ptr<ApiServer> server(new ApiServer(host.loop, options));
  const auto start_on_loop = [&] {
    server->context_ = std::make_unique<ApiContext>(host, options.uploads);
    return HttpServer::StartOnLoop(host.loop, host.clients, options.http,
                                   std::bind_front(&ApiServer::HandleExchange, server.get()));
  };
  DEED_ASSIGN_OR_RETURN(server->http_server_, host.loop.Invoke(start_on_loop));
  return server;
}

ApiServer::ApiServer(EventLoop& loop, const ApiServerOptions& options)
    : loop_(loop), token_(options.token), read_token_(options.read_token) {}

ApiServer::~ApiServer() {
  loop_.Invoke([this] {
    http_server_.reset();
    context_.reset();
  });
}

void ApiServer::ReportUnready() { context_->is_unready = true; }

bool ApiServer::Drain(std::chrono::milliseconds timeout) {
  return context_->requests.Drain(timeout);
}

Task<> ApiServer::HandleExchange(HttpExchange& exchange) {
  const auto tracked_request = context_->requests.TrackRequest();
  ApiRequest request{
      .context = *context_, .exchange = exchange, .start_time = exchange.GetLoop().GetTime()};
  const Status status = co_await AdmitRequest(request);
  if (!status.ok() && !request.is_response_started) {
    // A failure to send means that the client has disconnected.
    std::ignore = co_await request.RespondWithError(status, GetHttpStatus(status.code()));
  }
}

Task<Status> ApiServer::AdmitRequest(ApiRequest& request) {
  const HttpRequestHead& head = request.exchange.GetRequest();
  const bool is_health_check = head.target == "/healthz";  // Load balancers send no token.
  if (token_.empty() && read_token_.empty()) {
    if (const Status access = CheckLocalClient(head.headers); !access.ok()) {
      co_return co_await request.RespondWithError(access, 403);
    }
  } else if (HasBearerToken(head.headers, read_token_)) {
    request.has_read_only_token = true;
  } else if (!is_health_check && !HasBearerToken(head.headers, token_)) {
    co_return co_await request.RespondWithError(
        {StatusCode::kPermissionDenied,
         "the bearer token in the Authorization header is missing or wrong"},
        401, {{"WWW-Authenticate", "Bearer"}});
  }
  if (context_->requests.IsDraining()) {
    co_return MakeError(StatusCode::kOverloaded, "the node is shutting down");
  }
  co_return co_await RouteRequest(request);
}

}  // namespace deed
