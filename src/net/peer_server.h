// Internal to the net layer: the side of the peer transport that serves calls.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "net/listener.h"
#include "net/peer_channel.h"
#include "net/peer_handshake.h"
#include "net/peer_request_queue.h"
#include "runtime/peer_transport.h"
#include "runtime/task_scope.h"

namespace deed {

// Handlers run on the owner's loop. The connections have a thread of their own, because their TLS
// and system calls would take a large share of a busy leader's thread (journal/fleet-scale.md).
// Create, use and destroy the server on the owner's thread.
class PeerServer {
 public:
  PeerServer(EventLoop& owner_loop, std::string secret);
  ~PeerServer() { Close(); }

  struct BoundAddress {
    HostPort address;
    bool is_wildcard = false;
  };

  // Call it once.
  Result<BoundAddress> Listen(const std::string& listen_address);

  // Closes the listener and the connections, and cancels the handlers.
  void Close();

  // See PeerTransport::SetHandler.
  void SetHandler(PeerTransport::Handler handler);

 private:
  struct Connection;
  class PendingReply;
  struct QueuedReply {
    std::weak_ptr<Connection> connection;
    PeerMessage message;
  };

  // On the I/O thread.
  Task<> AcceptConnections(Listener listener);
  Task<> ServeConnection(Tcp::socket socket);
  Task<Status> ReadRequests(Stream& stream, std::shared_ptr<Connection> connection);

  // On the owner's thread.
  Task<> StartQueuedHandlers();
  void StartHandler(std::weak_ptr<Connection> connection, PeerMessage request);
  void QueueReply(QueuedReply reply);
  void PostReplies();
  Task<> RunHandler(Cord request, std::unique_ptr<PendingReply> reply);

  EventLoop& owner_loop_;
  // Expires with the server, for the functions that are still posted to `owner_loop_`.
  const std::shared_ptr<const bool> lifetime_ = std::make_shared<bool>();
  PeerTransport::Handler handler_;
  size_t running_request_bytes_ = 0;
  std::vector<QueuedReply> queued_replies_;
  // Apart from the connections, because a handler outlives a closed connection.
  TaskScope handlers_;
  PeerRequestQueue requests_;
  TaskScope consumer_;

  EventLoop io_loop_;
  PeerHandshake handshake_;
  TaskScope connections_;
};

}  // namespace deed
