#include "net/listener.h"

#include <fcntl.h>

#include <algorithm>

#include "base/errors.h"
#include "base/logging.h"

namespace deed {

using boost::system::error_code;

namespace {

constexpr int kBacklog = 65'535;  // The kernel caps it at net.core.somaxconn.
// A burst of connections must not starve other Tasks.
constexpr uint64_t kAcceptsPerYield = 32;
constexpr Duration kAcceptRetryDelay = 10ms;

}  // namespace

Result<std::vector<Tcp::endpoint>> ResolveListenAddress(const HostPort& address) {
  boost::asio::io_context io_context;
  error_code error;
  const auto results = Tcp::resolver(io_context)
                           .resolve(address.host, std::to_string(address.port),
                                    Tcp::resolver::numeric_service, error);
  if (error) {
    return MakeError(StatusCode::kMisconfigured, "cannot resolve the listen address {}: {}",
                     FormatHostPort(address), error.message());
  }
  return std::vector<Tcp::endpoint>(results.begin(), results.end());
}

Listener::Listener(EventLoop& loop, HostPort address)
    : loop_(&loop), acceptor_(loop.GetIoContext()), address_(std::move(address)) {}

Result<Listener> Listener::Bind(EventLoop& loop, const std::string& listen_address) {
  DEED_ASSIGN_OR_RETURN(const HostPort address, ParseHostPort(listen_address));
  DEED_ASSIGN_OR_RETURN(const auto endpoints, ResolveListenAddress(address));
  const Tcp::endpoint endpoint = std::ranges::min(endpoints);  // IPv4 sorts first.
  try {
    Listener listener(loop, address);
    Tcp::acceptor& acceptor = listener.acceptor_;
    acceptor.open(endpoint.protocol());
    fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    acceptor.set_option(Tcp::acceptor::reuse_address(true));
    acceptor.non_blocking(true);
    acceptor.bind(endpoint);
    acceptor.listen(kBacklog);
    listener.address_.port = acceptor.local_endpoint().port();
    listener.is_wildcard_ = endpoint.address().is_unspecified();
    return listener;
  } catch (const boost::system::system_error& error) {
    return MakeError(StatusCode::kMisconfigured, "cannot listen on {}: {}", listen_address,
                     error.code().message());
  }
}

void Listener::SetBacklog(std::optional<int> connection_count) {
  if (std::exchange(backlog_, connection_count) != connection_count) {
    error_code ignored;  // The previous backlog remains.
    std::ignore = acceptor_.listen(connection_count.value_or(kBacklog), ignored);
  }
}

Task<Tcp::socket> Listener::Accept(EventLoop& target_loop) {
  if (++accepted_count_ % kAcceptsPerYield == 0) {
    co_await SleepUntil(TimePoint::min());
  }
  while (true) {
    Tcp::socket socket(target_loop.GetIoContext());
    error_code error;
    std::ignore = acceptor_.accept(socket, error);
    if (!error) {
      co_return socket;
    }
    if (error == boost::asio::error::would_block) {
      const Future<error_code> ready;
      acceptor_.async_wait(Tcp::acceptor::wait_read,
                           [ready](error_code wait_error) { ready.Set(wait_error); });
      co_await ready.Wait();
    } else {
      loop_->Count<"net.accept_failed">();
      if (warnings_.ShouldLog(loop_->GetTime())) {
        GetLogger().warn("cannot accept a connection on {}: {}", FormatHostPort(address_),
                         error.message());
      }
      co_await Sleep(*loop_, kAcceptRetryDelay);
    }
  }
}

}  // namespace deed
