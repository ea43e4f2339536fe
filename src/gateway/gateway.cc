#include "gateway/gateway.h"

#include <functional>
#include <tuple>

#include "base/errors.h"
#include "gateway/pool_backend.h"
#include "s3_server/xml_response.h"

namespace deed {

Result<std::unique_ptr<Gateway>> Gateway::Start(Node& node, const GatewayOptions& options) {
  if (options.access_key_id.empty() || options.secret_access_key.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the gateway needs access_key_id and secret_access_key");
  }
  DEED_ASSIGN_OR_RETURN(const NodeStatus status, node.GetStatus());
  std::unique_ptr<Gateway> gateway(new Gateway());
  gateway->protocol_options_ = options.protocol;
  gateway->backend_ = std::make_unique<PoolBackend>(node, status.pool_id, options);
  DEED_ASSIGN_OR_RETURN(
      gateway->http_server_,
      HttpServer::Start(options.http, std::bind_front(&Gateway::HandleExchange, gateway.get())));
  gateway->upload_expirer_.emplace(node, options.upload_expiry, options.timeout);
  return gateway;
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
