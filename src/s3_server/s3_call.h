// The state of one request, and the parsing of the headers and parameters that handlers share.
#pragma once

#include <cstdint>
#include <optional>
#include <pugixml.hpp>
#include <string>
#include <string_view>

#include "net/url.h"
#include "s3_server/authentication.h"
#include "s3_server/object_headers.h"
#include "s3_server/request_body.h"
#include "s3_server/s3_backend.h"

namespace deed {

inline constexpr size_t kMaxS3KeyBytes = 1024;

struct S3Call {
  std::optional<std::string_view> FindHeader(std::string_view name) const {
    return deed::FindHeader(request.exchange.GetRequest().headers, name);
  }

  // Returns an empty string for a missing parameter.
  std::string GetParameter(std::string_view name) const {
    return std::string(target.FindParameter(name).value_or(""));
  }

  Result<uint64_t> ParseNumberParameter(std::string_view name, uint64_t default_value) const;
  // Returns the value of a parameter such as max-keys, which is at most, and by default, 1,000.
  Result<uint64_t> ParsePageSize(std::string_view name) const;
  Status CheckEncodingType() const;
  // Applies the request's encoding-type.
  std::string EncodeKey(const std::string& key) const {
    return target.FindParameter("encoding-type") ? PercentEncodePath(key) : key;
  }

  Result<S3WriteCondition> ParseWriteCondition() const;
  Result<HttpHeaders> ParseMetadata() const;
  Result<S3CopySource> ParseCopySource() const;

  // Reads the verified body into `document`, and returns its root, which must be `root_name`.
  Task<Result<pugi::xml_node>> ReadXml(const char* root_name, RequestBodyOptions options,
                                       pugi::xml_document& document) const;

  // Fails only with kResetConnection.
  Task<Status> Respond(HttpResponse response) const;
  // Answers PutObject or UploadPart with the ETag and the verified checksums of `body`.
  Task<Status> RespondToUpload(const S3ObjectInfo& info, const RequestBody& body) const;

  S3Backend& backend;
  S3Request request;
  RequestTarget target;
  RequestSignature signature;
};

// Returns true if the header with the lowercase `name` is stored with an object.
bool IsMetadataHeader(std::string_view name);

// Returns the response header that a query parameter such as response-content-type replaces.
std::optional<std::string_view> FindOverriddenHeader(std::string_view parameter_name);

// The error message names `field`.
Status ValidateObjectKey(std::string_view key, std::string_view field = "key");

}  // namespace deed
