#include "net/peer_server.h"

#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxConnectionCount = 16'384;
constexpr size_t kMaxHandlerCount = 65'536;
// Requests of one fragment are exempt, so that a busy node still answers pings.
constexpr size_t kMaxRunningRequestBytes = 4 * kMaxPeerMessageBytes;

}  // namespace

struct PeerServer::Connection {
  PeerWriter writer;
  Future<Status> close_reason;
};

// Answers one request when it is destroyed, so that a cancelled handler also answers its caller.
class PeerServer::PendingReply {
 public:
  PendingReply(PeerServer& server, std::weak_ptr<Connection> connection, const PeerMessage& request)
      : server_(server),
        connection_(std::move(connection)),
        request_bytes_(request.payload.size()),
        message_{.type = PeerMessageType::kNoHandler, .call_id = request.call_id} {
    server_.running_request_bytes_ += request_bytes_;
  }
  PendingReply(const PendingReply&) = delete;
  PendingReply& operator=(const PendingReply&) = delete;

  ~PendingReply() {
    server_.running_request_bytes_ -= request_bytes_;
    const std::shared_ptr<Connection> connection = connection_.lock();
    if (connection != nullptr && !connection->writer.Enqueue(message_) &&
        !connection->writer.Enqueue({PeerMessageType::kOverloaded, message_.call_id, {}})) {
      connection->close_reason.Set({StatusCode::kOverloaded, "the peer does not read its replies"});
    }
  }

  void Set(PeerMessageType type, Cord payload = {}) {
    message_.type = type;
    message_.payload = std::move(payload);
  }

 private:
  PeerServer& server_;
  std::weak_ptr<Connection> connection_;
  size_t request_bytes_;
  PeerMessage message_;
};

PeerServer::PeerServer(EventLoop& loop, PeerHandshake& handshake, Listener listener)
    : loop_(loop), handshake_(handshake), handlers_(loop), connections_(loop) {
  connections_.Spawn(AcceptConnections(std::move(listener)));
}

void PeerServer::SetHandler(PeerTransport::Handler handler) {
  handlers_.CancelAll();
  handler_ = std::move(handler);
}

Task<> PeerServer::AcceptConnections(Listener listener) {
  while (co_await connections_.Join(kMaxConnectionCount)) {
    connections_.Spawn(ServeConnection(co_await listener.Accept(loop_)));
  }
}

Task<> PeerServer::ServeConnection(Tcp::socket socket) {
  Stream stream(loop_, std::move(socket));
  if (!(co_await handshake_.Run(stream, TlsRole::kServer)).ok()) {
    co_return;
  }
  const auto connection = std::make_shared<Connection>();
  TaskScope scope(loop_);
  scope.Spawn(SetFuture(connection->writer.Run(stream), connection->close_reason));
  scope.Spawn(SetFuture(ReadRequests(stream, connection), connection->close_reason));
  co_await connection->close_reason.Wait();
}

Task<Status> PeerServer::ReadRequests(Stream& stream, std::shared_ptr<Connection> connection) {
  PeerReader reader(stream);
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(PeerMessage request, co_await reader.ReadMessage());
    if (request.type != PeerMessageType::kRequest) {
      co_return MakeError(StatusCode::kUnavailable, "peer message is not a request");
    }
    auto reply = std::make_unique<PendingReply>(*this, connection, request);
    const bool is_large = request.payload.size() > kPeerFragmentBytes;
    if (handlers_.size() >= kMaxHandlerCount ||
        (is_large && running_request_bytes_ > kMaxRunningRequestBytes)) {
      loop_.Count<"net.peer_request_rejected">();
      reply->Set(PeerMessageType::kOverloaded);
    } else if (handler_) {
      handlers_.Spawn(RunHandler(std::move(request.payload), std::move(reply)));
    }
  }
}

Task<> PeerServer::RunHandler(Cord request, std::unique_ptr<PendingReply> reply) {
  Cord payload = co_await handler_(std::move(request));
  if (payload.size() <= kMaxPeerMessageBytes) {
    reply->Set(PeerMessageType::kReply, std::move(payload));
  } else {
    reply->Set(PeerMessageType::kReplyTooLarge);
  }
}

}  // namespace deed
