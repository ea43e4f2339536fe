// Internal to the net layer: a buffered TCP or TLS connection.
#pragma once

#include <openssl/bio.h>

#include <boost/asio/ip/tcp.hpp>
#include <cstddef>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "deed/status.h"
#include "runtime/condition.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace deed {

using Tcp = boost::asio::ip::tcp;
using TlsContext = std::shared_ptr<SSL_CTX>;

// Returns a context that requires TLS 1.2 or later and frees the buffers of idle connections.
TlsContext CreateTlsContext();

// Closes `socket` with RST, which discards unsent bytes.
void ResetConnection(Tcp::socket& socket);

// Asio only reports readiness, and each transfer is a non-blocking call made by the Task itself.
// So no callback refers to a buffer, and a Task may be cancelled at any co_await. One reader and
// one writer may run at the same time. A cancelled ReadExactly or Write loses its position, after
// which the stream can only be closed. All errors are kUnavailable unless stated otherwise.
class Stream {
 public:
  static constexpr int64_t kMinBytesPerSecond = int64_t{256} << 10;

  // `socket` is connected and belongs to the io_context of `loop`.
  Stream(EventLoop& loop, Tcp::socket socket);
  Stream(const Stream&) = delete;
  Stream& operator=(const Stream&) = delete;
  ~Stream() = default;

  // Bounds each wait for the peer. There is no bound by default.
  void SetIdleTimeout(Duration timeout) { idle_timeout_ = timeout; }

  // Returns by how much the peer has fallen behind kMinBytesPerSecond since ResetLag, counting only
  // the time in which this side waited for it. Returns zero unless this side is waiting now.
  Duration GetLag(TimePoint now) const;
  void ResetLag() { lag_ = {}; }

  // Fails the present and all later waits for the peer with `error`.
  void Abort(Status error);

  // Routes all further bytes through TLS. Configure the returned session, then call RunHandshake.
  SSL* EnableTls(SSL_CTX* context);
  // Fails with kMisconfigured for a rejected certificate.
  Task<Status> RunHandshake();

  std::string_view GetInput() const { return std::string_view(input_).substr(input_offset_); }
  void ConsumeInput(size_t size);
  // Appends at least one byte to the input. A `deadline` replaces the idle timeout.
  Task<Status> ReadMoreInput(std::optional<TimePoint> deadline = std::nullopt);
  // Consumes `size` bytes. Those that are not yet in the input are read into their final memory.
  Task<Result<Cord>> ReadExactly(size_t size);
  // Returns true if a read failed because the peer closed the connection without a reset.
  bool IsAtEnd() const { return is_at_end_; }
  // Returns true if the connection is open and the peer has sent nothing that is unread.
  // Otherwise the stream can only be closed.
  bool IsOpenAndIdle();

  Task<Status> Write(Cord bytes);

  // Returns the sum of the bytes that were written to the socket and read from it.
  uint64_t GetByteCount() const { return byte_count_; }
  uint64_t GetUnacknowledgedBytes();

  Tcp::socket& GetSocket() { return socket_; }
  SSL* GetTls() { return tls_.get(); }  // Null without TLS.

 private:
  struct Readiness {
    Condition condition;
    bool is_requested = false;
  };

  static const BIO_METHOD* GetBioMethod();

  Task<Status> WaitUntilReady(Tcp::socket::wait_type direction,
                              std::optional<TimePoint> deadline = std::nullopt);
  Task<> YieldIfBusy(size_t transferred_bytes);
  void ReduceLag(size_t transferred_bytes);
  // These return 0 if the call would block.
  Result<size_t> TryRead(std::span<char> output);
  Result<size_t> TryReceive(std::span<char> output);
  Result<size_t> TrySend(const Cord& bytes);
  Status GetTlsError(int return_value);
  Status Encrypt(const Cord& bytes);
  Task<Status> Send(Cord bytes);
  Task<Status> SendTlsOutput();

  EventLoop& loop_;
  Tcp::socket socket_;
  std::optional<Duration> idle_timeout_;
  std::optional<TimePoint> wait_start_time_;
  Duration lag_{};  // Without the present wait.
  Status abort_error_;
  std::shared_ptr<Readiness> readable_ = std::make_shared<Readiness>();
  std::shared_ptr<Readiness> writable_ = std::make_shared<Readiness>();
  std::string input_;
  size_t input_offset_ = 0;
  uint64_t byte_count_ = 0;
  size_t cost_since_yield_bytes_ = 0;
  // Set by a short read. It saves the system call that would only report an empty socket.
  bool is_drained_ = false;
  bool is_at_end_ = false;
  Status tls_receive_error_;
  std::string tls_output_;
  std::unique_ptr<SSL, void (*)(SSL*)> tls_;
};

}  // namespace deed
