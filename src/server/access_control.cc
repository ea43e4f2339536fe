#include "server/access_control.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include "base/errors.h"
#include "base/names.h"
#include "net/url.h"
#include "runtime/hash.h"

namespace deed {
bool HasBearerToken(const HttpHeaders& headers, std::string_view token) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view value = FindHeader(headers, "Authorization").value_or("");
  if (token.empty() || !absl::StartsWithIgnoreCase(ToAbslView(value), ToAbslView(kScheme))) {
    return false;
  }
  // Digests have equal lengths, so the comparison does not reveal the token's.
  const auto expected = ComputeSha256(token);
  const auto actual = ComputeSha256(value.substr(kScheme.size()));
  return CRYPTO_memcmp(expected.data(), actual.data(), expected.size()) == 0;
}

Status CheckLocalClient(const HttpHeaders& headers) {
  if (FindHeader(headers, "Origin") ||
      FindHeader(headers, "Sec-Fetch-Site").value_or("none") != "none") {
    return MakeError(StatusCode::kPermissionDenied,
                     "an API without a token refuses requests of web pages, which have an Origin "
                     "or Sec-Fetch-Site header");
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
