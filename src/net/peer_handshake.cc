#include "net/peer_handshake.h"

#include <netinet/tcp.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The PSK identity. It also names the version of the framing.
constexpr std::array<unsigned char, 11> kIdentity = {'d', 'e', 'e', 'd', '-', 'p',
                                                     'e', 'e', 'r', '-', '1'};
constexpr std::array<unsigned char, 2> kAes128GcmSha256 = {0x13, 0x01};
constexpr Duration kPeerHandshakeTimeout = 5s;
constexpr int kUnacknowledgedTimeoutMs = 5000;
// Most of a fleet's connections are idle, and their number is the square of its nodes. A call has
// its own pings, so keepalives only free the connections of lost machines.
constexpr int kKeepaliveIdleSeconds = 45;
constexpr int kKeepaliveIntervalSeconds = 10;
// Bounds the bytes in the kernel that a small message cannot overtake.
constexpr int kMaxUnsentBytes = 128 << 10;

// The context owns a copy of the secret, because a cancelled handshake may outlive a PeerHandshake.
int GetSecretIndex() {
  // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature.
  constexpr auto kFreeSecret = [](void*, void* secret, CRYPTO_EX_DATA*, int, long, void*) {
    delete static_cast<std::string*>(secret);
  };
  static const int kIndex = SSL_CTX_get_ex_new_index(0, nullptr, nullptr, nullptr, kFreeSecret);
  return kIndex;
}

SSL_SESSION* CreatePskSession(SSL* tls) {
  const auto& secret =
      *static_cast<std::string*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(tls), GetSecretIndex()));
  const auto* key = reinterpret_cast<const unsigned char*>(secret.data());
  SSL_SESSION* session = SSL_SESSION_new();
  DEED_CHECK(session != nullptr && SSL_SESSION_set1_master_key(session, key, secret.size()) == 1);
  DEED_CHECK(SSL_SESSION_set_cipher(session, SSL_CIPHER_find(tls, kAes128GcmSha256.data())) == 1);
  DEED_CHECK(SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int OfferPsk(SSL* tls, const EVP_MD* /*digest*/, const unsigned char** identity,
             size_t* identity_size, SSL_SESSION** session) {
  *identity = kIdentity.data();
  *identity_size = kIdentity.size();
  *session = CreatePskSession(tls);
  return 1;
}

int FindPsk(SSL* tls, const unsigned char* identity, size_t identity_size, SSL_SESSION** session) {
  const bool is_known = std::ranges::equal(std::span(identity, identity_size), kIdentity);
  *session = is_known ? CreatePskSession(tls) : nullptr;
  return 1;
}

// A connection whose packets are dropped fails within seconds of its next use.
void SetSocketOptions(const Socket& socket) {
  socket.SetOption(SOL_SOCKET, SO_KEEPALIVE, 1);
  socket.SetOption(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  socket.SetOption(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  socket.SetOption(IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedTimeoutMs);
  socket.SetOption(IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentBytes);
}

}  // namespace

PeerHandshake::PeerHandshake(EventLoop& loop, const std::string& secret) : loop_(loop) {
  SetSecret(secret);
}

void PeerHandshake::SetSecret(const std::string& secret) {
  const std::string previous = std::exchange(secret_, secret);
  if (secret == previous) {
    return;
  }
  loop_.Count<"net.peer_secret_changes">(previous.empty() ? 0 : 1);
  context_ = CreateTlsContext();
  SSL_CTX* context = context_.get();
  DEED_CHECK(SSL_CTX_set_ex_data(context, GetSecretIndex(), new std::string(secret)) == 1);
  DEED_CHECK(SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1);
  DEED_CHECK(SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1);
  SSL_CTX_clear_options(context, SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_psk_use_session_callback(context, OfferPsk);
  SSL_CTX_set_psk_find_session_callback(context, FindPsk);
  secret_replaced_.NotifyAll();
}

Task<Status> PeerHandshake::RunWhileSecretIsCurrent(Task<Status> connection) {
  co_return (co_await secret_replaced_.RunUntilNotified(std::move(connection)))
      .value_or(Status(StatusCode::kUnavailable, "the pool's secret was replaced"));
}

Task<> PeerHandshake::WaitForFailure(TimePoint deadline) {
  co_await failure_occurred_.WaitUntil([this] { return has_failed_; }, deadline);
  has_failed_ = false;
}

Task<Status> PeerHandshake::Run(Stream& stream, TlsRole role) {
  SetSocketOptions(stream.GetSocket());
  SSL* tls = stream.EnableTls(context_.get());
  if (role == TlsRole::kClient) {
    SSL_set_connect_state(tls);
  } else {
    SSL_set_accept_state(tls);
  }
  const TimePoint deadline = loop_.GetTime() + kPeerHandshakeTimeout;
  const Status status = (co_await RunWithDeadline(loop_, stream.RunHandshake(), deadline))
                            .value_or(Status(StatusCode::kUnavailable, "timeout"));
  // A server may ignore the PSK and present a certificate, which proves nothing here.
  if (status.ok() && SSL_session_reused(tls) == 1) {
    co_return Status();
  }
  loop_.Count<"net.peer_handshake_failed">();
  has_failed_ = true;
  failure_occurred_.NotifyAll();
  co_return MakeError(StatusCode::kUnavailable, "handshake with the pool's secret failed: {}",
                      status.ok() ? "the peer did not use it" : status.message());
}

}  // namespace deed
