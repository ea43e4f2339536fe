// The peer addresses that the user did not set.
#pragma once

#include <string>

#include "deed/options.h"
#include "deed/status.h"

namespace deed {

struct PeerAddresses {
  std::string listen;
  std::string advertise;  // Empty: `listen`, or the host name if that is a wildcard address.
};

// Applies the defaults of NodeOptions::peer_listen and peer_advertise. Blocks while it resolves the
// store's name.
Result<PeerAddresses> SelectPeerAddresses(NodeOptions options);

}  // namespace deed
