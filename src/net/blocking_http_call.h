#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "deed/status.h"
#include "net/http_message.h"
#include "net/url.h"
#include "runtime/event_loop.h"

namespace deed {

// One HTTP request on a connection of its own, with both bodies streamed from bounded memory.
// Call it from any thread except the loop's.
class BlockingHttpCall {
 public:
  // `idle_timeout` bounds each wait for the server.
  BlockingHttpCall(EventLoop& loop, HostPort address, Duration idle_timeout);
  ~BlockingHttpCall();

  // Selects HTTPS; call it before Start. An empty `ca_file` selects the system's trust anchors.
  void RequireTls(std::string ca_file) { ca_file_ = std::move(ca_file); }

  // Connects and sends the head. If it fails, the server has received no complete request.
  Status Start(const HttpRequestHead& head, uint64_t content_length);

  // Waits for the previous write and starts this one, so an error may be that of earlier bytes.
  // Fails also if the server has already responded; ReadResponseHead then returns that response.
  Status WriteBody(Cord bytes);

  // Returns the response without its body.
  Result<HttpResponse> ReadResponseHead();

  // Returns the next `max_bytes` of the body, or fewer at its end, and starts to receive as many
  // again. `max_bytes` must be the same in all calls.
  Result<Cord> ReadBodyPiece(size_t max_bytes);

 private:
  struct Connection;

  EventLoop& loop_;
  HostPort address_;
  Duration idle_timeout_;
  std::optional<std::string> ca_file_;  // Unset for plain HTTP.
  std::unique_ptr<Connection> connection_;
};

}  // namespace deed
