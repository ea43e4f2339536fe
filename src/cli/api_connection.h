#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "deed/operation_id.h"
#include "net/blocking_http_call.h"
#include "net/url.h"
#include "runtime/event_loop.h"
#include "server/json.h"

namespace deed {

struct JsonResponse {
  int status = 0;
  Json body;
};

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

  // Reads a JSON response with any status code.
  Result<JsonResponse> ReadJson(BlockingHttpCall& call) const;

  // Returns the body of a 200 response, or the error in any other.
  Result<Json> ReadResult(BlockingHttpCall& call) const;

  // Returns the head of a response with file content, or the error in a JSON response.
  Result<HttpResponse> ReadContentHead(BlockingHttpCall& call) const;

  // Returns the next piece of a response with file content, or an empty one at its end.
  Result<Cord> ReadContentPiece(BlockingHttpCall& call) const;

  OperationId CreateOperationId();

 private:
  template <typename T>
  Result<T> NameNodeInError(Result<T> result) const;
  Result<Json> ReadJsonBody(BlockingHttpCall& call, int status) const;

  EventLoop loop_;
  ApiEndpoint endpoint_;
};

}  // namespace deed
