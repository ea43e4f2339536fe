#include "net/dialer.h"

#include "base/errors.h"

namespace deed {

using boost::system::error_code;

namespace {

constexpr Duration kLookupLifetime = 5s;
// Covers two retransmissions of the SYN.
constexpr Duration kConnectTimeout = 4s;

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
  error_code parse_error;
  const auto ip_address = boost::asio::ip::make_address(address_.host, parse_error);
  if (!parse_error) {
    lookup.Set(std::vector{Tcp::endpoint(ip_address, address_.port)});
    return lookup;
  }
  const auto resolver = std::make_shared<Tcp::resolver>(loop_.GetIoContext());
  const auto set_lookup = [resolver, lookup](error_code error,
                                             const Tcp::resolver::results_type& results) {
    if (error) {
      lookup.Set(MakeError(StatusCode::kUnavailable, "DNS lookup: {}", error.message()));
    } else {
      lookup.Set(std::vector<Tcp::endpoint>(results.begin(), results.end()));
    }
  };
  try {
    resolver->async_resolve(address_.host, std::to_string(address_.port),
                            Tcp::resolver::numeric_service, set_lookup);
  } catch (const boost::system::system_error& error) {
    lookup.Set(MakeError(StatusCode::kUnavailable, "cannot start the thread for DNS lookups: {}",
                         error.code().message()));
  }
  return lookup;
}

Task<Result<std::unique_ptr<Stream>>> Dialer::Connect() {
  const Lookup lookup = GetLookup();
  co_await lookup.Wait();
  DEED_CO_RETURN_IF_ERROR(lookup.Get().status());
  successful_lookup_ = lookup;
  const std::vector<Tcp::endpoint>& endpoints = *lookup.Get();
  const size_t first_index = next_endpoint_index_++;
  for (size_t try_count = 1;; ++try_count) {
    auto stream = co_await ConnectTo(endpoints[(first_index + try_count - 1) % endpoints.size()]);
    if (stream.ok() || try_count == endpoints.size()) {
      co_return stream;
    }
  }
}

Task<Result<std::unique_ptr<Stream>>> Dialer::ConnectTo(Tcp::endpoint endpoint) {
  Tcp::socket socket(loop_.GetIoContext());
  const Future<error_code> result;
  socket.async_connect(endpoint, [result](error_code error) { result.Set(error); });
  if (!co_await result.Wait(loop_.GetTime() + kConnectTimeout)) {
    result.Set(boost::asio::error::timed_out);
  }
  // Linux may connect a socket to itself if the port has no listener and is an ephemeral one.
  error_code ignored;
  if (!result.Get() && socket.local_endpoint(ignored) == endpoint) {
    ResetConnection(socket);
    result.Get() = boost::asio::error::connection_refused;
  }
  ++try_count_;
  refusal_count_ += result.Get() == boost::asio::error::connection_refused ? 1 : 0;
  if (result.Get()) {
    co_return MakeError(StatusCode::kUnavailable, "connect: {}", result.Get().message());
  }
  co_return std::make_unique<Stream>(loop_, std::move(socket));
}

}  // namespace deed
