#include "net/channel.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <boost/container/static_vector.hpp>

#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kTlsReadAheadBytes = size_t{64} << 10;
constexpr size_t kMaxTlsBatchBytes = size_t{128} << 10;
constexpr size_t kMaxGatherCount = 64;

// SSL_get_error needs an empty queue, and ERR_clear_error visits each of its entries.
void ClearTlsErrors() {
  if (ERR_peek_error() != 0) {
    ERR_clear_error();
  }
}

// Returns the next `size` bytes, which are copied to `buffer` unless they are contiguous.
const char* ReadContiguous(Cord::CharIterator& position, size_t size, char* buffer) {
  if (const absl::string_view chunk = Cord::ChunkRemaining(position); chunk.size() >= size) {
    Cord::Advance(&position, size);
    return chunk.data();
  }
  for (size_t offset = 0; offset < size;) {
    const size_t piece_size = Cord::ChunkRemaining(position).copy(buffer + offset, size - offset);
    Cord::Advance(&position, piece_size);
    offset += piece_size;
  }
  return buffer;
}

}  // namespace

TlsContext CreateTlsContext() {
  TlsContext context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  DEED_CHECK(context != nullptr);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

Channel::Channel(Socket socket) : socket_(std::move(socket)), tls_(nullptr, SSL_free) {}

// OpenSSL's socket BIO would raise SIGPIPE and make one system call for each record.
const BIO_METHOD* Channel::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "deed channel");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<Channel*>(BIO_get_data(bio))->tls_output_.append(data, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int capacity) {
      auto& channel = *static_cast<Channel*>(BIO_get_data(bio));
      const Result<size_t> size = channel.Receive({data, static_cast<size_t>(capacity)});
      BIO_clear_retry_flags(bio);
      if (!size.ok()) {
        channel.tls_receive_error_ = size.status();
      } else if (*size == 0) {
        BIO_set_retry_read(bio);
      }
      return size.ok() && *size > 0 ? static_cast<int>(*size) : -1;
    });
    // NOLINTNEXTLINE(google-runtime-int): OpenSSL's signature.
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) -> long {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return kMethod;
}

