#include "gateway/gateway.h"

#include <functional>
#include <tuple>

#include "base/errors.h"
#include "gateway/pool_backend.h"
#include "s3_server/xml_response.h"

namespace deed {

Result<std::unique_ptr<Gateway>> Gateway::Start(const ServerHost& host,
                                                const GatewayOptions& options) {
  if (options.access_key_id.empty() || options.secret_access_key.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the gateway needs access_key_id and secret_access_key");
  }
  std::unique_ptr<Gateway> gateway(new Gateway(host.loop));
  gateway->protocol_options_ = options.protocol;
  const auto start_on_loop = [&] {
    gateway->backend_ = std::make_unique<PoolBackend>(host.service, options);
    gateway->upload_expirer_.emplace(host.service, options.upload_expiry, options.timeout);
    return HttpServer::StartOnLoop(host.loop, host.clients, options.http,
                                   std::bind_front(&Gateway::HandleExchange, gateway.get()));
  };
  DEED_ASSIGN_OR_RETURN(gateway->http_server_, host.loop.Invoke(start_on_loop));
  return gateway;
}

Gateway::~Gateway() {
  loop_.Invoke([this] {
    http_server_.reset();
    upload_expirer_.reset();
  });
}

Task<> Gateway::HandleExchange(HttpExchange& exchange) {
  const auto tracked_request = requests_.TrackRequest();
  if (!requests_.IsDraining()) {
    co_return co_await ServeS3Request(*backend_, protocol_options_, exchange);
  }
  // A failure to send means that the client has disconnected.
  std::ignore = co_await exchange.Respond(MakeErrorResponse(
      DescribeS3Error(MakeError(StatusCode::kUnavailable, "the node is shutting down"))));
}

}  // namespace deed
