#include "net/peer_server.h"

#include <absl/cleanup/cleanup.h>

#include <tuple>

#include "base/errors.h"
#include "runtime/combinators.h"
#include "runtime/file_limit.h"

namespace deed {
namespace {

constexpr size_t kMaxConnectionCount = 16'384;
// Connections that are not authenticated yet may use this share of the process's descriptors.
constexpr size_t kHandshakeShareDivisor = 8;

PeerMessage EncodeReply(CallId call_id, Result<Cord> reply) {
  switch (reply.code()) {
    case StatusCode::kOk:
      return {PeerMessageType::kReply, call_id, *std::move(reply)};
    case StatusCode::kOverloaded:
      return {PeerMessageType::kOverloaded, call_id, {}};
    case StatusCode::kTooLarge:
      return {PeerMessageType::kReplyTooLarge, call_id, {}};
    default:
      return {PeerMessageType::kNoHandler, call_id, {}};
  }
}

}  // namespace

struct PeerServer::Connection {
  void SendReply(CallId call_id, Result<Cord> reply) {
    if (!writer.Enqueue(EncodeReply(call_id, std::move(reply))) &&
        !writer.Enqueue({PeerMessageType::kOverloaded, call_id, {}})) {
      close_reason.Set({StatusCode::kOverloaded, "the peer does not read its replies"});
    }
  }

  PeerWriter writer;
  Future<Status> close_reason;
};

void PeerServer::Close() {
  connections_.CancelAll();
  SetHandler(nullptr);
}

Result<PeerServer::BoundAddress> PeerServer::Listen(const std::string& listen_address) {
  DEED_ASSIGN_OR_RETURN(Listener listener, Listener::Bind(loop_, listen_address));
  BoundAddress bound{listener.GetAddress(), listener.IsWildcard()};
  connections_.Spawn(AcceptConnections(std::move(listener)));
  return bound;
}

Task<> PeerServer::AcceptConnections(Listener listener) {
  while (co_await connections_.Join(kMaxConnectionCount)) {
    co_await handshake_ended_.WaitUntil(
        [this] { return running_handshake_count_ <= GetOpenFileLimit() / kHandshakeShareDivisor; });
    connections_.Spawn(ServeConnection(co_await listener.Accept()));
    ++running_handshake_count_;
  }
}

Task<> PeerServer::ServeConnection(Socket socket) {
  std::ignore = co_await handshake_.RunWhileSecretIsCurrent(ServeRequests(std::move(socket)));
}

Task<Status> PeerServer::ServeRequests(Socket socket) {
  absl::Cleanup end_handshake = [this] {
    --running_handshake_count_;
    handshake_ended_.NotifyAll();
  };
  Stream stream(loop_, std::move(socket));
  DEED_CO_RETURN_IF_ERROR(co_await handshake_.Run(stream, TlsRole::kServer));
  std::move(end_handshake).Invoke();
  const auto connection = std::make_shared<Connection>();
  TaskScope scope(loop_);
  scope.Spawn(SetFuture(connection->writer.Run(stream), connection->close_reason));
  scope.Spawn(SetFuture(ReadRequests(stream, connection), connection->close_reason));
  co_await connection->close_reason.Wait();
  co_return Status();
}

Task<Status> PeerServer::ReadRequests(Stream& stream, std::weak_ptr<Connection> connection) {
  PeerReader reader(stream);
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(PeerMessage request, co_await reader.ReadMessage());
    if (request.type != PeerMessageType::kRequest) {
      co_return MakeError(StatusCode::kUnavailable, "peer message is not a request");
    }
    auto send_reply = [connection, call_id = request.call_id](Result<Cord> reply) {
      if (const std::shared_ptr<Connection> open_connection = connection.lock()) {
        open_connection->SendReply(call_id, std::move(reply));
      }
    };
    dispatcher_.SubmitRequest(std::move(request.payload), std::move(send_reply));
  }
}

}  // namespace deed
