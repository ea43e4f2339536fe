// The server side of the S3 protocol, over an S3Backend.
#pragma once

#include <string>

#include "net/http_server.h"
#include "net/url.h"
#include "runtime/task.h"
#include "s3_server/s3_backend.h"

namespace deed {

struct S3ServerOptions {
  // DNS names, separated by commas. A Host of BUCKET.DOMAIN selects the virtual-host style; any
  // other, the path style.
  std::string domain = "localhost";
};

// What a request addresses. Either field may be empty.
struct S3Resource {
  std::string bucket;
  std::string key;
  bool has_unknown_domain = false;  // See S3Request.
};

// `target` is the parsed target of `head`.
S3Resource GetResource(const S3ServerOptions& options, const HttpRequestHead& head,
                       const RequestTarget& target);

// Authenticates, executes and answers one request. Thread-safe.
Task<> ServeS3Request(S3Backend& backend, const S3ServerOptions& options, HttpExchange& exchange);

// Applies S3's rules for the name of a new bucket.
Status ValidateBucketName(const std::string& name);

}  // namespace deed
