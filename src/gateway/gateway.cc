#include "gateway/gateway.h"

#include <functional>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "gateway/pool_backend.h"
#include "s3_server/xml_response.h"

namespace deed {

Result<std::unique_ptr<Gateway>> Gateway::Start(const ServerHost& host,
                                                const GatewayOptions& options) {
  DEED_CHECK(options.access != nullptr);
  std::unique_ptr<Gateway> gateway(new Gateway(host.loop));
  gateway->protocol_options_ = options.protocol;
  const auto start_on_loop = [&] {
    gateway->backend_ = std::make_unique<PoolBackend>(host.service, host.monitor, options);
    gateway->upload_expirer_.emplace(host.service, options.upload_expiry, options.timeout);
    return HttpServer::StartOnLoop(host.loop, host.clients, options.http,
                                   std::bind_front(&Gateway::HandleExchange, gateway.get()));
  };
  DEED_ASSIGN_OR_RETURN(gateway->http_server_, host.loop.Invoke(start_on_loop));
  return gateway;
}

Gateway::Gateway(EventLoop& loop) : loop_(loop) {}

Gateway::~Gateway() {
  loop_.Invoke([this] {
    http_server_.reset();
    upload_expirer_.reset();
  });
}

void Gateway::SetCredentials(PolicyPointer access,
                             const std::optional<ServerCertificate>& certificate) {
  loop_.Invoke([&] {
    backend_->SetAccess(std::move(access));
    if (certificate) {
      http_server_->SetCertificate(*certificate);
    }
  });
}

Task<> Gateway::HandleExchange(HttpExchange& exchange) {
  const auto tracked_request = requests_.TrackRequest();
  if (!requests_.IsDraining()) {
    const TimePoint start_time = exchange.trace().start_time;
    co_await ServeS3Request(*backend_, protocol_options_, exchange);
    backend_->RecordExchange(exchange);
    if (const std::string& method = exchange.GetRequest().method;
        method == "GET" || method == "HEAD") {
      loop_.RecordStage<"gateway.read">(loop_.GetTime() - start_time);
    } else {
      loop_.RecordStage<"gateway.write">(loop_.GetTime() - start_time);
    }
    co_return;
  }
  // A failure to send means that the client has disconnected.
  std::ignore = co_await exchange.Respond(MakeErrorResponse(
      DescribeS3Error(MakeError(StatusCode::kUnavailable, "the node is shutting down"))));
}

}  // namespace deed
