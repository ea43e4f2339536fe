#include "net/local_address.h"

#include <algorithm>
#include <array>
#include <boost/asio/ip/network_v4.hpp>
#include <boost/asio/ip/udp.hpp>
#include <tuple>

#include "base/errors.h"
#include "net/socket.h"

namespace deed {
namespace {

namespace ip = boost::asio::ip;
using boost::system::error_code;

constexpr std::array kPrivateIpv4Networks = {"10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16",
                                             "100.64.0.0/10"};

}  // namespace

bool IsPrivateAddress(const std::string& ip_address) {
  error_code error;
  const ip::address address = ip::make_address(ip_address, error);
  if (error) {
    return false;
  }
  if (address.is_v6()) {
    return (address.to_v6().to_bytes()[0] & 0xfe) == 0xfc;  // fc00::/7
  }
  return std::ranges::any_of(kPrivateIpv4Networks, [&](const char* network) {
    return ip::network_v4(address.to_v4(), 32).is_subnet_of(ip::make_network_v4(network));
  });
}

bool IsLinkLocalAddress(const std::string& ip_address) {
  error_code error;
  const ip::address address = ip::make_address(ip_address, error);
  return !error && (address.is_v6() ? address.to_v6().is_link_local()
                                    : ip::network_v4(address.to_v4(), 32)
                                          .is_subnet_of(ip::make_network_v4("169.254.0.0/16")));
}

Result<std::vector<std::string>> FindSourceAddresses(const HostPort& destination) {
  DEED_ASSIGN_OR_RETURN(std::vector<Endpoint> endpoints, ResolveAddress(destination));
  std::vector<std::string> sources;
  std::ranges::sort(endpoints);  // IPv4 sorts first.
  boost::asio::io_context io_context;
  for (const Endpoint& endpoint : endpoints) {
    // Connecting a UDP socket only selects a route.
    ip::udp::socket socket(io_context);
    error_code error;
    std::ignore = socket.connect({endpoint.address(), endpoint.port()}, error);
    const std::string source = error ? "" : socket.local_endpoint(error).address().to_string();
    if (!error) {
      sources.push_back(source);
    }
  }
  if (sources.empty()) {
    return MakeError(StatusCode::kUnavailable, "no route leads to {}", FormatHostPort(destination));
  }
  return sources;
}

}  // namespace deed
