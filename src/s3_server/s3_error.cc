#include "s3_server/s3_error.h"

#include <algorithm>
#include <array>

#include "base/errors.h"

namespace deed {
namespace {

struct ErrorType {
  S3Error error;
  int http_status;
  std::string_view code;
};

constexpr auto kErrorTypes = std::to_array<ErrorType>({
    {S3Error::kAccessDenied, 403, "AccessDenied"},
    {S3Error::kAuthorizationHeaderMalformed, 400, "AuthorizationHeaderMalformed"},
    {S3Error::kBadDigest, 400, "BadDigest"},
    {S3Error::kBucketAlreadyOwnedByYou, 409, "BucketAlreadyOwnedByYou"},
    {S3Error::kBucketNotEmpty, 409, "BucketNotEmpty"},
    {S3Error::kConditionalRequestConflict, 409, "ConditionalRequestConflict"},
    {S3Error::kEntityTooLarge, 400, "EntityTooLarge"},
    {S3Error::kEntityTooSmall, 400, "EntityTooSmall"},
    {S3Error::kIncompleteBody, 400, "IncompleteBody"},
    {S3Error::kInternalError, 500, "InternalError"},
    {S3Error::kInvalidAccessKeyId, 403, "InvalidAccessKeyId"},
    {S3Error::kInvalidArgument, 400, "InvalidArgument"},
    {S3Error::kInvalidBucketName, 400, "InvalidBucketName"},
    {S3Error::kInvalidDigest, 400, "InvalidDigest"},
    {S3Error::kInvalidPart, 400, "InvalidPart"},
    {S3Error::kInvalidPartOrder, 400, "InvalidPartOrder"},
    {S3Error::kInvalidRange, 416, "InvalidRange"},
    {S3Error::kInvalidRequest, 400, "InvalidRequest"},
    {S3Error::kKeyTooLongError, 400, "KeyTooLongError"},
    {S3Error::kMalformedXml, 400, "MalformedXML"},
    {S3Error::kMetadataTooLarge, 400, "MetadataTooLarge"},
    {S3Error::kMethodNotAllowed, 405, "MethodNotAllowed"},
    {S3Error::kNoSuchBucket, 404, "NoSuchBucket"},
    {S3Error::kNoSuchKey, 404, "NoSuchKey"},
    {S3Error::kNoSuchUpload, 404, "NoSuchUpload"},
    {S3Error::kNotImplemented, 501, "NotImplemented"},
    {S3Error::kPreconditionFailed, 412, "PreconditionFailed"},
    {S3Error::kRequestTimeTooSkewed, 403, "RequestTimeTooSkewed"},
    {S3Error::kServiceUnavailable, 503, "ServiceUnavailable"},
    {S3Error::kSignatureDoesNotMatch, 403, "SignatureDoesNotMatch"},
    {S3Error::kSlowDown, 503, "SlowDown"},
    {S3Error::kTooManyBuckets, 400, "TooManyBuckets"},
    {S3Error::kXAmzContentSha256Mismatch, 400, "XAmzContentSHA256Mismatch"},
    {S3Error::kResetConnection, 0, "ResetConnection"},
});

// The message of a Status from MakeS3Error is the code, this separator and the text.
constexpr std::string_view kSeparator = " (S3): ";

const ErrorType& GetErrorType(S3Error error) {
  const auto* type = std::ranges::find(kErrorTypes, error, &ErrorType::error);
  DEED_CHECK(type != kErrorTypes.end());
  return *type;
}

S3Error ConvertStatusCode(StatusCode code) {
  switch (code) {
    case StatusCode::kInvalidArgument:
      return S3Error::kInvalidArgument;
    case StatusCode::kTooLarge:
      return S3Error::kEntityTooLarge;
    case StatusCode::kNotFound:
      return S3Error::kNoSuchKey;
    case StatusCode::kOverloaded:
      return S3Error::kSlowDown;
    case StatusCode::kUnavailable:
      return S3Error::kServiceUnavailable;
    default:
      return S3Error::kInternalError;
  }
}

}  // namespace

Status MakeS3Error(S3Error error, std::string_view message) {
  const ErrorType& type = GetErrorType(error);
  const bool is_client_error = type.http_status / 100 == 4;
  return MakeError(is_client_error ? StatusCode::kInvalidArgument : StatusCode::kUnavailable,
                   "{}{}{}", type.code, kSeparator, message);
}

S3ErrorDescription DescribeS3Error(const Status& status) {
  std::string_view message = status.message();
  const std::string_view code = message.substr(0, message.find(kSeparator));
  const auto* type = std::ranges::find(kErrorTypes, code, &ErrorType::code);
  if (type != kErrorTypes.end() && code != message) {
    message.remove_prefix(code.size() + kSeparator.size());
  } else {
    type = &GetErrorType(ConvertStatusCode(status.code()));
  }
  return {type->error, type->http_status, type->code, std::string(message)};
}

}  // namespace deed
