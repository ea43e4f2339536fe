#include "net/url.h"

#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>

#include <algorithm>
#include <boost/url/encode.hpp>
#include <boost/url/ipv6_address.hpp>
#include <boost/url/pct_string_view.hpp>
#include <boost/url/rfc/unreserved_chars.hpp>
#include <charconv>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

namespace urls = boost::urls;

constexpr size_t kTypicalSegmentCount = 8;

// Removes and returns the text before the first `separator`, and removes that too.
std::string_view TakeUntil(char separator, std::string_view& text) {
  const std::string_view prefix = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(prefix.size() + 1, text.size()));
  return prefix;
}

Result<std::string> DecodeQueryText(std::string_view text) {
  std::string with_spaces(text);
  std::ranges::replace(with_spaces, '+', ' ');
  return PercentDecode(with_spaces);
}

}  // namespace

std::string PercentEncode(std::string_view text) {
  return urls::encode(text, urls::unreserved_chars);
}

std::string PercentEncodePath(std::string_view path) {
  return urls::encode(path, urls::unreserved_chars + urls::grammar::lut_chars('/'));
}

Result<std::string> PercentDecode(std::string_view text) {
  if (!text.contains('%')) {
    return std::string(text);
  }
  // Boost 1.81 reads past the end of a text that ends inside an escape.
  const bool is_truncated =
      text.substr(text.size() - std::min<size_t>(text.size(), 2)).contains('%');
  if (!is_truncated) {
    if (const auto encoded = urls::make_pct_string_view(text)) {
      return encoded->decode();
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "invalid percent-encoding in {}", QuoteText(text));
}

std::optional<std::string_view> RequestTarget::FindParameter(std::string_view name) const {
  for (const auto& [parameter_name, value] : parameters) {
    if (parameter_name == name) {
      return value;
    }
  }
  return std::nullopt;
}

// Boost.URL's segment views drop a leading "/.", so the target is split here.
Result<RequestTarget> ParseRequestTarget(std::string_view target) {
  if (!target.starts_with('/')) {
    return MakeError(StatusCode::kInvalidArgument, "request target {} must start with '/'",
                     QuoteText(target));
  }
  std::string_view query = target;
  RequestTarget parsed;
  parsed.segments.reserve(kTypicalSegmentCount);
  for (std::string_view path = TakeUntil('?', query); !path.empty();) {
    const std::string_view segment = path.substr(1, path.find('/', 1) - 1);
    path.remove_prefix(1 + segment.size());
    DEED_ASSIGN_OR_RETURN(parsed.segments.emplace_back(), PercentDecode(segment));
  }
  while (!query.empty()) {
    if (std::string_view parameter = TakeUntil('&', query); !parameter.empty()) {
      auto& [name, value] = parsed.parameters.emplace_back();
      DEED_ASSIGN_OR_RETURN(name, DecodeQueryText(TakeUntil('=', parameter)));
      DEED_ASSIGN_OR_RETURN(value, DecodeQueryText(parameter));
    }
  }
  return parsed;
}

// Boost 1.81's authority parser rejects host names that start with an IPv4 address.
Result<HostPort> ParseHostPort(std::string_view address, std::optional<uint16_t> default_port) {
  const size_t host_size = address.starts_with('[') ? address.find(']') + 1 : address.find(':');
  std::string_view host = address.substr(0, host_size);
  const std::string_view suffix = address.substr(host.size());
  bool is_valid = !host.empty();
  if (host.starts_with('[')) {
    host = host.substr(1, host.size() - 2);
    is_valid = urls::parse_ipv6_address(host).has_value();
  } else {
    is_valid = is_valid && std::ranges::all_of(host, urls::unreserved_chars);
  }
  HostPort parsed{.host = std::string(host), .port = default_port.value_or(0)};
  if (suffix.starts_with(':')) {
    const auto [end, error] = std::from_chars(suffix.begin() + 1, suffix.end(), parsed.port);
    is_valid = is_valid && error == std::errc() && end == suffix.end();
  } else {
    is_valid = is_valid && suffix.empty() && default_port.has_value();
  }
  if (!is_valid) {
    return MakeError(StatusCode::kInvalidArgument,
                     "address {} must be HOST:PORT or [IPV6]:PORT with a port from 0 to 65535",
                     QuoteText(address));
  }
  return parsed;
}

std::string FormatHostPort(const HostPort& address) {
  return address.host.contains(':') ? fmt::format("[{}]:{}", address.host, address.port)
                                    : fmt::format("{}:{}", address.host, address.port);
}

Result<OriginUrl> ParseOriginUrl(std::string_view url) {
  absl::string_view authority = absl::StripSuffix(ToAbslView(url), "/");
  const bool is_secure = absl::ConsumePrefix(&authority, "https://");
  const bool has_scheme = is_secure || absl::ConsumePrefix(&authority, "http://");
  const Result<HostPort> address = ParseHostPort(ToStdView(authority), is_secure ? 443 : 80);
  if (!has_scheme || !address.ok()) {
    return MakeError(StatusCode::kInvalidArgument, "URL {} must be http(s)://HOST[:PORT]",
                     QuoteText(url));
  }
  return OriginUrl{*address, is_secure};
}

bool IsLoopbackHost(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "::1" || absl::EqualsIgnoreCase(host, "localhost");
}

}  // namespace deed
