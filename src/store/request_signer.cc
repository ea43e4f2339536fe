#include "store/request_signer.h"

#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kTypicalHeaderCount = 8;

}  // namespace

void RequestSigner::SignRequest(const Credentials& credentials, uint64_t unix_time_ms,
                                const std::string& host, std::string_view payload_hash,
                                HttpRequestHead& head) {
  if (unix_time_ms / 1000 != unix_time_s_) {
    unix_time_s_ = unix_time_ms / 1000;
    timestamp_ = FormatSigningTimestamp(unix_time_ms);
    scope_.date = timestamp_.substr(0, 8);
  }
  head.headers.reserve(kTypicalHeaderCount);
  head.headers.emplace_back("x-amz-content-sha256", payload_hash);
  head.headers.emplace_back("x-amz-date", timestamp_);
  std::string authorization = BuildAuthorization(credentials, host, payload_hash, head);
  head.headers.emplace_back("authorization", std::move(authorization));
}

std::string RequestSigner::BuildAuthorization(const Credentials& credentials,
                                              const std::string& host,
                                              std::string_view payload_hash,
                                              HttpRequestHead& head) {
  head.headers.emplace_back("host", host);
  const auto request = BuildCanonicalRequest(head.method, head.target, head.headers, payload_hash);
  DEED_CHECK(request.ok());
  head.headers.pop_back();  // HttpClient adds Host.
  return keys_.GetKey(credentials.secret_access_key, scope_)
      .BuildAuthorization(credentials.access_key_id, timestamp_, *request);
}

}  // namespace deed
