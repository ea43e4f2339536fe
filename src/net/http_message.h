// HTTP types that do not expose the HTTP library.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.h"

namespace deed {

using HttpHeaders = std::vector<std::pair<std::string, std::string>>;

// Returns the first value of the header `name`, compared without case.
std::optional<std::string_view> FindHeader(const HttpHeaders& headers, std::string_view name);

struct HttpRequestHead {
  std::string method;
  std::string target;  // Path and query, percent-encoded as on the wire.
  HttpHeaders headers;
};

// The client and the server add Content-Length.
struct HttpResponse {
  int status = 200;
  HttpHeaders headers;
  Cord body;
};

}  // namespace deed