SSL* Channel::EnableTls(SSL_CTX* context) {
  tls_.reset(SSL_new(context));
  BIO* bio = BIO_new(GetBioMethod());
  DEED_CHECK(tls_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
  return tls_.get();
}

Result<bool> Channel::AdvanceHandshake() {
  ClearTlsErrors();
  const int return_value = SSL_do_handshake(tls_.get());
  const Status error = GetTlsError(return_value);
  const auto code = SSL_get_verify_result(tls_.get());
  if (SSL_get_verify_mode(tls_.get()) != SSL_VERIFY_NONE && code != X509_V_OK) {
    return MakeError(StatusCode::kMisconfigured, "TLS certificate rejected: {}",
                     X509_verify_cert_error_string(code));
  }
  DEED_RETURN_IF_ERROR(error);
  if (return_value == 1) {
    SSL_set_default_read_buffer_len(tls_.get(), kTlsReadAheadBytes);
  }
  return return_value == 1;
}

bool Channel::MayHaveInput() const {
  return !is_drained_ || (tls_ && SSL_has_pending(tls_.get()) != 0);
}

Result<size_t> Channel::TryRead(std::span<char> output) {
  if (!tls_) {
    return Receive(output);
  }
  if (!MayHaveInput()) {
    return 0;
  }
  ClearTlsErrors();
  size_t size = 0;
  DEED_RETURN_IF_ERROR(GetTlsError(SSL_read_ex(tls_.get(), output.data(), output.size(), &size)));
  return size;
}

bool Channel::PeekCloseNotify() {
  if (!tls_) {
    return false;
  }
  MarkReadable();
  ClearTlsErrors();
  char next_byte = 0;
  return SSL_get_error(tls_.get(), SSL_peek(tls_.get(), &next_byte, 1)) == SSL_ERROR_ZERO_RETURN;
}

Result<Channel::SendResult> Channel::TrySend(Cord& bytes, size_t max_bytes) {
  for (size_t sent_bytes = 0; !bytes.empty() || !tls_output_.empty();) {
    if (sent_bytes >= max_bytes) {
      return SendResult::kLimitReached;
    }
    DEED_ASSIGN_OR_RETURN(const size_t size, tls_ ? SendCiphertext(bytes) : SendPlaintext(bytes));
    if (size == 0) {
      return SendResult::kSocketFull;
    }
    sent_bytes += size;
  }
  return SendResult::kComplete;
}

Result<size_t> Channel::Receive(std::span<char> output) {
  if (is_drained_) {
    return 0;
  }
  const ssize_t size = recv(socket_.descriptor(), output.data(), output.size(), MSG_DONTWAIT);
  is_at_end_ = size == 0;
  if (is_at_end_) {
    return MakeError(StatusCode::kUnavailable, "connection closed by the peer");
  }
  is_drained_ = std::cmp_less(size, output.size());
  return RecordTransfer(size);
}

// With MSG_NOSIGNAL, a closed connection raises no SIGPIPE in the host process.
Result<size_t> Channel::SendBuffers(std::span<iovec> buffers) {
  const msghdr message{.msg_iov = buffers.data(), .msg_iovlen = buffers.size()};
  return RecordTransfer(sendmsg(socket_.descriptor(), &message, MSG_DONTWAIT | MSG_NOSIGNAL));
}

Result<size_t> Channel::SendPlaintext(Cord& bytes) {
  boost::container::static_vector<iovec, kMaxGatherCount> buffers;
  for (const absl::string_view chunk : bytes.Chunks()) {
    buffers.push_back({const_cast<char*>(chunk.data()), chunk.size()});
    if (buffers.size() == kMaxGatherCount) {
      break;
    }
  }
  DEED_ASSIGN_OR_RETURN(const size_t size, SendBuffers({buffers.data(), buffers.size()}));
  bytes.RemovePrefix(size);
  return size;
}

// The channels of a thread share one output buffer, which therefore stays in the CPU's cache. A
// channel keeps it only while the socket is full.
Result<size_t> Channel::SendCiphertext(Cord& bytes) {
  thread_local std::string spare_buffer;
  if (tls_output_.empty()) {
    tls_output_.swap(spare_buffer);
    const size_t batch_size = std::min(bytes.size(), kMaxTlsBatchBytes);
    DEED_RETURN_IF_ERROR(Encrypt(bytes, batch_size));
    bytes.RemovePrefix(batch_size);
  }
  iovec buffer{tls_output_.data(), tls_output_.size()};
  DEED_ASSIGN_OR_RETURN(const size_t size, SendBuffers({&buffer, 1}));
  tls_output_.erase(0, size);
  if (tls_output_.empty()) {
    if (tls_output_.capacity() > spare_buffer.capacity()) {
      tls_output_.swap(spare_buffer);
    }
    tls_output_.shrink_to_fit();
  }
  return size;
}

Result<size_t> Channel::RecordTransfer(ssize_t return_value) {
  if (return_value < 0) {
    return errno == EAGAIN ? Result<size_t>(0) : MakeSocketError(errno);
  }
  byte_count_.store(GetByteCount() + return_value, std::memory_order_relaxed);
  return static_cast<size_t>(return_value);
}

// Small chunks are copied together, because each write is at least one record.
Status Channel::Encrypt(const Cord& bytes, size_t size) {
  thread_local std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  ClearTlsErrors();
  Cord::CharIterator position = bytes.char_begin();
  for (size_t offset = 0; offset < size; offset += record.size()) {
    const size_t record_size = std::min(size - offset, record.size());
    const char* data = ReadContiguous(position, record_size, record.data());
    if (const int result = SSL_write(tls_.get(), data, static_cast<int>(record_size));
        result <= 0) {
      DEED_RETURN_IF_ERROR(GetTlsError(result));
      return MakeError(StatusCode::kUnavailable, "TLS: write during an incomplete handshake");
    }
  }
  return {};
}

Status Channel::GetTlsError(int return_value) {
  const int code = SSL_get_error(tls_.get(), return_value);
  if (code == SSL_ERROR_NONE || code == SSL_ERROR_WANT_READ) {
    return {};
  }
  // Only the close_notify alert proves that the data was not truncated.
  is_at_end_ = code == SSL_ERROR_ZERO_RETURN;
  if (is_at_end_) {
    return MakeError(StatusCode::kUnavailable, "TLS connection closed by the peer");
  }
  if (!tls_receive_error_.ok()) {
    return tls_receive_error_;
  }
  const char* reason = ERR_reason_error_string(ERR_get_error());
  return MakeError(StatusCode::kUnavailable, "TLS: {}", reason != nullptr ? reason : "failure");
}

}  // namespace deed
