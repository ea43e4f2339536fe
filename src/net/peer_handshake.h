// Internal to the net layer: mutual authentication of peers with the pool's pre-shared key.
#pragma once

#include <string>

#include "net/stream.h"
#include "runtime/condition.h"

namespace deed {

inline constexpr size_t kPeerSecretBytes = 32;

enum class TlsRole : uint8_t { kClient, kServer };

// TLS 1.3 with an external PSK, AES-128-GCM and a key exchange that OpenSSL offers on both sides:
// usually X25519, and P-256 in FIPS mode.
class PeerHandshake {
 public:
  // `secret` has kPeerSecretBytes bytes.
  PeerHandshake(EventLoop& loop, const std::string& secret);
  PeerHandshake(const PeerHandshake&) = delete;
  PeerHandshake& operator=(const PeerHandshake&) = delete;
  ~PeerHandshake() = default;

  // Sets the socket options of a peer connection and authenticates it, within a timeout.
  Task<Status> Run(Stream& stream, TlsRole role);

  // Does nothing for the current secret.
  void SetSecret(const std::string& secret);
  // Returns the result of `connection`, which includes its handshake. Cancels it when the secret is
  // replaced, so that no connection outlives the secret that authenticated it.
  Task<Status> RunWhileSecretIsCurrent(Task<Status> connection);
  // Waits until a handshake has failed since the previous call, or `deadline` passes.
  Task<> WaitForFailure(TimePoint deadline);

 private:
  EventLoop& loop_;
  std::string secret_;
  TlsContext context_;
  Condition secret_replaced_;
  bool has_failed_ = false;
  Condition failure_occurred_;
};

}  // namespace deed
