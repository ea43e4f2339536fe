#include "s3_server/authentication.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/directory_buckets.h"
#include "s3_server/s3_error.h"
#include "store/directory_bucket.h"

namespace deed {
namespace {

constexpr uint32_t kMaxUrlLifetimeSeconds = 7 * 24 * 3600;
constexpr std::string_view kCredentialForm = "ID/DATE/REGION/s3/aws4_request";

constexpr auto kSignatureParameters =
    std::to_array<std::string_view>({"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date",
                                     "X-Amz-Expires", "X-Amz-Signature", "X-Amz-SignedHeaders"});

struct Authorization {
  bool IsComplete() const {
    return !signature.empty() && !signed_header_names.empty() && credential.size() == 5 &&
           (credential[3] == "s3" || credential[3] == kDirectoryBucketService) &&
           credential[4] == "aws4_request";
  }

  std::vector<std::string> credential;  // The fields of kCredentialForm.
  std::vector<absl::string_view> signed_header_names;
  std::string signature;
  std::string_view timestamp;
  std::optional<std::string_view> payload_hash;
  std::optional<absl::Duration> lifetime;  // Of a presigned URL.
};

Result<Authorization> ParseHeaderAuthorization(const HttpHeaders& headers) {
  const std::optional<std::string_view> header = FindHeader(headers, "Authorization");
  if (!header) {
    return MakeS3Error(
        S3ErrorCode::kAccessDenied,
        "the request has no Signature Version 4, in the Authorization header or the query");
  }
  Authorization authorization{.timestamp = FindHeader(headers, "x-amz-date").value_or(""),
                              .payload_hash = FindHeader(headers, "x-amz-content-sha256")};
  const std::vector<absl::string_view> fields =
      absl::StrSplit(ToAbslView(*header), absl::ByAnyChar(", "), absl::SkipEmpty());
  for (absl::string_view field : fields) {
    if (absl::ConsumePrefix(&field, "Credential=")) {
      authorization.credential = absl::StrSplit(field, '/');
    } else if (absl::ConsumePrefix(&field, "SignedHeaders=")) {
      authorization.signed_header_names = absl::StrSplit(field, ';');
    } else if (absl::ConsumePrefix(&field, "Signature=")) {
      authorization.signature = std::string(field);
    }
  }
  if (!header->starts_with(kSigningAlgorithm) || !authorization.IsComplete()) {
    return MakeS3Error(S3ErrorCode::kAuthorizationHeaderMalformed,
                       "Authorization must have the form \"{} Credential={}, SignedHeaders=NAMES, "
                       "Signature=HEX\"",
                       kSigningAlgorithm, kCredentialForm);
  }
  return authorization;
}

Result<Authorization> ParseQueryAuthorization(const RequestTarget& target) {
  const auto get = [&](const char* name) {
    return ToAbslView(target.FindParameter(name).value_or(""));
  };
  Authorization authorization{
      .credential = absl::StrSplit(get("X-Amz-Credential"), '/'),
      .signed_header_names = absl::StrSplit(get("X-Amz-SignedHeaders"), ';', absl::SkipEmpty()),
      .signature = std::string(get("X-Amz-Signature")),
      .timestamp = ToStdView(get("X-Amz-Date")),
      .payload_hash = kUnsignedPayload};
  uint32_t lifetime_s = 0;
  if (ToStdView(get("X-Amz-Algorithm")) != kSigningAlgorithm || !authorization.IsComplete() ||
      !absl::SimpleAtoi(get("X-Amz-Expires"), &lifetime_s) || lifetime_s > kMaxUrlLifetimeSeconds) {
    return MakeS3Error(S3ErrorCode::kAuthorizationQueryParametersError,
                       "a presigned URL needs X-Amz-Algorithm={}, X-Amz-Credential={}, "
                       "X-Amz-SignedHeaders, X-Amz-Signature and X-Amz-Expires of at most {}",
                       kSigningAlgorithm, kCredentialForm, kMaxUrlLifetimeSeconds);
  }
  authorization.lifetime = absl::Seconds(lifetime_s);
  return authorization;
}

// Returns the time of signing in milliseconds.
Result<uint64_t> CheckTimestamp(const Authorization& authorization, const SigningScope& scope,
                                uint64_t wall_time_ms) {
  const std::string_view timestamp = authorization.timestamp;
  absl::Time time;
  if (!absl::ParseTime("%E4Y%m%dT%H%M%SZ", ToAbslView(timestamp), &time, nullptr)) {
    return MakeS3Error(S3ErrorCode::kAccessDenied,
                       "x-amz-date {} must have the form YYYYMMDDTHHMMSSZ", QuoteText(timestamp));
  }
  if (timestamp.substr(0, 8) != scope.date) {
    return MakeS3Error(S3ErrorCode::kAuthorizationHeaderMalformed,
                       "the date of Credential differs from x-amz-date");
  }
  const absl::Duration age = absl::FromUnixMillis(static_cast<int64_t>(wall_time_ms)) - time;
  if (authorization.lifetime && age > *authorization.lifetime) {
    return MakeS3Error(S3ErrorCode::kAccessDenied, "the presigned URL has expired");
  }
  if ((authorization.lifetime ? -age : absl::AbsDuration(age)) >
      absl::Minutes(kMaxClockSkewMinutes)) {
    return MakeS3Error(S3ErrorCode::kRequestTimeTooSkewed,
                       "x-amz-date differs from the server's time {} by more than {} minutes",
                       FormatSigningTimestamp(wall_time_ms), kMaxClockSkewMinutes);
  }
  return static_cast<uint64_t>(absl::ToUnixMillis(time));
}

Result<HttpHeaders> SelectSignedHeaders(const HttpHeaders& headers,
                                        const std::vector<absl::string_view>& signed_names) {
  const absl::flat_hash_set<absl::string_view> name_set(signed_names.begin(), signed_names.end());
  HttpHeaders signed_headers;
  for (const auto& [name, value] : headers) {
    std::string lowercase_name = absl::AsciiStrToLower(name);
    if (name_set.contains(lowercase_name)) {
      signed_headers.emplace_back(std::move(lowercase_name), value);
    } else if (lowercase_name == "host" || lowercase_name.starts_with("x-amz-")) {
      return MakeS3Error(S3ErrorCode::kAccessDenied, "header {} must be signed", QuoteText(name));
    }
  }
  return signed_headers;
}

// Returns the x-amz-content-sha256 that the body must match. A presigned URL states it in a signed
// header or parameter, while `signed_hash`, that of the canonical request, is UNSIGNED-PAYLOAD.
Result<std::string> GetPayloadHash(std::string_view signed_hash, const HttpHeaders& headers,
                                   const RequestTarget& target) {
  std::string hash(signed_hash);
  for (const auto* fields : {&headers, &target.parameters}) {
    for (const auto& [name, value] : *fields) {
      if (!absl::EqualsIgnoreCase(name, "x-amz-content-sha256") || value == kUnsignedPayload) {
        continue;
      }
      if (hash != kUnsignedPayload && hash != value) {
        return MakeS3Error(S3ErrorCode::kInvalidArgument,
                           "x-amz-content-sha256 has several values");
      }
      hash = value;
    }
  }
  return hash;
}

}  // namespace

Result<RequestSignature> AuthenticateRequest(S3Backend& backend, const HttpRequestHead& head,
                                             const RequestTarget& target, uint64_t wall_time_ms) {
  const bool is_presigned = target.FindParameter("X-Amz-Signature").has_value();
  DEED_ASSIGN_OR_RETURN(Authorization authorization, is_presigned
                                                         ? ParseQueryAuthorization(target)
                                                         : ParseHeaderAuthorization(head.headers));
  const std::string& access_key_id = authorization.credential[0];
  const SigningScope scope{.date = authorization.credential[1],
                           .region = authorization.credential[2],
                           .service = authorization.credential[3]};
  const std::optional<std::string> secret = backend.FindSecretKey(access_key_id);
  if (!secret) {
    return MakeS3Error(S3ErrorCode::kInvalidAccessKeyId, "access key id {} does not exist",
                       QuoteText(access_key_id));
  }
  DEED_ASSIGN_OR_RETURN(const uint64_t signing_time_ms,
                        CheckTimestamp(authorization, scope, wall_time_ms));
  if (!authorization.payload_hash) {
    return MakeS3Error(S3ErrorCode::kInvalidRequest,
                       "the request has no x-amz-content-sha256 header");
  }
  DEED_ASSIGN_OR_RETURN(const HttpHeaders signed_headers,
                        SelectSignedHeaders(head.headers, authorization.signed_header_names));
  DEED_ASSIGN_OR_RETURN(
      const CanonicalRequest canonical_request,
      BuildCanonicalRequest(head.method, head.target, signed_headers, *authorization.payload_hash));
  thread_local SigningKeyCache key_cache;
  const std::optional<std::string_view> token = FindHeader(head.headers, kSessionTokenHeader);
  const SigningKey& key =
      key_cache.GetKey(token ? DeriveSessionSecret(*secret, *token) : *secret, scope);
  if (!AreSecretsEqual(key.SignRequest(authorization.timestamp, canonical_request),
                       authorization.signature)) {
    return MakeS3Error(S3ErrorCode::kSignatureDoesNotMatch,
                       "the signature does not match the request and the secret access key of {}",
                       QuoteText(access_key_id));
  }
  DEED_ASSIGN_OR_RETURN(std::string payload_hash,
                        GetPayloadHash(*authorization.payload_hash, head.headers, target));
  return RequestSignature{access_key_id,
                          key,
                          std::string(authorization.timestamp),
                          std::move(authorization.signature),
                          std::move(payload_hash),
                          is_presigned ? std::nullopt : std::optional(signing_time_ms),
                          scope.service,
                          *secret};
}

bool IsSignatureParameter(std::string_view name) {
  return std::ranges::count(kSignatureParameters, name) > 0;
}

bool AreSecretsEqual(std::string_view a, std::string_view b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace deed
