// S3 error codes, carried by Status values.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>
#include <utility>

#include "deed/status.h"

namespace deed {

enum class S3ErrorCode {
  kAccessDenied,
  kAuthorizationHeaderMalformed,
  kAuthorizationQueryParametersError,
  kBadDigest,
  kBucketAlreadyExists,
  kBucketAlreadyOwnedByYou,
  kBucketNotEmpty,
  kConditionalRequestConflict,
  kEntityTooLarge,
  kEntityTooSmall,
  kExpiredToken,
  kIncompleteBody,
  kInternalError,
  kInvalidAccessKeyId,
  kInvalidArgument,
  kInvalidBucketName,
  kInvalidDigest,
  kInvalidPart,
  kInvalidPartOrder,
  kInvalidRange,
  kInvalidRequest,
  kInvalidUri,
  kKeyTooLongError,
  kMalformedTrailerError,
  kMalformedXml,
  kMetadataTooLarge,
  kMethodNotAllowed,
  kMissingContentLength,
  kNoSuchBucket,
  kNoSuchKey,
  kNoSuchUpload,
  kNotImplemented,
  kPreconditionFailed,
  kRequestTimeTooSkewed,
  kServiceUnavailable,
  kSignatureDoesNotMatch,
  kSlowDown,
  kTooManyBuckets,
  kUnexpectedContent,
  kXAmzContentSha256Mismatch,
  kResetConnection,  // The server sends no response.
};

// Returns an error that DescribeS3Error maps back to `error`.
Status MakeS3Error(S3ErrorCode error, std::string_view message);

template <typename First, typename... Others>
Status MakeS3Error(S3ErrorCode error, fmt::format_string<First, Others...> format, First&& first,
                   Others&&... others) {
  return MakeS3Error(
      error, fmt::format(format, std::forward<First>(first), std::forward<Others>(others)...));
}

struct S3ErrorDescription {
  S3ErrorCode error;
  int http_status;
  std::string_view code;
  std::string message;
};

// An error that MakeS3Error did not create is mapped by its StatusCode.
S3ErrorDescription DescribeS3Error(const Status& status);

}  // namespace deed
