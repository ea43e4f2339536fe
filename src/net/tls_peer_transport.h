#pragma once

#include <memory>
#include <string>

#include "deed/status.h"
#include "runtime/event_loop.h"
#include "runtime/peer_transport.h"

namespace deed {

struct TlsPeerOptions {
  std::string listen_address;     // See NodeOptions::peer_listen.
  std::string advertise_address;  // See NodeOptions::peer_advertise.
  std::string secret;             // The pool's 32-byte pre-shared key.
};

// Returns a transport that multiplexes calls over one TLS 1.3 connection per peer. Both sides
// authenticate with the pre-shared key. Create, use and destroy it on the thread of `loop`.
Result<std::unique_ptr<PeerTransport>> CreateTlsPeerTransport(EventLoop& loop,
                                                              const TlsPeerOptions& options);

}  // namespace deed
