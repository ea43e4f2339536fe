#include "net/listener.h"

#include <sys/socket.h>

#include <algorithm>

#include "base/errors.h"
#include "base/logging.h"

namespace deed {
namespace {

constexpr int kBacklog = 65'535;  // The kernel caps it at net.core.somaxconn.
// A burst of connections must not starve other Tasks.
constexpr uint64_t kAcceptsPerYield = 32;
constexpr Duration kAcceptRetryDelay = 10ms;

Result<Socket> OpenListeningSocket(const Endpoint& endpoint) {
  DEED_ASSIGN_OR_RETURN(Socket socket, Socket::Open(endpoint));
  socket.SetOption(SOL_SOCKET, SO_REUSEADDR, 1);
  if (bind(socket.descriptor(), endpoint.data(), endpoint.size()) != 0 ||
      listen(socket.descriptor(), kBacklog) != 0) {
    return MakeSocketError(errno);
  }
  return socket;
}

}  // namespace

Result<std::vector<Endpoint>> ResolveListenAddress(const HostPort& address) {
  Result<std::vector<Endpoint>> endpoints = ResolveAddress(address);
  if (!endpoints.ok()) {
    return MakeError(StatusCode::kMisconfigured, "cannot resolve the listen address {}: {}",
                     FormatHostPort(address), endpoints.status().message());
  }
  return endpoints;
}

Listener::Listener(EventLoop& loop, HostPort address, Socket socket)
    : loop_(&loop),
      socket_(std::move(socket)),
      watch_(std::make_unique<DescriptorWatch>(loop.GetPoller(), socket_.descriptor())),
      address_(std::move(address)) {
  const Endpoint endpoint = socket_.GetLocalEndpoint();
  address_.port = endpoint.port();
  is_wildcard_ = endpoint.address().is_unspecified();
}

Result<Listener> Listener::Bind(EventLoop& loop, const std::string& listen_address) {
  DEED_ASSIGN_OR_RETURN(const HostPort address, ParseHostPort(listen_address));
  DEED_ASSIGN_OR_RETURN(const auto endpoints, ResolveListenAddress(address));
  Result<Socket> socket = OpenListeningSocket(std::ranges::min(endpoints));  // IPv4 sorts first.
  if (!socket.ok()) {
    return MakeError(StatusCode::kMisconfigured, "cannot listen on {}: {}", listen_address,
                     socket.status().message());
  }
  Listener listener(loop, address, *std::move(socket));
  DEED_RETURN_IF_ERROR(listener.watch_->status());
  return listener;
}

void Listener::SetBacklog(std::optional<int> connection_count) {
  if (std::exchange(backlog_, connection_count) != connection_count) {
    listen(socket_.descriptor(), connection_count.value_or(kBacklog));  // Or keeps the old one.
  }
}

Task<Socket> Listener::Accept() {
  if (++accepted_count_ % kAcceptsPerYield == 0) {
    co_await SleepUntil(TimePoint::min());
  }
  while (true) {
    std::expected<Socket, int> connection = socket_.AcceptConnection();
    if (connection) {
      co_return *std::move(connection);
    }
    if (const int error_number = connection.error(); error_number == EAGAIN) {
      co_await watch_->readable().condition.Wait();
    } else if (error_number != ECONNABORTED) {
      loop_->Count<"net.accept_failed">();
      if (warnings_.ShouldLog(loop_->GetTime())) {
        GetLogger().warn("cannot accept a connection on {}: {}", FormatHostPort(address_),
                         MakeSocketError(error_number).message());
      }
      co_await Sleep(*loop_, kAcceptRetryDelay);
    }
  }
}

}  // namespace deed
