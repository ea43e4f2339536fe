#include "net/tls_peer_transport.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <boost/asio/ip/host_name.hpp>
#include <map>

#include "base/errors.h"
#include "net/dialer.h"
#include "net/listener.h"
#include "net/peer_connection.h"
#include "runtime/file_limit.h"

namespace deed {
namespace {

constexpr Duration kSecretCheckInterval = 60s;  // The mean.
// Anyone who reaches the port can make a handshake fail.
constexpr Duration kMinSecretCheckInterval = 1s;
constexpr size_t kMaxAcceptedConnectionCount = 16'384;
// Connections that are not authenticated yet may use this share of the process's descriptors.
constexpr size_t kHandshakeShareDivisor = 8;

using ConnectionPointer = std::shared_ptr<PeerConnection>;

Result<HostPort> GetAdvertiseAddress(const std::string& option, const Listener& listener) {
  const HostPort& bound = listener.GetAddress();
  if (option.empty()) {
    return listener.IsWildcard() ? HostPort{boost::asio::ip::host_name(), bound.port} : bound;
  }
  DEED_ASSIGN_OR_RETURN(const HostPort advertised, ParseHostPort(option, 0));
  return HostPort{advertised.host, advertised.port != 0 ? advertised.port : bound.port};
}

// An announcement is this prefix, for the endpoint from which the connection was opened, and the
// advertised address of the node that opened it.
std::string FormatAnnouncementPrefix(const Endpoint& source) {
  return FormatHostPort({source.address().to_string(), source.port()}) + " ";
}

// A handshake costs as much CPU time as about ten calls, and a fleet needs one for each pair of
// nodes. So a connection also carries the calls of the node that accepted it. See
// journal/peer-connections.md.
class TlsPeerTransport final : public PeerTransport {
 public:
  TlsPeerTransport(EventLoop& loop, const std::string& secret)
      : loop_(loop), handshake_(loop, secret) {}

  ~TlsPeerTransport() override {
    accepted_tasks_.CancelAll();
    dispatcher_.SetHandler(nullptr);  // Handlers may have calls in flight.
    for (const auto& [address, connection] : connections_) {
      connection->FailCalls({StatusCode::kUnavailable, "the transport was destroyed"});
    }
  }

  Status Listen(const TlsPeerOptions& options) {
    DEED_ASSIGN_OR_RETURN(Listener listener, Listener::Bind(loop_, options.listen_address));
    DEED_ASSIGN_OR_RETURN(const HostPort address,
                          GetAdvertiseAddress(options.advertise_address, listener));
    address_ = FormatHostPort(address);
    advertises_own_port_ = address.port == listener.GetAddress().port;
    accepted_tasks_.Spawn(AcceptConnections(std::move(listener)));
    if (options.read_secret) {
      tasks_.Spawn(TrackSecret(options.read_secret));
    }
    return {};
  }

  const std::string& GetAddress() const override { return address_; }

  void SetHandler(Handler handler) override { dispatcher_.SetHandler(std::move(handler)); }

