#include "library/peer_addresses.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/logging.h"
#include "net/local_address.h"
#include "store/store_config.h"

namespace deed {
namespace {

// Machines that share a store usually share the network that leads to it. A private address
// comes first.
Result<std::vector<std::string>> FindAddressesThatReachStore(const StoreOptions& options) {
  DEED_ASSIGN_OR_RETURN(const StoreConfig config, ResolveStoreConfig(options));
  DEED_ASSIGN_OR_RETURN(const OriginUrl store_url, ParseOriginUrl(config.GetBaseUrl()));
  Result<std::vector<std::string>> addresses = FindSourceAddresses(store_url.address);
  if (!addresses.ok()) {
    return MakeError(StatusCode::kUnavailable,
                     "cannot select the peer address: {}; retry, or set peer-listen to an address "
                     "of this machine",
                     addresses.status().message());
  }
  std::ranges::rotate(*addresses, std::ranges::find_if(*addresses, IsPrivateAddress));
  return addresses;
}

// Other machines often cannot resolve the host name, such as that of a container.
Result<std::string> SelectAdvertisedHost(const NodeOptions& options) {
  const Result<HostPort> listen = ParseHostPort(options.peer_listen);
  if (!options.peer_advertise.empty() || !listen.ok() ||
      (listen->host != "0.0.0.0" && listen->host != "::")) {
    return options.peer_advertise;
  }
  DEED_ASSIGN_OR_RETURN(const auto addresses, FindAddressesThatReachStore(options.store));
  for (const std::string& address : addresses) {
    if (!IsLoopbackHost(address) && !IsLinkLocalAddress(address) &&
        (listen->host == "::" || !address.contains(':'))) {
      return FormatHostPort({.host = address, .port = 0});
    }
  }
  GetLogger().info(
      "peers must resolve this machine's host name, because it reaches the store through {}; "
      "peer-advertise sets another address",
      addresses.front());
  return std::string();
}

Result<std::string> SelectListenHost(const NodeOptions& options) {
  const Result<HostPort> advertised = ParseHostPort(options.peer_advertise, 0);
  if (advertised.ok() && IsLoopbackHost(advertised->host)) {
    return advertised->host;
  }
  DEED_ASSIGN_OR_RETURN(const auto addresses, FindAddressesThatReachStore(options.store));
  if (IsPrivateAddress(addresses.front())) {
    return addresses.front();
  }
  // Peers authenticate with the pool's secret, but a port is still not opened to the Internet
  // unless the user asks for that.
  if (!IsLoopbackHost(addresses.front()) && options.mode == NodeMode::kServer) {
    GetLogger().warn(
        "listening for peers on loopback, because the address {} that reaches the store is not "
        "private; set peer-listen if the pool has nodes on other machines",
        addresses.front());
  }
  return std::string("127.0.0.1");
}

}  // namespace

Result<PeerAddresses> SelectPeerAddresses(NodeOptions options) {
  // Kubernetes states the IPv6 address of a pod without brackets.
  if (std::string host = '[' + options.peer_advertise + ']'; ParseHostPort(host, 0).ok()) {
    options.peer_advertise = std::move(host);
  }
  if (!options.peer_listen.empty()) {
    DEED_ASSIGN_OR_RETURN(const std::string advertise, SelectAdvertisedHost(options));
    return PeerAddresses{options.peer_listen, advertise};
  }
  DEED_ASSIGN_OR_RETURN(const std::string host, SelectListenHost(options));
  return PeerAddresses{FormatHostPort({.host = host, .port = 0}), options.peer_advertise};
}

}  // namespace deed
