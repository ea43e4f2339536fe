#include "s3_server/directory_buckets.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <utility>

#include "s3_server/xml_response.h"
#include "store/directory_bucket.h"

namespace deed {
namespace {

constexpr uint64_t kSessionLifetimeMs = 300'000;

Status CheckSession(const S3Call& call) {
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(ToAbslView(call.FindHeader(kSessionTokenHeader).value_or("")), '/');
  uint64_t expiry_time_ms = 0;
  if (fields.first != call.request.bucket || !absl::SimpleAtoi(fields.second, &expiry_time_ms)) {
    return MakeS3Error(S3ErrorCode::kAccessDenied,
                       "{} must hold a token from CreateSession on this bucket",
                       kSessionTokenHeader);
  }
  if (call.request.exchange.GetLoop().GetWallTimeMs() >= expiry_time_ms) {
    return MakeS3Error(S3ErrorCode::kExpiredToken, "the session has expired");
  }
  return {};
}

Status CheckListing(const S3Call& call) {
  const std::string prefix = call.GetParameter("prefix");
  const std::string delimiter = call.GetParameter("delimiter");
  if (call.target.FindParameter("start-after") || (!prefix.empty() && !prefix.ends_with('/')) ||
      (!delimiter.empty() && delimiter != "/")) {
    return MakeS3Error(S3ErrorCode::kInvalidRequest,
                       "a directory bucket supports no start-after, only the delimiter \"/\", and "
                       "only a prefix that ends with it");
  }
  return {};
}

}  // namespace

std::string DeriveSessionSecret(std::string_view secret_access_key, std::string_view token) {
  return EncodeHex(ViewBytes(ComputeSha256(fmt::format("{} {}", token, secret_access_key))));
}

Status CheckBucketKind(const S3Call& call) {
  const bool is_directory =
      call.backend.SupportsDirectoryBuckets() && IsDirectoryBucket(call.request.bucket);
  const std::string_view service = is_directory ? kDirectoryBucketService : "s3";
  if (call.signature.service != service) {
    return MakeS3Error(S3ErrorCode::kAuthorizationHeaderMalformed,
                       "the service in Credential must be {}", service);
  }
  // The operations on the bucket itself take the credentials of the account.
  const bool needs_session =
      is_directory && (!call.request.key.empty() || call.target.FindParameter("list-type") ||
                       call.target.FindParameter("delete"));
  if (!needs_session) {
    return call.FindHeader(kSessionTokenHeader)
               ? MakeS3Error(S3ErrorCode::kAccessDenied, "the request takes no session")
               : Status();
  }
  DEED_RETURN_IF_ERROR(CheckSession(call));
  return call.target.FindParameter("list-type") ? CheckListing(call) : Status();
}

Task<Status> HandleCreateSession(const S3Call& call) {
  if (call.signature.service != kDirectoryBucketService) {
    co_return MakeS3Error(S3ErrorCode::kNotImplemented,
                          "CreateSession requires a directory bucket");
  }
  DEED_CO_RETURN_IF_ERROR((co_await call.backend.GetBucket(call.request)).status());
  const uint64_t expiry_time_ms =
      call.request.exchange.GetLoop().GetWallTimeMs() + kSessionLifetimeMs;
  const std::string token = fmt::format("{}/{}", call.request.bucket, expiry_time_ms);
  const std::string& access_key_id = call.request.access_key_id;
  const XmlResponse xml("CreateSessionResult");
  const pugi::xml_node credentials = xml.root().append_child("Credentials");
  AppendElement(credentials, "SessionToken", token);
  AppendElement(credentials, "SecretAccessKey",
                DeriveSessionSecret(call.backend.FindSecretKey(access_key_id).value_or(""), token));
  AppendElement(credentials, "AccessKeyId", access_key_id);
  AppendTime(credentials, "Expiration", expiry_time_ms);
  co_return co_await call.Respond(xml.Serialize());
}

}  // namespace deed