  Task<Result<Cord>> Call(std::string address, Cord request, TimePoint deadline) override {
    if (request.size() > kMaxPeerMessageBytes) {
      co_return MakeError(StatusCode::kTooLarge, "peer {}: request exceeds {} bytes", address,
                          kMaxPeerMessageBytes);
    }
    Result<Cord> reply =
        co_await PeerConnection::Call(GetConnection(address), std::move(request), deadline);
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

  ConnectionPointer GetConnection(const std::string& address) {
    ConnectionPointer& connection = connections_[address];
    if (connection == nullptr) {
      connection = std::make_shared<PeerConnection>(TlsRole::kClient);
      tasks_.Spawn(RunOpenedConnection(address, connection));
    }
    return connection;
  }

  Task<> RunOpenedConnection(std::string address, ConnectionPointer connection) {
    const Status error =
        co_await handshake_.RunWhileSecretIsCurrent(ConnectAndRun(address, *connection));
    connections_.erase(address);
    connection->FailCalls(error);
  }

  // Returns the error that ends the connection.
  Task<Status> ConnectAndRun(const std::string& address, PeerConnection& connection) {
    DEED_CO_ASSIGN_OR_RETURN(HostPort host_port, ParseHostPort(address));
    const TimePoint start_time = loop_.GetTime();
    Dialer dialer(loop_, std::move(host_port));
    Result<std::unique_ptr<Stream>> dialed = co_await dialer.Connect();
    if (dialer.WasAlwaysRefused()) {
      co_return Status(StatusCode::kNotFound, dialed.status().message());
    }
    DEED_CO_ASSIGN_OR_RETURN(const auto stream, std::move(dialed));
    DEED_CO_RETURN_IF_ERROR(co_await handshake_.Run(*stream, TlsRole::kClient));
    loop_.Count<"net.peer_connection_opened">();
    loop_.RecordStage<"peer.connect">(loop_.GetTime() - start_time);
    if (advertises_own_port_) {
      connection.SendAnnouncement(FormatAnnouncementPrefix(stream->GetSocket().GetLocalEndpoint()) +
                                  address_);
    }
    co_return co_await RunConnection(connection, *stream, nullptr);
  }

  // Returns the error that ends the connection.
  Task<Status> RunConnection(PeerConnection& connection, Stream& stream,
                             PeerConnection::AnnouncementHandler on_announcement) {
    Status error = co_await connection.Run(loop_, stream, dispatcher_, std::move(on_announcement));
    const auto entry = std::ranges::find(connections_, &connection,
                                         [](const auto& other) { return other.second.get(); });
    if (entry != connections_.end() && stream.GetSocket().GetPeerState() == PeerState::kClosed) {
      ReportClose(entry->first);
    }
    co_return error;
  }

  Task<> AcceptConnections(Listener listener) {
    while (co_await accepted_tasks_.Join(kMaxAcceptedConnectionCount)) {
      co_await handshake_ended_.WaitUntil([this] {
        return running_handshake_count_ <= GetOpenFileLimit() / kHandshakeShareDivisor;
      });
      accepted_tasks_.Spawn(RunAcceptedConnection(co_await listener.Accept()));
      ++running_handshake_count_;
    }
  }

  Task<> RunAcceptedConnection(Socket socket) {
    const auto connection = std::make_shared<PeerConnection>(TlsRole::kServer);
    const Status error = co_await handshake_.RunWhileSecretIsCurrent(
        AuthenticateAndRun(std::move(socket), connection));
    std::erase_if(connections_, [&](const auto& entry) { return entry.second == connection; });
    connection->FailCalls(error);
  }

  // Returns the error that ends the connection.
  Task<Status> AuthenticateAndRun(Socket socket, ConnectionPointer connection) {
    absl::Cleanup end_handshake = [this] {
      --running_handshake_count_;
      handshake_ended_.NotifyAll();
    };
    Stream stream(loop_, std::move(socket));
    DEED_CO_RETURN_IF_ERROR(co_await handshake_.Run(stream, TlsRole::kServer));
    std::move(end_handshake).Invoke();
    TaskScope scope(loop_);
    co_return co_await RunConnection(*connection, stream, [&](const std::string& text) {
      scope.Spawn(AdoptConnection(connection, stream.GetSocket().GetRemoteEndpoint(), text));
    });
  }

  // Uses an accepted connection for calls only if dialing the announced address would reach the
  // same process: no proxy or NAT has changed the source, and the address resolves to the source.
  // A node on a copy of the pool has the secret too, and may advertise the address of another.
  Task<> AdoptConnection(ConnectionPointer connection, Endpoint source, std::string announcement) {
    const std::string prefix = FormatAnnouncementPrefix(source);
    if (!announcement.starts_with(prefix)) {
      co_return;
    }
    const std::string address = announcement.substr(prefix.size());
    Result<HostPort> host_port = ParseHostPort(address);
    if (!host_port.ok() || connections_.contains(address)) {
      co_return;
    }
    Dialer dialer(loop_, *std::move(host_port));
    const Result<std::vector<Endpoint>> endpoints = co_await dialer.ResolveEndpoints();
    const auto is_source = [&](const Endpoint& entry) {
      return entry.address() == source.address();
    };
    if (endpoints.ok() && std::ranges::any_of(*endpoints, is_source) &&
        connections_.try_emplace(address, std::move(connection)).second) {
      loop_.Count<"net.peer_connection_adopted">();
    }
  }

  EventLoop& loop_;
  std::string address_;
  bool advertises_own_port_ = false;  // Otherwise a proxy or a port mapping is in between.
  PeerHandshake handshake_;
  size_t running_handshake_count_ = 0;  // Of accepted connections.
  Condition handshake_ended_;
  std::map<std::string, ConnectionPointer> connections_;  // By the address that they reach.
  // Apart from the connections, because a handler outlives a closed connection.
  PeerRequestDispatcher dispatcher_{loop_};
  TaskScope accepted_tasks_{loop_};
  TaskScope tasks_{loop_};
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
