#include "s3_server/s3_error.h"

#include <algorithm>
#include <array>

#include "base/errors.h"

namespace deed {
namespace {

struct ErrorType {
  S3ErrorCode error;
  int http_status;
  std::string_view code;
};

constexpr auto kErrorTypes = std::to_array<ErrorType>({
    {S3ErrorCode::kAccessDenied, 403, "AccessDenied"},
    {S3ErrorCode::kAuthorizationHeaderMalformed, 400, "AuthorizationHeaderMalformed"},
    {S3ErrorCode::kAuthorizationQueryParametersError, 400, "AuthorizationQueryParametersError"},
    {S3ErrorCode::kBadDigest, 400, "BadDigest"},
    {S3ErrorCode::kBucketAlreadyExists, 409, "BucketAlreadyExists"},
    {S3ErrorCode::kBucketAlreadyOwnedByYou, 409, "BucketAlreadyOwnedByYou"},
    {S3ErrorCode::kBucketNotEmpty, 409, "BucketNotEmpty"},
    {S3ErrorCode::kConditionalRequestConflict, 409, "ConditionalRequestConflict"},
    {S3ErrorCode::kEntityTooLarge, 400, "EntityTooLarge"},
    {S3ErrorCode::kEntityTooSmall, 400, "EntityTooSmall"},
    {S3ErrorCode::kExpiredToken, 400, "ExpiredToken"},
    {S3ErrorCode::kIncompleteBody, 400, "IncompleteBody"},
    {S3ErrorCode::kInternalError, 500, "InternalError"},
    {S3ErrorCode::kInvalidAccessKeyId, 403, "InvalidAccessKeyId"},
    {S3ErrorCode::kInvalidArgument, 400, "InvalidArgument"},
    {S3ErrorCode::kInvalidBucketName, 400, "InvalidBucketName"},
    {S3ErrorCode::kInvalidDigest, 400, "InvalidDigest"},
    {S3ErrorCode::kInvalidPart, 400, "InvalidPart"},
    {S3ErrorCode::kInvalidPartOrder, 400, "InvalidPartOrder"},
    {S3ErrorCode::kInvalidRange, 416, "InvalidRange"},
    {S3ErrorCode::kInvalidRequest, 400, "InvalidRequest"},
    {S3ErrorCode::kInvalidUri, 400, "InvalidURI"},
    {S3ErrorCode::kKeyTooLongError, 400, "KeyTooLongError"},
    {S3ErrorCode::kMalformedTrailerError, 400, "MalformedTrailerError"},
    {S3ErrorCode::kMalformedXml, 400, "MalformedXML"},
    {S3ErrorCode::kMetadataTooLarge, 400, "MetadataTooLarge"},
    {S3ErrorCode::kMethodNotAllowed, 405, "MethodNotAllowed"},
    {S3ErrorCode::kMissingContentLength, 411, "MissingContentLength"},
    {S3ErrorCode::kNoSuchBucket, 404, "NoSuchBucket"},
    {S3ErrorCode::kNoSuchKey, 404, "NoSuchKey"},
    {S3ErrorCode::kNoSuchUpload, 404, "NoSuchUpload"},
    {S3ErrorCode::kNotImplemented, 501, "NotImplemented"},
    {S3ErrorCode::kPreconditionFailed, 412, "PreconditionFailed"},
    {S3ErrorCode::kRequestTimeTooSkewed, 403, "RequestTimeTooSkewed"},
    {S3ErrorCode::kServiceUnavailable, 503, "ServiceUnavailable"},
    {S3ErrorCode::kSignatureDoesNotMatch, 403, "SignatureDoesNotMatch"},
    {S3ErrorCode::kSlowDown, 503, "SlowDown"},
    {S3ErrorCode::kTooManyBuckets, 400, "TooManyBuckets"},
    {S3ErrorCode::kUnexpectedContent, 400, "UnexpectedContent"},
    {S3ErrorCode::kXAmzContentSha256Mismatch, 400, "XAmzContentSHA256Mismatch"},
    {S3ErrorCode::kResetConnection, 0, "ResetConnection"},
});

const ErrorType& GetErrorType(S3ErrorCode error) {
  const auto* type = std::ranges::find(kErrorTypes, error, &ErrorType::error);
  DEED_CHECK(type != kErrorTypes.end());
  return *type;
}

S3ErrorCode ConvertStatusCode(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return S3ErrorCode::kInvalidArgument;
    case StatusCode::kTooLarge:
      return S3ErrorCode::kEntityTooLarge;
    case StatusCode::kNotFound:
      return S3ErrorCode::kNoSuchKey;
    case StatusCode::kOverloaded:
      return S3ErrorCode::kSlowDown;
    case StatusCode::kUnavailable:
      return S3ErrorCode::kServiceUnavailable;
    default:
      return S3ErrorCode::kInternalError;
  }
}

}  // namespace

Status MakeS3Error(S3ErrorCode error, std::string_view message) {
  const ErrorType& type = GetErrorType(error);
  const bool is_client_error = type.http_status / 100 == 4;
  return Status(is_client_error ? StatusCode::kInvalidArgument : StatusCode::kUnavailable,
                std::string(message))
      .WithDetail(error);
}

S3ErrorDescription DescribeS3Error(const Status& status) {
  const auto* error = status.GetDetail<S3ErrorCode>();
  const ErrorType& type =
      GetErrorType(error != nullptr ? *error : ConvertStatusCode(status.code()));
  return {type.error, type.http_status, type.code, status.message()};
}

}  // namespace deed
