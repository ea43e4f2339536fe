#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "deed/status.h"
#include "net/http_message.h"
#include "runtime/event_loop.h"
#include "runtime/request_trace.h"
#include "runtime/task.h"

struct ssl_ctx_st;

namespace deed {

class Caller;
class ClientRegistry;
struct MemoryAccount;

// A larger download sends its head by itself, so that all its bytes can use WriteRepeatableBody.
inline constexpr uint64_t kMaxBodyBytesWithHead = uint64_t{256} << 10;

// The treatment of a client that has closed its side of the connection, and may still read.
enum class HalfClosePolicy : uint8_t {
  kReject,  // It has left.
  kProbe,   // It has left unless it accepts the first bytes of the response.
};

// One request and its response. Use it only on the thread of GetLoop(). If the handler ends
// without a complete response, the connection is reset.
class HttpExchange {
 public:
  virtual ~HttpExchange() = default;

  virtual EventLoop& GetLoop() = 0;
  // Reserve all memory that depends on the client's progress from this account. If the client is
  // slow while other requests lack memory, its transfers fail with kOverloaded.
  virtual std::shared_ptr<MemoryAccount> GetMemoryAccount() const = 0;
  virtual const HttpRequestHead& GetRequest() const = 0;
  // Unset for a chunked body.
  virtual std::optional<uint64_t> GetContentLength() const = 0;

  // Returns the next `max_bytes` of the body, or fewer at its end. The first call answers
  // "Expect: 100-continue". Fails if the connection ends before the body does.
  virtual Task<Result<Cord>> ReadBodyPiece(size_t max_bytes) = 0;
  // The same without a wait for the client, so it may return fewer bytes, or none, before the end.
  virtual Task<Result<Cord>> ReadAvailableBody(size_t /*max_bytes*/) { return ReadBodyPiece(0); }

  // Returns the rest of the body. Fails with kTooLarge above `max_bytes`.
  Task<Result<Cord>> ReadBody(size_t max_bytes);

  // Sends a whole response. For HEAD, sends only the length of the body.
  Task<Status> Respond(HttpResponse response);

  // Sends `response` with a Content-Length of `content_length`; WriteBody sends the bytes that
  // follow `response.body`. For HEAD, the response is complete without them.
  virtual Task<Status> StartResponse(HttpResponse response, uint64_t content_length) = 0;
  virtual Task<Status> WriteBody(Cord bytes) = 0;
  // Like WriteBody, for bytes that the caller can read again. If the client stops reading, it frees
  // the unsent ones, passes their number to `on_stall`, and returns once the client reads again.
  virtual Task<Status> WriteRepeatableBody(Cord bytes,
                                           const std::function<void(size_t)>& /*on_stall*/) {
    return WriteBody(std::move(bytes));
  }

  // Returns true if the client has closed its side of the connection. It reads no input.
  virtual bool HasClientLeft() { return false; }

  // Returns the client, or null if the exchange has no connection. Use it between the end of the
  // request body and the start of the response, and pass the same `policy` in each call.
  virtual Caller* GetCaller(HalfClosePolicy /*policy*/) { return nullptr; }

  // Waits until the client closes the connection or `deadline` passes.
  virtual Task<> WaitForDisconnect(TimePoint deadline) = 0;

  // The exchange sets its times, its bytes and `is_failed`, and the handler the other fields.
  RequestTrace& trace() { return trace_; }

 private:
  RequestTrace trace_;
};

// Paths of PEM files.
struct TlsFiles {
  std::string certificate_file;  // The server's certificate, then any intermediates.
  std::string key_file;
};

struct ServerCertificate {
  std::shared_ptr<ssl_ctx_st> context;
  uint64_t expiry_time_ms = 0;  // Of the server's own certificate.
};

// Fails unless both files load and the key belongs to the certificate.
Result<ServerCertificate> LoadServerCertificate(const TlsFiles& files);

struct HttpServerOptions {
  std::string listen_address = "127.0.0.1:0";  // HOST:PORT; port 0 selects a free port.
  size_t thread_count = 1;                     // Only for HttpServer::Start.
  size_t max_connection_count = 16'384;
  // Only for HttpServer::Start. Bounds, on each thread, the sum of what the heads of requests take
  // beyond 8 KiB each. A request that would exceed it gets 503.
  uint64_t head_limit_bytes = uint64_t{64} << 20;
  // Bounds each wait for the client: between requests, and for progress within one.
  Duration idle_timeout = 120s;
  // If set, the server accepts only HTTPS.
  std::optional<TlsFiles> tls = {};
};

// An HTTP/1.1 server. The destructor closes all connections and cancels the running handlers.
class HttpServer {
 public:
  using Handler = std::function<Task<>(HttpExchange&)>;

  // Starts a server with its own threads, which call `handler` concurrently.
  static Result<std::unique_ptr<HttpServer>> Start(HttpServerOptions options, Handler handler);

  // Starts a server on `loop`. Call it, and destroy the server, on that thread. The connection
  // limit applies to all of `clients` together, and is at most half of the process's descriptors.
  static Result<std::unique_ptr<HttpServer>> StartOnLoop(EventLoop& loop, ClientRegistry& clients,
                                                         HttpServerOptions options,
                                                         Handler handler);

  virtual ~HttpServer() = default;

  // Returns HOST:PORT with the bound port.
  virtual const std::string& GetAddress() const = 0;

  // Returns http(s)://HOST:PORT.
  virtual std::string GetUrl() const = 0;

  // Unset for plain HTTP.
  virtual const std::optional<ServerCertificate>& certificate() const = 0;
  // Applies to new connections of an HTTPS server from StartOnLoop. Call it on that loop.
  virtual void SetCertificate(ServerCertificate certificate) = 0;
};

// Returns true if the host of HOST:PORT resolves to loopback addresses only.
Result<bool> IsLoopbackAddress(const std::string& listen_address);

}  // namespace deed
