// Internal to the net layer: the side of the peer transport that serves calls.
#pragma once

#include <memory>

#include "net/listener.h"
#include "net/peer_channel.h"
#include "net/peer_handshake.h"
#include "runtime/peer_transport.h"
#include "runtime/task_scope.h"

namespace deed {

class PeerServer {
 public:
  PeerServer(EventLoop& loop, PeerHandshake& handshake, Listener listener);

  // See PeerTransport::SetHandler.
  void SetHandler(PeerTransport::Handler handler);

 private:
  struct Connection;
  class PendingReply;

  Task<> AcceptConnections(Listener listener);
  Task<> ServeConnection(Tcp::socket socket);
  Task<Status> ReadRequests(Stream& stream, std::shared_ptr<Connection> connection);
  Task<> RunHandler(Cord request, std::unique_ptr<PendingReply> reply);

  EventLoop& loop_;
  PeerHandshake& handshake_;
  PeerTransport::Handler handler_;
  size_t running_request_bytes_ = 0;
  // Apart from the connections, because a handler outlives a closed connection.
  TaskScope handlers_;
  TaskScope connections_;
};

}  // namespace deed
