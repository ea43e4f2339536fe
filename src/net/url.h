// Percent-encoding, request targets and HOST:PORT addresses.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "deed/status.h"

namespace deed {

// Encodes one path segment, query name or query value: every byte except A-Z a-z 0-9 - . _ ~
// becomes %XX in uppercase. This is also the encoding of AWS Signature Version 4.
std::string PercentEncode(std::string_view text);

// Like PercentEncode, but keeps '/'.
std::string PercentEncodePath(std::string_view path);

// Fails with kInvalidArgument for a '%' without two hexadecimal digits. Keeps '+'.
Result<std::string> PercentDecode(std::string_view text);

struct RequestTarget {
  // Returns the first value of the query parameter `name`.
  std::optional<std::string_view> FindParameter(std::string_view name) const;

  // The decoded text after each '/', not normalized: "/a%2Fb/../" is {"a/b", "..", ""}, and "/" is
  // {""}.
  std::vector<std::string> segments;
  // Decoded, with '+' as a space, in the order of the query. "?acl" has an empty value.
  std::vector<std::pair<std::string, std::string>> parameters;
};

// Parses /PATH[?QUERY].
Result<RequestTarget> ParseRequestTarget(std::string_view target);

struct HostPort {
  std::string host;  // An IPv6 address has no brackets here.
  uint16_t port = 0;
};

// Parses HOST:PORT or [IPV6]:PORT. The port is optional if `default_port` is set.
Result<HostPort> ParseHostPort(std::string_view address,
                               std::optional<uint16_t> default_port = std::nullopt);

std::string FormatHostPort(const HostPort& address);

struct OriginUrl {
  HostPort address;
  bool is_secure = false;
};

// Parses http(s)://HOST[:PORT][/].
Result<OriginUrl> ParseOriginUrl(std::string_view url);

// Returns true for "localhost" and loopback IP addresses. Resolves no name.
bool IsLoopbackHost(const std::string& host);

}  // namespace deed
