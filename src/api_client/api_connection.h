#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "deed/operation_id.h"
#include "net/blocking_http_call.h"
#include "net/url.h"
#include "runtime/event_loop.h"

namespace deed {

struct ApiEndpoint {
  OriginUrl url;
  std::string ca_file;
  std::string token;
  std::chrono::milliseconds timeout{};
};

// Blocking requests to the HTTP API of one node.
class ApiConnection {
 public:
  explicit ApiConnection(ApiEndpoint endpoint) : endpoint_(std::move(endpoint)) {}

  // Adds the token and timeout_ms, connects and sends the head. After an error, the node has
  // received nothing.
  Result<std::unique_ptr<BlockingHttpCall>> Start(HttpRequestHead head,
                                                  uint64_t content_length = 0);

  // Reads a whole response, with any status code.
  Result<HttpResponse> ReadResponse(BlockingHttpCall& call) const;

  // Like ReadResponse, but leaves the body of a 200 or 206 response to the caller.
  Result<HttpResponse> ReadContentHead(BlockingHttpCall& call) const;

  // Sends a request without a body, and reads the whole response.
  Result<HttpResponse> Call(HttpRequestHead head);

  OperationId CreateOperationId();

 private:
  template <typename T>
  Result<T> NameNodeInError(Result<T> result) const;

  EventLoop loop_;
  ApiEndpoint endpoint_;
};

}  // namespace deed
