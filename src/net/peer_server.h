// Internal to the net layer: the side of the peer transport that serves calls.
#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <utility>

#include "net/listener.h"
#include "net/peer_channel.h"
#include "net/peer_handshake.h"
#include "net/peer_request_dispatcher.h"
#include "runtime/peer_transport.h"
#include "runtime/task_scope.h"

namespace deed {

// Reads each request as soon as it arrives, so that a ping never waits in the kernel behind a
// backlog, and leaves the order and the rate of the handlers to a PeerRequestDispatcher. Create,
// use and destroy the server on the thread of `loop`.
class PeerServer {
 public:
  // `handshake` must outlive the server.
  PeerServer(EventLoop& loop, PeerHandshake& handshake) : loop_(loop), handshake_(handshake) {}

  struct BoundAddress {
    HostPort address;
    bool is_wildcard = false;
  };

  // Call it once.
  Result<BoundAddress> Listen(const std::string& listen_address);

  // Closes the listener and the connections, and cancels the handlers.
  void Close();

  // See PeerTransport::SetHandler.
  void SetHandler(PeerTransport::Handler handler) { dispatcher_.SetHandler(std::move(handler)); }

 private:
  struct Connection;

  Task<> AcceptConnections(Listener listener);
  Task<> ServeConnection(Socket socket);
  Task<Status> ServeRequests(Socket socket);
  Task<Status> ReadRequests(Stream& stream, std::weak_ptr<Connection> connection);

  EventLoop& loop_;
  PeerHandshake& handshake_;
  size_t running_handshake_count_ = 0;
  Condition handshake_ended_;
  // Apart from the connections, because a handler outlives a closed connection.
  PeerRequestDispatcher dispatcher_{loop_};
  TaskScope connections_{loop_};
};

}  // namespace deed
