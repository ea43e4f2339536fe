#pragma once

#include <functional>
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
  // Returns the current key. If it is set, the transport calls it after a failed handshake and
  // about once a minute, and closes all connections if the key has changed.
  std::function<Task<Result<std::string>>()> read_secret = nullptr;
};

// Returns a transport that multiplexes the calls to and from a peer over one TLS 1.3 connection.
// Both sides authenticate with the pre-shared key. Create, use and destroy it on the thread of
// `loop`.
Result<std::unique_ptr<PeerTransport>> CreateTlsPeerTransport(EventLoop& loop,
                                                              const TlsPeerOptions& options);

}  // namespace deed
