// The choice of a listen address that the user did not set.
#pragma once

#include <string>

#include "net/url.h"

namespace deed {

// Returns true for an address of RFC 1918, RFC 6598 or RFC 4193, which the Internet does not route.
bool IsPrivateAddress(const std::string& ip_address);

// Returns the source address of this machine's route to `destination` if that address is private,
// and otherwise 127.0.0.1. Sends nothing to `destination`, but blocks while it resolves its name.
std::string FindPrivateSourceAddress(const HostPort& destination);

}  // namespace deed
