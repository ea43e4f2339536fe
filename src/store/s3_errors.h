// Classification of S3 errors by what the caller should do.
#pragma once

#include <string>

#include "deed/status.h"
#include "net/http_message.h"

namespace deed {

enum class S3Operation {
  kPutObject,
  kGetObject,
  kListObjects,
  kDeleteObjects,
  kGetBucketVersioning,
  kGetBucketLifecycle,
  kCreateSession
};

// Returns the name of `operation` in the S3 API.
std::string_view GetOperationName(S3Operation operation);

// The fields other than `http_status` are empty if the response does not have them.
struct S3Error {
  int http_status = 0;
  std::string code;
  std::string message;
  std::string request_id;
  std::string bucket_region;
  std::string object_size;  // Sent with InvalidRange.
};

// Accepts any body, such as the HTML page of a proxy.
S3Error ParseS3Error(const HttpResponse& response);

// Returns true if newer credentials from the same source may be accepted.
bool IndicatesExpiredCredentials(const S3Error& error);

// Returns true if another server of the store may answer the request differently.
bool IndicatesServerFault(const HttpResponse& response);

// Returns the error that ObjectStore specifies, with a hint if the user can correct the cause.
Status ConvertS3Error(S3Operation operation, const S3Error& error);

}  // namespace deed
