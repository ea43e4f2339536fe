#include "store/s3_errors.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <array>
#include <pugixml.hpp>

#include "base/errors.h"
#include "base/names.h"
#include "store/store_error.h"

namespace deed {
namespace {

constexpr size_t kMaxErrorBodyBytes = size_t{64} << 10;

constexpr std::string_view kCredentialsHint = "check the access key id and the secret access key";
constexpr std::string_view kTokenHint = "renew the credentials and their session token";
constexpr std::string_view kPermissionsHint =
    "check the credentials, and that they allow s3:GetObject, s3:ListBucket and, for writers, "
    "s3:PutObject, s3:DeleteObject, s3:GetBucketVersioning and s3:GetLifecycleConfiguration; "
    "SSE-KMS also needs kms:Decrypt and kms:GenerateDataKey";
constexpr std::string_view kRegionHint = "check the region (AWS_REGION) and the endpoint";
constexpr std::string_view kBucketHint = "create the bucket or correct the pool URL";
constexpr std::string_view kKmsKeyHint = "check that the bucket's KMS key exists and is enabled";
constexpr std::string_view kArchiveHint =
    "restore the object, and remove the rules that archive objects under the pool's prefix";

struct Diagnosis {
  StatusCode status_code;
  std::string_view hint;
  StoreErrorKind kind = StoreErrorKind::kOtherResponse;
};

constexpr Diagnosis kThrottled{StatusCode::kOverloaded, "", StoreErrorKind::kThrottled};
constexpr Diagnosis kBodyTooLarge{StatusCode::kMisconfigured,
                                  "raise the body size limit of the store or of its proxy",
                                  StoreErrorKind::kBodyTooLarge};
constexpr Diagnosis kStorageFull{StatusCode::kUnavailable,
                                 "free space in the store or raise the bucket's quota",
                                 StoreErrorKind::kStorageFull};

using CodeDiagnosis = std::pair<std::string_view, Diagnosis>;

constexpr auto kCodeDiagnoses = std::to_array<CodeDiagnosis>({
    {"AccessDenied", {StatusCode::kPermissionDenied, kPermissionsHint}},
    {"InvalidAccessKeyId", {StatusCode::kPermissionDenied, kCredentialsHint}},
    {"SignatureDoesNotMatch", {StatusCode::kPermissionDenied, kCredentialsHint}},
    {"ExpiredToken", {StatusCode::kPermissionDenied, kTokenHint}},
    {"InvalidToken", {StatusCode::kPermissionDenied, kTokenHint}},
    {"InvalidTokenId", {StatusCode::kPermissionDenied, kTokenHint}},
    {"TokenRefreshRequired", {StatusCode::kPermissionDenied, kTokenHint}},
    // The client signs the next request with the store's time, so a retry can succeed.
    {"RequestTimeTooSkewed", {StatusCode::kUnavailable, "synchronize the clock of this machine"}},
    {"NoSuchBucket", {StatusCode::kMisconfigured, kBucketHint}},
    {"InvalidBucketName", {StatusCode::kMisconfigured, kBucketHint}},
    {"AuthorizationHeaderMalformed", {StatusCode::kMisconfigured, kRegionHint}},
    {"IllegalLocationConstraintException", {StatusCode::kMisconfigured, kRegionHint}},
    {"InvalidRegion", {StatusCode::kMisconfigured, kRegionHint}},
    {"EntityTooLarge", kBodyTooLarge},
    {"MaxMessageLengthExceeded", kBodyTooLarge},
    {"QuotaExceeded", kStorageFull},
    {"XMinioAdminBucketQuotaExceeded", kStorageFull},
    {"InvalidObjectState", {StatusCode::kMisconfigured, kArchiveHint}},
    {"KMS.DisabledException", {StatusCode::kMisconfigured, kKmsKeyHint}},
    {"KMS.KMSInvalidStateException", {StatusCode::kMisconfigured, kKmsKeyHint}},
    {"KMS.NotFoundException", {StatusCode::kMisconfigured, kKmsKeyHint}},
    {"KMS.ThrottlingException", kThrottled},
    {"Throttling", kThrottled},
    {"ThrottlingException", kThrottled},
    {"RequestThrottled", kThrottled},
    {"SlowDown", kThrottled},
    {"SlowDownRead", kThrottled},
    {"SlowDownWrite", kThrottled},
    {"RequestLimitExceeded", kThrottled},
    {"TooManyRequests", kThrottled},
});

// The codes of a 400 for a request that was delayed, truncated or damaged in transit, or that met a
// temporary fault of KMS. A 400 without a code comes from an HTTP parser or a proxy, which also
// answer so on a connection that an earlier request has left with unread bytes.
constexpr auto kTransientBadRequestCodes = std::to_array<std::string_view>({
    "",
    "BadDigest",
    "IncompleteBody",
    "InvalidDigest",
    "KMS.DependencyTimeoutException",
    "KMS.KMSInternalException",
    "KMS.KeyUnavailableException",
    "PriorRequestNotComplete",
    "RequestTimeout",
    "RequestTimeoutException",
    "XAmzContentChecksumMismatch",
    "XAmzContentSHA256Mismatch",
});

Diagnosis DiagnoseHttpStatus(const S3Error& error) {
  switch (error.http_status) {
    case 301:
    case 308:
      return {StatusCode::kMisconfigured, kRegionHint};
    case 302:
    case 307:  // S3 redirects while its DNS records change, so the same endpoint works later.
      return {StatusCode::kUnavailable, kRegionHint};
    case 400:
      if (std::ranges::count(kTransientBadRequestCodes, error.code) > 0) {
        return {StatusCode::kUnavailable, ""};
      }
      return {StatusCode::kMisconfigured,
              "check the store options, the bucket's settings and any proxy"};
    case 401:
    case 403:
      return {StatusCode::kPermissionDenied, kPermissionsHint};
    case 404:
      return {StatusCode::kUnavailable, "check that the endpoint serves the S3 API"};
    case 413:
      return kBodyTooLarge;
    case 429:
      return kThrottled;
    case 501:
      return {StatusCode::kMisconfigured, "use a store that implements this request"};
    case 507:
      return kStorageFull;
    default:
      return {StatusCode::kUnavailable, ""};
  }
}

Diagnosis Diagnose(S3Operation operation, const S3Error& error) {
  // A 404 without this code can come from a proxy or a missing bucket, and proves no absence.
  const bool is_key_absent = error.http_status == 404 && error.code == "NoSuchKey";
  if (operation == S3Operation::kGetObject && is_key_absent) {
    return {StatusCode::kMissingObject, ""};
  }
  if (operation == S3Operation::kPutObject &&
      (is_key_absent || error.http_status == 409 || error.http_status == 412)) {
    return {StatusCode::kPreconditionFailed, ""};
  }
  const auto* found = std::ranges::find(kCodeDiagnoses, error.code, &CodeDiagnosis::first);
  if (found != kCodeDiagnoses.end()) {
    return found->second;
  }
  // A store or a proxy that does not know the request gives this answer to every try.
  if (operation == S3Operation::kGetBucketLifecycle &&
      (error.http_status == 404 || error.http_status == 405)) {
    return {StatusCode::kPermissionDenied, "the store or a proxy rejects this request"};
  }
  return DiagnoseHttpStatus(error);
}

}  // namespace

std::string_view GetOperationName(S3Operation operation) {
  constexpr std::array kNames = {"PutObject",           "GetObject",
                                 "ListObjectsV2",       "DeleteObjects",
                                 "GetBucketVersioning", "GetBucketLifecycleConfiguration",
                                 "CreateSession"};
  return kNames.at(static_cast<size_t>(operation));
}

S3Error ParseS3Error(const HttpResponse& response) {
  std::string body(response.body.Subcord(0, kMaxErrorBodyBytes));
  pugi::xml_document document;
  const pugi::xml_node root = document.load_buffer_inplace(body.data(), body.size())
                                  ? document.child("Error")
                                  : pugi::xml_node();
  return {
      .http_status = response.status,
      .code = root.child_value("Code"),
      .message = root.child_value("Message"),
      .request_id = std::string(
          FindHeader(response.headers, "x-amz-request-id").value_or(root.child_value("RequestId"))),
      .bucket_region = std::string(
          FindHeader(response.headers, "x-amz-bucket-region").value_or(root.child_value("Region"))),
      .object_size = root.child_value("ActualObjectSize")};
}

// MinIO reports expired temporary credentials as InvalidAccessKeyId.
bool IndicatesExpiredCredentials(const S3Error& error) {
  return error.code == "InvalidAccessKeyId" ||
         Diagnose(S3Operation::kGetObject, error).hint == kTokenHint;
}

bool IndicatesServerFault(const HttpResponse& response) {
  if (response.status < 500) {
    return false;
  }
  const Diagnosis diagnosis = Diagnose(S3Operation::kGetObject, ParseS3Error(response));
  return diagnosis.status_code == StatusCode::kUnavailable &&
         diagnosis.kind == StoreErrorKind::kOtherResponse;
}

Status ConvertS3Error(S3Operation operation, const S3Error& error) {
  const Diagnosis diagnosis = Diagnose(operation, error);
  std::string message = absl::StrCat("HTTP ", error.http_status);
  if (!error.code.empty()) {
    absl::StrAppend(&message, ", code ", QuoteText(error.code));
  }
  if (!error.message.empty()) {
    absl::StrAppend(&message, ", message ", QuoteText(error.message));
  }
  if (!error.request_id.empty()) {
    absl::StrAppend(&message, ", request id ", QuoteText(error.request_id));
  }
  if (diagnosis.hint == kRegionHint && !error.bucket_region.empty()) {
    message += fmt::format("; the bucket is in region {}", QuoteText(error.bucket_region));
  }
  if (!diagnosis.hint.empty()) {
    message += fmt::format("; {}", diagnosis.hint);
  }
  return Status(diagnosis.status_code, std::move(message))
      .WithDetail(StoreError{diagnosis.kind, error.http_status, error.code, error.message,
                             error.request_id});
}

}  // namespace deed
