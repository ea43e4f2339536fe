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
  void SendReply(const PeerMessage& reply) {
    if (!writer.Enqueue(reply) &&
        !writer.Enqueue({PeerMessageType::kOverloaded, reply.call_id, {}})) {
      close_reason.Set({StatusCode::kOverloaded, "the peer does not read its replies"});
    }
  }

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
    server_.QueueReply({std::move(connection_), std::move(message_)});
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

PeerServer::PeerServer(EventLoop& owner_loop, std::string secret)
    : owner_loop_(owner_loop),
      handlers_(owner_loop),
      consumer_(owner_loop),
      handshake_(io_loop_, std::move(secret)),
      connections_(io_loop_) {}

void PeerServer::Close() {
  PostReplies();
  io_loop_.RunBlocking([this]() -> Task<> {
    connections_.CancelAll();
    co_return;
  });
  SetHandler(nullptr);
}

Result<PeerServer::BoundAddress> PeerServer::Listen(const std::string& listen_address) {
  return io_loop_.RunBlocking([&]() -> Task<Result<BoundAddress>> {
    DEED_CO_ASSIGN_OR_RETURN(Listener listener, Listener::Bind(io_loop_, listen_address));
    const BoundAddress bound{listener.GetAddress(), listener.IsWildcard()};
    connections_.Spawn(AcceptConnections(std::move(listener)));
    co_return bound;
  });
}

void PeerServer::SetHandler(PeerTransport::Handler handler) {
  handlers_.CancelAll();
  handler_ = std::move(handler);
}

Task<> PeerServer::AcceptConnections(Listener listener) {
  while (co_await connections_.Join(kMaxConnectionCount)) {
    connections_.Spawn(ServeConnection(co_await listener.Accept(io_loop_)));
  }
}

Task<> PeerServer::ServeConnection(Tcp::socket socket) {
  Stream stream(io_loop_, std::move(socket));
  if (!(co_await handshake_.Run(stream, TlsRole::kServer)).ok()) {
    owner_loop_.Post([&loop = owner_loop_] { loop.Count<"net.peer_handshake_failed">(); });
    co_return;
  }
  const auto connection = std::make_shared<Connection>();
  TaskScope scope(io_loop_);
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
    const size_t request_bytes = request.payload.size();
    const TimePoint now = io_loop_.GetTime();
    if (requests_.IsFull(request_bytes, now)) {
      connection->SendReply({PeerMessageType::kOverloaded, request.call_id, {}});
      continue;
    }
    auto start = [this, weak_connection = std::weak_ptr(connection),
                  request = std::move(request)]() mutable {
      StartHandler(std::move(weak_connection), std::move(request));
    };
    if (requests_.Push(request_bytes, now, std::move(start))) {
      owner_loop_.Post([this, lifetime = std::weak_ptr(lifetime_)] {
        if (!lifetime.expired()) {
          consumer_.Spawn(StartQueuedHandlers());
        }
      });
    }
  }
}

Task<> PeerServer::StartQueuedHandlers() {
  for (auto batch = requests_.TakeBatch(); !batch.empty(); batch = requests_.TakeBatch()) {
    for (PeerRequestQueue::Handler& start : batch) {
      start();
    }
    if (batch.size() >= PeerRequestQueue::kBatchRequestCount) {
      co_await Sleep(owner_loop_, Duration::zero());  // Lets these handlers and all I/O run.
    }
  }
}

void PeerServer::StartHandler(std::weak_ptr<Connection> connection, PeerMessage request) {
  auto reply = std::make_unique<PendingReply>(*this, std::move(connection), request);
  const bool is_large = request.payload.size() > kPeerFragmentBytes;
  if (handlers_.size() >= kMaxHandlerCount ||
      (is_large && running_request_bytes_ > kMaxRunningRequestBytes)) {
    owner_loop_.Count<"net.peer_request_rejected">();
    reply->Set(PeerMessageType::kOverloaded);
  } else if (handler_) {
    handlers_.Spawn(RunHandler(std::move(request.payload), std::move(reply)));
  }
}

// A proven segment ends hundreds of handlers, and waking the I/O thread costs a system call.
void PeerServer::QueueReply(QueuedReply reply) {
  if (queued_replies_.empty()) {
    owner_loop_.Post([this, lifetime = std::weak_ptr(lifetime_)] {
      if (!lifetime.expired()) {
        PostReplies();
      }
    });
  }
  queued_replies_.push_back(std::move(reply));
}

void PeerServer::PostReplies() {
  io_loop_.Post([replies = std::exchange(queued_replies_, {})] {
    for (const QueuedReply& reply : replies) {
      if (const std::shared_ptr<Connection> connection = reply.connection.lock()) {
        connection->SendReply(reply.message);
      }
    }
  });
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
