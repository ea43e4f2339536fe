#include "server/access_control.h"

#include <absl/strings/match.h>
#include <arpa/inet.h>
#include <openssl/crypto.h>

#include "base/errors.h"
#include "base/names.h"
#include "net/url.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// Resolves no name: what DNS answers is under the control of the page's author.
bool IsLoopbackHost(const std::string& host) {
  in_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1) {
    return ntohl(address.s_addr) >> IN_CLASSA_NSHIFT == IN_LOOPBACKNET;
  }
  return host == "::1" || absl::EqualsIgnoreCase(host, "localhost");
}

}  // namespace

Status CheckBearerToken(const HttpHeaders& headers, std::string_view token) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = FindHeader(headers, "Authorization").value_or("");
  if (absl::StartsWithIgnoreCase(ToAbslView(value), ToAbslView(kScheme))) {
    // Digests have equal lengths, so the comparison does not reveal the token's.
    const auto expected = ComputeSha256(token);
    const auto actual = ComputeSha256(value.substr(kScheme.size()));
    if (CRYPTO_memcmp(expected.data(), actual.data(), expected.size()) == 0) {
      return {};
    }
  }
  return MakeError(StatusCode::kPermissionDenied,
                   "the bearer token in the Authorization header is missing or wrong");
}

Status CheckLocalClient(const HttpHeaders& headers) {
  if (FindHeader(headers, "Origin")) {
    return MakeError(StatusCode::kPermissionDenied,
                     "an API without a token refuses requests with an Origin header");
  }
  const std::string_view host = FindHeader(headers, "Host").value_or("localhost");
  const Result<HostPort> address = ParseHostPort(host, /*default_port=*/80);
  if (!address.ok() || !IsLoopbackHost(address->host)) {
    return MakeError(StatusCode::kPermissionDenied,
                     "an API without a token requires a loopback Host header, not {}",
                     QuoteText(host));
  }
  return {};
}

}  // namespace deed
