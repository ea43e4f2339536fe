// Internal to the net layer: the transfers of a connection that do not wait.
#pragma once

#include <openssl/bio.h>

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"
#include "deed/status.h"
#include "net/socket.h"

namespace deed {

using TlsContext = std::shared_ptr<SSL_CTX>;

// Returns a context that requires TLS 1.2 or later and frees the buffers of idle connections.
TlsContext CreateTlsContext();

// A socket and its TLS state, if any. One thread at a time may use it, and any thread may call
// socket and GetByteCount. All errors are kUnavailable unless stated otherwise.
class Channel {
 public:
  enum class SendResult : uint8_t { kComplete, kSocketFull, kLimitReached };

  explicit Channel(Socket socket);

  // Routes all further bytes through TLS.
  SSL* EnableTls(SSL_CTX* context);
  // Returns true once the handshake is complete. Send its output with TrySend, also after an error.
  // Fails with kMisconfigured for a rejected certificate.
  Result<bool> AdvanceHandshake();

  // Returns false if TryRead would certainly return 0.
  bool MayHaveInput() const;
  // Returns 0 if no byte is available.
  Result<size_t> TryRead(std::span<char> output);
  // After a read has emptied the socket, none is tried until this call.
  void MarkReadable() { is_drained_ = false; }

  // Returns true if the next input is the close_notify alert of TLS. It consumes no data, but may
  // empty the socket, so no read may be waiting.
  bool PeekCloseNotify();

  // Sends the pending TLS output and about `max_bytes` of `bytes`, and removes what it consumed.
  Result<SendResult> TrySend(Cord& bytes, size_t max_bytes);

  // Returns the sum of the bytes that were written to the socket and read from it.
  uint64_t GetByteCount() const { return byte_count_.load(std::memory_order_relaxed); }
  // True if a read failed because the peer closed the connection without a reset.
  bool is_at_end() const { return is_at_end_; }
  const Socket& socket() const { return socket_; }
  SSL* tls() const { return tls_.get(); }  // Null without TLS.

 private:
  static const BIO_METHOD* GetBioMethod();

  // These return 0 if the call would block.
  Result<size_t> Receive(std::span<char> output);
  Result<size_t> SendBuffers(std::span<iovec> buffers);
  Result<size_t> SendPlaintext(Cord& bytes);
  Result<size_t> SendCiphertext(Cord& bytes);

  Result<size_t> RecordTransfer(ssize_t return_value);
  Status Encrypt(const Cord& bytes, size_t size);
  Status GetTlsError(int return_value);

  Socket socket_;
  std::atomic<uint64_t> byte_count_ = 0;
  bool is_drained_ = false;
  bool is_at_end_ = false;
  Status tls_receive_error_;
  std::string tls_output_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
};

}  // namespace deed
