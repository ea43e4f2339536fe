// The inputs that a route of the HTTP API evaluates. A request with any other is rejected, because
// ignoring an input could widen its effect.
#pragma once

#include <string_view>
#include <vector>

#include "net/http_server.h"
#include "net/url.h"

namespace deed {

struct RouteInputs {
  std::vector<std::string_view> parameters = {};  // Besides timeout_ms.
  // Only headers that change the meaning of a request. Proxies add others, which are ignored.
  std::vector<std::string_view> headers = {};
  // The decoder of a JSON body rejects unknown fields; see transaction_json.h.
  bool has_body = false;
};

// Fails with kInvalidArgument for an input that is repeated or is not among `inputs`.
Task<Status> CheckInputs(const RouteInputs& inputs, const RequestTarget& target,
                         HttpExchange& exchange);

}  // namespace deed
