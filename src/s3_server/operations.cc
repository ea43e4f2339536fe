#include "s3_server/operations.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/directory_buckets.h"
#include "s3_server/handlers.h"

namespace deed {
namespace {

// Each entry matches a header or a query parameter: NAME, PREFIX*, or NAME=VALUE for one value.
using Patterns = std::vector<std::string_view>;

enum class Resource { kService, kBucket, kObject };

struct Operation {
  std::string_view name;
  Resource resource = Resource::kObject;
  std::string_view method;
  std::string_view selector = {};  // The pattern of the query parameter that names the operation.
  bool is_copy = false;            // The header x-amz-copy-source names the operation.
  Task<Status> (*handler)(const S3Call&) = nullptr;
  bool reads_body = false;  // Through RequestBody, which honors the headers of GetBodyHeaders.
  Patterns parameters = {};
  Patterns honored_headers = {};
  // The result that these ask for is the same without them.
  Patterns harmless_headers = {};
};

Patterns JoinPatterns(std::initializer_list<Patterns> lists) {
  Patterns patterns;
  for (const Patterns& list : lists) {
    patterns.insert(patterns.end(), list.begin(), list.end());
  }
  return patterns;
}

const Patterns& GetBodyHeaders() {
  static const auto& patterns = *new Patterns{
      "x-amz-checksum-crc32",  "x-amz-checksum-crc32c",        "x-amz-checksum-crc64nvme",
      "x-amz-checksum-md5",    "x-amz-checksum-sha1",          "x-amz-checksum-sha256",
      "x-amz-checksum-sha512", "x-amz-decoded-content-length", "x-amz-sdk-checksum-algorithm",
      "x-amz-trailer"};
  return patterns;
}

// These belong to the signature or describe the client, in any operation.
const Patterns& GetCommonHeaders() {
  static const auto& patterns = *new Patterns{
      "x-amz-content-sha256", "x-amz-date", "x-amz-api-version", "x-amz-request-payer",
      "x-amz-security-token", "x-amz-te",   "x-amz-user-agent",  "x-amz-s3session-token"};
  return patterns;
}

// Every object is private, has no tags, and is in the standard storage class.
Patterns GetObjectDefaults() {
  return {"x-amz-acl=",
          "x-amz-acl=private",
          "x-amz-acl=bucket-owner-full-control",
          "x-amz-acl=bucket-owner-read",
          "x-amz-storage-class=",
          "x-amz-storage-class=STANDARD",
          "x-amz-tagging="};
}

std::vector<Operation> ListMultipartOperations() {
  return {
      {.name = "CreateMultipartUpload",
       .method = "POST",
       .selector = "uploads",
       .handler = HandleCreateUpload,
       .honored_headers = {"x-amz-checksum-algorithm", "x-amz-meta-*"},
       .harmless_headers =
           JoinPatterns({GetObjectDefaults(),
                         {"x-amz-checksum-type=COMPOSITE", "x-amz-checksum-type=FULL_OBJECT"}})},
      {.name = "UploadPartCopy",
       .method = "PUT",
       .selector = "uploadId",
       .is_copy = true,
       .handler = HandleUploadPartCopy,
       .parameters = {"partNumber"},
       .honored_headers = {"x-amz-copy-source", "x-amz-copy-source-if-match",
                           "x-amz-copy-source-range"}},
      {.name = "UploadPart",
       .method = "PUT",
       .selector = "uploadId",
       .handler = HandleUploadPart,
       .reads_body = true,
       .parameters = {"partNumber"}},
      {.name = "ListParts",
       .method = "GET",
       .selector = "uploadId",
       .handler = HandleListParts,
       .parameters = {"max-parts", "part-number-marker"}},
      {.name = "CompleteMultipartUpload",
       .method = "POST",
       .selector = "uploadId",
       .handler = HandleCompleteUpload,
       .reads_body = true,
       .honored_headers = {"if-match", "if-none-match=*", "x-amz-checksum-type=COMPOSITE",
                           "x-amz-checksum-type=FULL_OBJECT", "x-amz-mp-object-size"}},
      {.name = "AbortMultipartUpload",
       .method = "DELETE",
       .selector = "uploadId",
       .handler = HandleAbortUpload},
      {.name = "ListMultipartUploads",
       .resource = Resource::kBucket,
       .method = "GET",
       .selector = "uploads",
       .handler = HandleListUploads,
       .parameters = {"delimiter=", "encoding-type", "key-marker", "max-uploads", "prefix",
                      "upload-id-marker"}},
  };
}

std::vector<Operation> ListObjectOperations() {
  const Operation get_object{
      .name = "GetObject",
      .method = "GET",
      .handler = HandleGetObject,
      .parameters = {"response-cache-control", "response-content-disposition",
                     "response-content-encoding", "response-content-language",
                     "response-content-type", "response-expires"},
      .honored_headers = {"range", "if-match", "if-modified-since", "if-none-match", "if-range",
                          "if-unmodified-since"},
      // Only the header returns checksums, not the parameter of a presigned URL.
      .harmless_headers = {"x-amz-checksum-mode"}};
  Operation head_object = get_object;
  head_object.name = "HeadObject";
  head_object.method = "HEAD";
  return {
      {.name = "CopyObject",
       .method = "PUT",
       .is_copy = true,
       .handler = HandleCopyObject,
       .honored_headers = {"if-match", "if-none-match=*", "x-amz-copy-source",
                           "x-amz-copy-source-if-match", "x-amz-meta-*",
                           "x-amz-metadata-directive"},
       .harmless_headers =
           JoinPatterns({GetObjectDefaults(),
                         {"x-amz-object-annotation-directive", "x-amz-tagging-directive"}})},
      {.name = "PutObject",
       .method = "PUT",
       .handler = HandlePutObject,
       .reads_body = true,
       .honored_headers = {"if-match", "if-none-match=*", "x-amz-meta-*"},
       .harmless_headers = GetObjectDefaults()},
      {.name = "GetObjectTagging",
       .method = "GET",
       .selector = "tagging",
       .handler = HandleGetObjectTagging},
      get_object,
      head_object,
      {.name = "DeleteObject",
       .method = "DELETE",
       .handler = HandleDeleteObject,
       .harmless_headers = {"x-amz-bypass-governance-retention"}},
  };
}

std::vector<Operation> ListBucketOperations() {
  constexpr Resource kBucket = Resource::kBucket;
  return {
      {.name = "GetBucketVersioning",
       .resource = kBucket,
       .method = "GET",
       .selector = "versioning",
       .handler = HandleGetBucketVersioning},
      {.name = "CreateSession",
       .resource = kBucket,
       .method = "GET",
       .selector = "session",
       .handler = HandleCreateSession,
       .harmless_headers = {"x-amz-create-session-mode=ReadWrite"}},
      {.name = "GetBucketLocation",
       .resource = kBucket,
       .method = "GET",
       .selector = "location",
       .handler = HandleGetBucketLocation},
      {.name = "ListObjectsV2",
       .resource = kBucket,
       .method = "GET",
       .selector = "list-type=2",
       .handler = HandleListObjects,
       .parameters = {"continuation-token", "delimiter", "encoding-type", "fetch-owner", "max-keys",
                      "prefix", "start-after"},
       .harmless_headers = {"x-amz-optional-object-attributes=RestoreStatus"}},
      {.name = "ListObjects",
       .resource = kBucket,
       .method = "GET",
       .handler = HandleListObjects,
       .parameters = {"delimiter", "encoding-type", "list-type=1", "marker", "max-keys", "prefix"},
       .harmless_headers = {"x-amz-optional-object-attributes=RestoreStatus"}},
      {.name = "DeleteObjects",
       .resource = kBucket,
       .method = "POST",
       .selector = "delete",
       .handler = HandleDeleteObjects,
       .reads_body = true,
       .harmless_headers = {"x-amz-bypass-governance-retention"}},
      {.name = "CreateBucket",
       .resource = kBucket,
       .method = "PUT",
       .handler = HandleCreateBucket,
       .reads_body = true,
       .harmless_headers = {"x-amz-acl=", "x-amz-acl=private", "x-amz-bucket-namespace=global",
                            "x-amz-bucket-object-lock-enabled=false",
                            "x-amz-object-ownership=BucketOwnerEnforced"}},
      {.name = "HeadBucket", .resource = kBucket, .method = "HEAD", .handler = HandleHeadBucket},
      {.name = "DeleteBucket",
       .resource = kBucket,
       .method = "DELETE",
       .handler = HandleDeleteBucket},
      {.name = "ListBuckets",
       .resource = Resource::kService,
       .method = "GET",
       .handler = HandleListBuckets,
       .parameters = {"continuation-token", "max-buckets", "prefix"}},
  };
}

// The first match applies, so an operation with a selector precedes the one without.
const std::vector<Operation>& GetOperations() {
  static const auto& operations = *[] {
    auto* all = new std::vector<Operation>();
    for (const auto& group :
         {ListMultipartOperations(), ListObjectOperations(), ListBucketOperations()}) {
      all->insert(all->end(), group.begin(), group.end());
    }
    return all;
  }();
  return operations;
}

bool MatchesPattern(std::string_view pattern, std::string_view name, std::string_view value) {
  if (const size_t index = pattern.find('='); index != std::string_view::npos) {
    return name == pattern.substr(0, index) &&
           absl::EqualsIgnoreCase(ToAbslView(value), ToAbslView(pattern.substr(index + 1)));
  }
  return pattern.ends_with('*') ? name.starts_with(pattern.substr(0, pattern.size() - 1))
                                : name == pattern;
}

bool MatchesAny(const Patterns& patterns, std::string_view name, std::string_view value) {
  return std::ranges::any_of(
      patterns, [&](std::string_view pattern) { return MatchesPattern(pattern, name, value); });
}

// S3 ignores the other headers too, or stores them as metadata, as ParseMetadata does.
bool AffectsS3(std::string_view header_name) {
  return header_name.starts_with("x-amz-") || header_name.starts_with("if-") ||
         header_name == "range" || header_name == "content-range";
}

Result<const Operation*> FindOperation(const S3Call& call) {
  const std::string& method = call.request.exchange.GetRequest().method;
  const Resource container = call.request.bucket.empty() ? Resource::kService : Resource::kBucket;
  const Resource resource = call.request.key.empty() ? container : Resource::kObject;
  const auto& parameters = call.target.parameters;
  for (const Operation& operation : GetOperations()) {
    const auto is_selector = [&](const auto& parameter) {
      return MatchesPattern(operation.selector, parameter.first, parameter.second);
    };
    if (operation.resource == resource && operation.method == method &&
        (operation.selector.empty() || std::ranges::any_of(parameters, is_selector)) &&
        (!operation.is_copy || call.FindHeader("x-amz-copy-source"))) {
      return &operation;
    }
  }
  if (parameters.empty()) {
    return MakeS3Error(S3ErrorCode::kMethodNotAllowed, "the resource does not allow {}", method);
  }
  return MakeS3Error(S3ErrorCode::kNotImplemented, "{} with the parameter {} is not supported",
                     method, QuoteText(parameters.front().first));
}

Status CheckParameters(const Operation& operation, const RequestTarget& target) {
  for (const auto& [name, value] : target.parameters) {
    if (MatchesPattern(operation.selector, name, value) ||
        MatchesAny(operation.parameters, name, value)) {
      if (target.FindParameter(name) != value) {
        return MakeS3Error(S3ErrorCode::kInvalidArgument, "parameter {} has several values", name);
      }
      continue;
    }
    // Presigners move headers into the query, in any case.
    const std::string header_name = absl::AsciiStrToLower(name);
    if (name != "x-id" && !IsSignatureParameter(name) &&
        !MatchesAny(GetCommonHeaders(), header_name, value) &&
        !MatchesAny(operation.harmless_headers, header_name, value)) {
      return MakeS3Error(S3ErrorCode::kNotImplemented,
                         "{} does not support the parameter {} with the value {}", operation.name,
                         QuoteText(name), QuoteText(value));
    }
  }
  return {};
}

Status CheckHeaders(const Operation& operation, const HttpHeaders& headers) {
  for (const auto& [original_name, value] : headers) {
    const std::string name = absl::AsciiStrToLower(original_name);
    if (!AffectsS3(name) || MatchesAny(GetCommonHeaders(), name, value)) {
      continue;
    }
    if (MatchesAny(operation.honored_headers, name, value) ||
        (operation.reads_body && MatchesAny(GetBodyHeaders(), name, value))) {
      // Handlers read the first value.
      if (!IsMetadataHeader(name) && FindHeader(headers, name) != value) {
        return MakeS3Error(S3ErrorCode::kInvalidArgument, "header {} has several values", name);
      }
    } else if (!MatchesAny(operation.harmless_headers, name, value)) {
      // The value is omitted, because it may be an encryption key.
      return MakeS3Error(S3ErrorCode::kNotImplemented,
                         "{} does not support the header {}, or its value", operation.name,
                         QuoteText(name));
    }
  }
  return {};
}

}  // namespace

Task<Status> ExecuteOperation(const S3Call& call) {
  HttpExchange& exchange = call.request.exchange;
  DEED_CO_ASSIGN_OR_RETURN(const Operation* operation, FindOperation(call));
  DEED_CO_RETURN_IF_ERROR(CheckBucketKind(call));
  DEED_CO_RETURN_IF_ERROR(CheckParameters(*operation, call.target));
  DEED_CO_RETURN_IF_ERROR(CheckHeaders(*operation, exchange.GetRequest().headers));
  if (!operation->reads_body && exchange.GetContentLength() != 0) {
    DEED_CO_ASSIGN_OR_RETURN(const Cord first_byte, co_await exchange.ReadBodyPiece(1));
    if (!first_byte.empty()) {
      co_return MakeS3Error(S3ErrorCode::kUnexpectedContent, "{} takes no body", operation->name);
    }
  }
  co_return co_await operation->handler(call);
}

}  // namespace deed
