#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "deed/status.h"
#include "net/http_message.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"
#include "runtime/transfer_progress.h"

namespace deed {

struct HttpClientOptions {
  std::string base_url;  // http(s)://HOST[:PORT]
  std::string ca_file;   // Empty selects the system's trust anchors.
  size_t max_connection_count = 64;
  size_t max_response_bytes = size_t{1} << 30;
  // Beyond this many concurrent TLS handshakes, a call waits for one to end or for a connection to
  // become idle. Without a bound, handshakes delay the responses, and each delay opens more.
  size_t max_handshake_count = 8;
  // Returns true for a response after which a retry should reach another server of the host.
  std::function<bool(const HttpResponse&)> indicates_server_fault = nullptr;
};

// An HTTP/1.1 client for one origin, with a bounded pool of keep-alive connections. HTTPS verifies
// the certificate chain and the host name. After a connection has failed or a response is overdue,
// the idle connections that have received nothing since that request are not used again.
class HttpClient {
 public:
  static Result<std::unique_ptr<HttpClient>> Create(EventLoop& loop,
                                                    const HttpClientOptions& options);

  // Returns a client for each of `base_urls`, and loads their trust anchors only once.
  static Result<std::vector<std::unique_ptr<HttpClient>>> CreateForOrigins(
      EventLoop& loop, const std::vector<std::string>& base_urls, const HttpClientOptions& options);

  virtual ~HttpClient() = default;

  // What happens to a GET whose response is overdue while other calls wait for a connection.
  enum class OverdueGetPolicy { kWait, kFail };

  // Returns a client with its own connections, which shares the addresses and the TLS session.
  virtual std::unique_ptr<HttpClient> CreateSibling(size_t max_connection_count,
                                                    OverdueGetPolicy policy) const = 0;

  // Returns the value of the Host header that Send adds.
  virtual const std::string& GetHost() const = 0;

  // Sends the request at most once: there is no retry and no redirect. Waits for a connection if
  // all are busy. Fails with kUnavailable for network errors and at `deadline`, and with
  // kMisconfigured for a rejected certificate.
  Task<Result<HttpResponse>> Send(HttpRequestHead head, Cord body, TimePoint deadline) {
    return Send(std::move(head), std::move(body), deadline, nullptr);
  }

  // Also records the transfer in `progress`, unless it is null, and fails at its timeout.
  virtual Task<Result<HttpResponse>> Send(HttpRequestHead head, Cord body, TimePoint deadline,
                                          std::shared_ptr<TransferProgress> progress) = 0;
};

}  // namespace deed
