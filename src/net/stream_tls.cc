// The TLS half of Stream.
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "base/errors.h"
#include "net/stream.h"

namespace deed {
namespace {

constexpr size_t kTlsReadAheadBytes = size_t{64} << 10;
constexpr size_t kMaxRecordOverheadBytes = 64;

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

// OpenSSL's socket BIO would raise SIGPIPE and make one system call for each record.
const BIO_METHOD* Stream::GetBioMethod() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "deed stream");
    BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
      static_cast<Stream*>(BIO_get_data(bio))->tls_output_.append(data, size);
      return size;
    });
    BIO_meth_set_read(method, [](BIO* bio, char* data, int capacity) {
      auto& stream = *static_cast<Stream*>(BIO_get_data(bio));
      const Result<size_t> size = stream.TryReceive({data, static_cast<size_t>(capacity)});
      BIO_clear_retry_flags(bio);
      if (!size.ok()) {
        stream.tls_receive_error_ = size.status();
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

SSL* Stream::EnableTls(SSL_CTX* context) {
  tls_.reset(SSL_new(context));
  BIO* bio = BIO_new(GetBioMethod());
  DEED_CHECK(tls_ != nullptr && bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(tls_.get(), bio, bio);
  return tls_.get();
}

Task<Status> Stream::RunHandshake() {
  while (true) {
    ERR_clear_error();
    const int return_value = SSL_do_handshake(tls_.get());
    const Status error = GetTlsError(return_value);
    const Status send_error = co_await SendTlsOutput();  // After an error, this is the alert.
    const auto code = SSL_get_verify_result(tls_.get());
    if (SSL_get_verify_mode(tls_.get()) != SSL_VERIFY_NONE && code != X509_V_OK) {
      co_return MakeError(StatusCode::kMisconfigured, "TLS certificate rejected: {}",
                          X509_verify_cert_error_string(code));
    }
    DEED_CO_RETURN_IF_ERROR(error);
    DEED_CO_RETURN_IF_ERROR(send_error);
    if (return_value == 1) {
      SSL_set_default_read_buffer_len(tls_.get(), kTlsReadAheadBytes);
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await WaitUntilReady(Tcp::socket::wait_read));
  }
}

Status Stream::GetTlsError(int return_value) {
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

Result<size_t> Stream::TryRead(std::span<char> output) {
  if (!tls_) {
    return TryReceive(output);
  }
  ERR_clear_error();
  size_t size = 0;
  DEED_RETURN_IF_ERROR(GetTlsError(SSL_read_ex(tls_.get(), output.data(), output.size(), &size)));
  return size;
}

// Small chunks are copied together, because each write is at least one record.
Status Stream::Encrypt(const Cord& bytes) {
  thread_local std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  tls_output_.reserve(bytes.size() + (bytes.size() / record.size() + 1) * kMaxRecordOverheadBytes);
  Cord::CharIterator position = bytes.char_begin();
  for (size_t offset = 0; offset < bytes.size(); offset += record.size()) {
    const size_t size = std::min(bytes.size() - offset, record.size());
    for (size_t copied_size = 0; copied_size < size;) {
      const size_t piece_size =
          Cord::ChunkRemaining(position).copy(record.data() + copied_size, size - copied_size);
      Cord::Advance(&position, piece_size);
      copied_size += piece_size;
    }
    ERR_clear_error();
    if (const int result = SSL_write(tls_.get(), record.data(), static_cast<int>(size));
        result <= 0) {
      DEED_RETURN_IF_ERROR(GetTlsError(result));
      return MakeError(StatusCode::kUnavailable, "TLS: write during an incomplete handshake");
    }
  }
  return {};
}

Task<Status> Stream::SendTlsOutput() { return Send(Cord(std::exchange(tls_output_, {}))); }

}  // namespace deed
