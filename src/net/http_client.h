#pragma once

#include <cstddef>
#include <memory>
#include <string>

#include "deed/status.h"
#include "net/http_message.h"
#include "runtime/event_loop.h"
#include "runtime/task.h"

namespace deed {

struct HttpClientOptions {
  std::string base_url;  // http(s)://HOST[:PORT]
  std::string ca_file;   // Empty selects the system's trust anchors.
  size_t max_connection_count = 64;
  size_t max_response_bytes = size_t{1} << 30;
};

// An HTTP/1.1 client for one origin, with a bounded pool of keep-alive connections. HTTPS verifies
// the certificate chain and the host name.
class HttpClient {
 public:
  static Result<std::unique_ptr<HttpClient>> Create(EventLoop& loop, HttpClientOptions options);

  virtual ~HttpClient() = default;

  // Returns the value of the Host header that Send adds.
  virtual const std::string& GetHost() const = 0;

  // Sends the request at most once: there is no retry and no redirect. Waits for a connection if
  // all are busy. Fails with kUnavailable for network errors and at `deadline`, and with
  // kMisconfigured for a rejected certificate.
  virtual Task<Result<HttpResponse>> Send(HttpRequestHead head, Cord body, TimePoint deadline) = 0;
};

}  // namespace deed
