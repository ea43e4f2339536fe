// The choice of a listen address that the user did not set.
#pragma once

#include <string>
#include <vector>

#include "net/url.h"

namespace deed {

// Returns true for an address of RFC 1918, RFC 6598 or RFC 4193, which the Internet does not route.
bool IsPrivateAddress(const std::string& ip_address);

// Returns true for an address in 169.254/16 or fe80::/10, which other hosts may have too.
bool IsLinkLocalAddress(const std::string& ip_address);

// Returns the source addresses of this machine's routes to `destination`, with IPv4 first, or an
// error if there is none. Sends nothing to `destination`, but blocks while it resolves its name.
Result<std::vector<std::string>> FindSourceAddresses(const HostPort& destination);

}  // namespace deed
