#include "net/dialer.h"

#include <sys/socket.h>

#include "base/errors.h"

namespace deed {
namespace {

constexpr Duration kLookupLifetime = 5s;
// Covers two retransmissions of the SYN.
constexpr Duration kConnectTimeout = 4s;

// Returns 0 or an errno value.
Task<int> ConnectSocket(EventLoop& loop, const Socket& socket, Endpoint endpoint) {
  if (connect(socket.descriptor(), endpoint.data(), endpoint.size()) != 0 && errno != EINPROGRESS) {
    co_return errno;
  }
  DescriptorWatch watch(loop.GetPoller(), socket.descriptor());
  if (!co_await watch.writable().condition.Wait(loop.GetTime() + kConnectTimeout)) {
    co_return ETIMEDOUT;
  }
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(socket.descriptor(), SOL_SOCKET, SO_ERROR, &error_number, &size);
  // Linux may connect a socket to itself if the port has no listener and is an ephemeral one.
  if (error_number == 0 && socket.GetLocalEndpoint() == endpoint) {
    socket.EnableResetOnClose();
    co_return ECONNREFUSED;
  }
  co_return error_number;
}

}  // namespace

Dialer::Lookup Dialer::GetLookup() {
  if (lookup_ && lookup_->IsReady() && lookup_->Get().ok()) {
    successful_lookup_ = lookup_;
  }
  if (!lookup_ || (lookup_->IsReady() &&
                   (!successful_lookup_ || loop_.GetTime() >= lookup_time_ + kLookupLifetime))) {
    const Lookup lookup = StartLookup();
    return successful_lookup_.value_or(lookup);
  }
  return successful_lookup_.value_or(*lookup_);
}

Dialer::Lookup Dialer::StartLookup() {
  const Lookup lookup = lookup_.emplace();
  lookup_time_ = loop_.GetTime();
  boost::system::error_code parse_error;
  const auto ip_address = boost::asio::ip::make_address(address_.host, parse_error);
  if (!parse_error) {
    lookup.Set(std::vector{Endpoint(ip_address, address_.port)});
    return lookup;
  }
  const auto endpoints = std::make_shared<Result<std::vector<Endpoint>>>(std::vector<Endpoint>());
  loop_.OffloadTo(
      WorkerKind::kDns, [endpoints, address = address_] { *endpoints = ResolveAddress(address); },
      [endpoints, lookup] {
        lookup.Set(endpoints->ok() ? *endpoints : AddContext(endpoints->status(), "DNS lookup"));
      });
  return lookup;
}

Task<Result<std::vector<Endpoint>>> Dialer::ResolveEndpoints() {
  const Lookup lookup = GetLookup();
  co_await lookup.Wait();
  DEED_CO_RETURN_IF_ERROR(lookup.Get().status());
  successful_lookup_ = lookup;
  co_return lookup.Get();
}

Task<Result<std::unique_ptr<Stream>>> Dialer::Connect() {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, co_await ResolveEndpoints());
  const size_t first_index = next_endpoint_index_++;
  for (size_t try_count = 1;; ++try_count) {
    auto stream = co_await ConnectTo(endpoints[(first_index + try_count - 1) % endpoints.size()]);
    if (stream.ok() || try_count == endpoints.size()) {
      co_return stream;
    }
  }
}

Task<Result<std::unique_ptr<Stream>>> Dialer::ConnectTo(Endpoint endpoint) {
  Result<Socket> socket = Socket::Open(endpoint);
  const int error_number = socket.ok() ? co_await ConnectSocket(loop_, *socket, endpoint) : 0;
  ++try_count_;
  refusal_count_ += error_number == ECONNREFUSED ? 1 : 0;
  if (!socket.ok() || error_number != 0) {
    co_return AddContext(socket.ok() ? MakeSocketError(error_number) : socket.status(), "connect");
  }
  co_return std::make_unique<Stream>(loop_, *std::move(socket));
}

}  // namespace deed
