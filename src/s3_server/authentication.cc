#include "s3_server/authentication.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/s3_error.h"

namespace deed {
namespace {

constexpr int kMaxClockSkewMinutes = 15;

struct Authorization {
  std::string access_key_id;
  SigningScope scope;
  std::vector<absl::string_view> signed_header_names;
  std::string signature;
};

Result<Authorization> ParseAuthorization(std::string_view header) {
  Authorization authorization;
  std::vector<std::string> credential;
  const std::vector<absl::string_view> fields =
      absl::StrSplit(ToAbslView(header), absl::ByAnyChar(", "), absl::SkipEmpty());
  for (absl::string_view field : fields) {
    if (absl::ConsumePrefix(&field, "Credential=")) {
      credential = absl::StrSplit(field, '/');
    } else if (absl::ConsumePrefix(&field, "SignedHeaders=")) {
      authorization.signed_header_names = absl::StrSplit(field, ';');
    } else if (absl::ConsumePrefix(&field, "Signature=")) {
      authorization.signature = std::string(field);
    }
  }
  if (!header.starts_with(kSigningAlgorithm) || authorization.signature.empty() ||
      authorization.signed_header_names.empty() || credential.size() != 5 ||
      credential[3] != "s3" || credential[4] != "aws4_request") {
    return MakeS3Error(S3ErrorCode::kAuthorizationHeaderMalformed,
                       "Authorization must have the form \"{} Credential=ID/DATE/REGION/s3/"
                       "aws4_request, SignedHeaders=NAMES, Signature=HEX\"",
                       kSigningAlgorithm);
  }
  authorization.access_key_id = credential[0];
  authorization.scope = {.date = credential[1], .region = credential[2]};
  return authorization;
}

Status CheckTimestamp(std::string_view timestamp, const SigningScope& scope,
                      uint64_t wall_time_ms) {
  absl::Time time;
  if (!absl::ParseTime("%E4Y%m%dT%H%M%SZ", ToAbslView(timestamp), &time, nullptr)) {
    return MakeS3Error(S3ErrorCode::kAccessDenied,
                       "x-amz-date {} must have the form YYYYMMDDTHHMMSSZ", QuoteText(timestamp));
  }
  if (timestamp.substr(0, 8) != scope.date) {
    return MakeS3Error(S3ErrorCode::kAuthorizationHeaderMalformed,
                       "the date of Credential differs from x-amz-date");
  }
  const absl::Time now = absl::FromUnixMillis(static_cast<int64_t>(wall_time_ms));
  if (absl::AbsDuration(time - now) > absl::Minutes(kMaxClockSkewMinutes)) {
    return MakeS3Error(S3ErrorCode::kRequestTimeTooSkewed,
                       "x-amz-date differs from the server's time {} by more than {} minutes",
                       FormatSigningTimestamp(wall_time_ms), kMaxClockSkewMinutes);
  }
  return {};
}

Result<HttpHeaders> SelectSignedHeaders(const HttpHeaders& headers,
                                        const std::vector<absl::string_view>& signed_names) {
  HttpHeaders signed_headers;
  for (const auto& [name, value] : headers) {
    std::string lowercase_name = absl::AsciiStrToLower(name);
    if (std::ranges::count(signed_names, absl::string_view(lowercase_name)) > 0) {
      signed_headers.emplace_back(std::move(lowercase_name), value);
    } else if (lowercase_name == "host" || lowercase_name.starts_with("x-amz-")) {
      return MakeS3Error(S3ErrorCode::kAccessDenied, "header {} must be signed", QuoteText(name));
    }
  }
  return signed_headers;
}

}  // namespace

Result<RequestSignature> AuthenticateRequest(S3Backend& backend, const HttpRequestHead& head,
                                             uint64_t wall_time_ms) {
  const std::optional<std::string_view> header = FindHeader(head.headers, "Authorization");
  if (!header) {
    return MakeS3Error(S3ErrorCode::kAccessDenied, "the request has no Authorization header");
  }
  DEED_ASSIGN_OR_RETURN(Authorization authorization, ParseAuthorization(*header));
  const std::optional<std::string> secret = backend.FindSecretKey(authorization.access_key_id);
  if (!secret) {
    return MakeS3Error(S3ErrorCode::kInvalidAccessKeyId, "access key id {} does not exist",
                       QuoteText(authorization.access_key_id));
  }
  const std::string_view timestamp = FindHeader(head.headers, "x-amz-date").value_or("");
  DEED_RETURN_IF_ERROR(CheckTimestamp(timestamp, authorization.scope, wall_time_ms));
  const auto payload_hash = FindHeader(head.headers, "x-amz-content-sha256");
  if (!payload_hash) {
    return MakeS3Error(S3ErrorCode::kInvalidRequest,
                       "the request has no x-amz-content-sha256 header");
  }
  DEED_ASSIGN_OR_RETURN(const HttpHeaders signed_headers,
                        SelectSignedHeaders(head.headers, authorization.signed_header_names));
  DEED_ASSIGN_OR_RETURN(
      const CanonicalRequest canonical_request,
      BuildCanonicalRequest(head.method, head.target, signed_headers, *payload_hash));
  thread_local SigningKeyCache key_cache;
  const SigningKey& key = key_cache.GetKey(*secret, authorization.scope);
  if (!AreSecretsEqual(key.SignRequest(timestamp, canonical_request), authorization.signature)) {
    return MakeS3Error(S3ErrorCode::kSignatureDoesNotMatch,
                       "the signature does not match the request and the secret access key");
  }
  return RequestSignature{std::move(authorization.access_key_id), key, std::string(timestamp),
                          std::move(authorization.signature), std::string(*payload_hash)};
}

bool AreSecretsEqual(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace deed
