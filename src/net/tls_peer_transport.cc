#include "net/tls_peer_transport.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/ip/host_name.hpp>
#include <map>

#include "base/errors.h"
#include "net/dialer.h"
#include "net/peer_server.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kSecretCheckInterval = 60s;  // The mean.
// Anyone who reaches the port can make a handshake fail.
constexpr Duration kMinSecretCheckInterval = 1s;

// The calls of one outgoing connection. They share it, because they may outlive the transport.
struct OutgoingCalls {
  void FailAll(const Status& error) const {
    for (const auto& [call_id, reply] : replies) {
      reply.Set(error);
    }
  }

  PeerWriter writer;
  std::map<CallId, Future<Result<Cord>>> replies;
};

Result<Cord> ConvertReply(PeerMessage message) {
  switch (message.type) {
    case PeerMessageType::kReply:
      return std::move(message.payload);
    case PeerMessageType::kOverloaded:
      return MakeError(StatusCode::kOverloaded, "too many requests or replies are pending");
    case PeerMessageType::kReplyTooLarge:
      return MakeError(StatusCode::kTooLarge, "reply exceeds {} bytes", kMaxPeerMessageBytes);
    default:
      return MakeError(StatusCode::kUnavailable, "the node does not serve requests");
  }
}

Task<Status> ReadReplies(Stream& stream, OutgoingCalls& calls) {
  PeerReader reader(stream);
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(PeerMessage message, co_await reader.ReadMessage());
    if (const auto call = calls.replies.find(message.call_id); call != calls.replies.end()) {
      call->second.Set(ConvertReply(std::move(message)));
    }
  }
}

Result<std::string> GetAdvertiseAddress(const std::string& option,
                                        const PeerServer::BoundAddress& bound) {
  HostPort address = bound.address;
  if (!option.empty()) {
    DEED_ASSIGN_OR_RETURN(const HostPort advertised, ParseHostPort(option, 0));
    address = {advertised.host, advertised.port != 0 ? advertised.port : address.port};
  } else if (bound.is_wildcard) {
    address.host = boost::asio::ip::host_name();
  }
  return FormatHostPort(address);
}

class TlsPeerTransport final : public PeerTransport {
 public:
  TlsPeerTransport(EventLoop& loop, const std::string& secret)
      : loop_(loop), handshake_(loop, secret), server_(loop, handshake_), connections_(loop) {}

  ~TlsPeerTransport() override {
    server_.Close();  // Handlers may have calls in flight.
    for (const auto& [address, calls] : calls_by_address_) {
      calls->FailAll({StatusCode::kUnavailable, "the transport was destroyed"});
    }
  }

  Status Listen(const TlsPeerOptions& options) {
    DEED_ASSIGN_OR_RETURN(const PeerServer::BoundAddress bound,
                          server_.Listen(options.listen_address));
    DEED_ASSIGN_OR_RETURN(address_, GetAdvertiseAddress(options.advertise_address, bound));
    if (options.read_secret) {
      connections_.Spawn(TrackSecret(options.read_secret));
    }
    return {};
  }

  const std::string& GetAddress() const override { return address_; }

  void SetHandler(Handler handler) override { server_.SetHandler(std::move(handler)); }

  Task<Result<Cord>> Call(std::string address, Cord request, TimePoint deadline) override {
    Result<Cord> reply = co_await SendRequest(address, std::move(request), deadline);
    if (!reply.ok()) {
      co_return AddContext(reply.status(), "peer " + address);
    }
    co_return reply;
  }

 private:
  // A node that has a new secret closes its connections. Its peers then fail a handshake and read
  // the secret too, so a rotation spreads within a few store round trips.
  Task<> TrackSecret(std::function<Task<Result<std::string>>()> read_secret) {
    while (true) {
      co_await handshake_.WaitForFailure(loop_.GetTime() + loop_.AddJitter(kSecretCheckInterval));
      if (const Result<std::string> secret = co_await read_secret(); secret.ok()) {
        handshake_.SetSecret(*secret);
      }
      co_await Sleep(loop_, kMinSecretCheckInterval);
    }
  }

  Task<Result<Cord>> SendRequest(const std::string& address, Cord request, TimePoint deadline) {
    if (request.size() > kMaxPeerMessageBytes) {
      co_return MakeError(StatusCode::kTooLarge, "request exceeds {} bytes", kMaxPeerMessageBytes);
    }
    const std::shared_ptr<OutgoingCalls> calls = GetCalls(address);
    const CallId call_id{next_call_id_++};
    if (!calls->writer.Enqueue({PeerMessageType::kRequest, call_id, std::move(request)})) {
      co_return MakeError(StatusCode::kOverloaded, "the send queue is full");
    }
    const Future<Result<Cord>> reply = calls->replies[call_id];
    const absl::Cleanup unregister_call = [&] {
      calls->replies.erase(call_id);
      if (!reply.IsReady()) {
        calls->writer.Cancel(call_id);
      }
    };
    if (!co_await reply.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout before the reply");
    }
    co_return std::move(reply.Get());
  }

  std::shared_ptr<OutgoingCalls> GetCalls(const std::string& address) {
    std::shared_ptr<OutgoingCalls>& calls = calls_by_address_[address];
    if (calls == nullptr) {
      calls = std::make_shared<OutgoingCalls>();
      connections_.Spawn(RunConnection(address, calls));
    }
    return calls;
  }

  Task<> RunConnection(std::string address, std::shared_ptr<OutgoingCalls> calls) {
    const Status error =
        co_await handshake_.RunWhileSecretIsCurrent(ExchangeMessages(address, *calls));
    calls_by_address_.erase(address);
    calls->FailAll(error);
  }

  // Returns the error that ends the connection.
  Task<Status> ExchangeMessages(const std::string& address, OutgoingCalls& calls) {
    DEED_CO_ASSIGN_OR_RETURN(HostPort host_port, ParseHostPort(address));
    const TimePoint start_time = loop_.GetTime();
    Dialer dialer(loop_, std::move(host_port));
    Result<std::unique_ptr<Stream>> connection = co_await dialer.Connect();
    if (dialer.WasAlwaysRefused()) {
      co_return Status(StatusCode::kNotFound, connection.status().message());
    }
    DEED_CO_ASSIGN_OR_RETURN(const auto stream, std::move(connection));
    DEED_CO_RETURN_IF_ERROR(co_await handshake_.Run(*stream, TlsRole::kClient));
    loop_.Count<"net.peer_connection_opened">();
    loop_.RecordStage<"peer.connect">(loop_.GetTime() - start_time);
    co_return co_await Race(loop_, calls.writer.Run(*stream), ReadReplies(*stream, calls));
  }

  EventLoop& loop_;
  std::string address_;
  PeerHandshake handshake_;
  PeerServer server_;
  uint64_t next_call_id_ = 0;
  std::map<std::string, std::shared_ptr<OutgoingCalls>> calls_by_address_;
  TaskScope connections_;
};

}  // namespace

Result<std::unique_ptr<PeerTransport>> CreateTlsPeerTransport(EventLoop& loop,
                                                              const TlsPeerOptions& options) {
  if (options.secret.size() != kPeerSecretBytes) {
    return MakeError(StatusCode::kInvalidArgument, "peer secret has {} bytes, expected {}",
                     options.secret.size(), kPeerSecretBytes);
  }
  auto transport = std::make_unique<TlsPeerTransport>(loop, options.secret);
  DEED_RETURN_IF_ERROR(transport->Listen(options));
  return std::unique_ptr<PeerTransport>(std::move(transport));
}

}  // namespace deed
