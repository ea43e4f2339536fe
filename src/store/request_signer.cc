#include "store/request_signer.h"

#include <absl/strings/str_cat.h>

#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kMaxKeptAuthorizationCount = 256;
constexpr size_t kTypicalHeaderCount = 8;
constexpr size_t kTypicalSignedBytes = 384;

}  // namespace

void RequestSigner::SignRequest(const Credentials& credentials, uint64_t unix_time_ms,
                                const std::string& host, std::string_view payload_hash,
                                HttpRequestHead& head) {
  if (unix_time_ms / 1000 != unix_time_s_ || credentials != credentials_ ||
      read_authorizations_.size() == kMaxKeptAuthorizationCount) {
    unix_time_s_ = unix_time_ms / 1000;
    timestamp_ = FormatSigningTimestamp(unix_time_ms);
    scope_.date = timestamp_.substr(0, 8);
    credentials_ = credentials;
    read_authorizations_.clear();
  }
  head.headers.reserve(kTypicalHeaderCount);
  head.headers.emplace_back("x-amz-content-sha256", payload_hash);
  head.headers.emplace_back("x-amz-date", timestamp_);
  if (head.method != "GET") {
    std::string authorization = BuildAuthorization(host, payload_hash, head);
    head.headers.emplace_back("authorization", std::move(authorization));
    return;
  }
  // No field of a request that can be sent has a line feed.
  std::string signed_text;
  signed_text.reserve(kTypicalSignedBytes);
  absl::StrAppend(&signed_text, host, "\n", head.target);
  for (const auto& [name, value] : head.headers) {
    absl::StrAppend(&signed_text, "\n", name, "\n", value);
  }
  std::string& authorization = read_authorizations_[std::move(signed_text)];
  if (authorization.empty()) {
    authorization = BuildAuthorization(host, payload_hash, head);
  }
  head.headers.emplace_back("authorization", authorization);
}

std::string RequestSigner::BuildAuthorization(const std::string& host,
                                              std::string_view payload_hash,
                                              HttpRequestHead& head) {
  head.headers.emplace_back("host", host);
  const auto request = BuildCanonicalRequest(head.method, head.target, head.headers, payload_hash);
  DEED_CHECK(request.ok());
  head.headers.pop_back();  // HttpClient adds Host.
  return keys_.GetKey(credentials_.secret_access_key, scope_)
      .BuildAuthorization(credentials_.access_key_id, timestamp_, *request);
}

}  // namespace deed
