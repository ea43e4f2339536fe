#include "s3_server/s3_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/handlers.h"
#include "s3_server/xml_response.h"

namespace deed {
namespace {

enum class Resource { kService, kBucket, kObject };

struct Route {
  Resource resource;
  std::string_view method;
  std::string_view subresource;
  Task<Status> (*handler)(const S3Call&);
};

constexpr auto kRoutes = std::to_array<Route>({
    {Resource::kObject, "PUT", "", HandlePutObject},
    {Resource::kObject, "GET", "", HandleGetObject},
    {Resource::kObject, "HEAD", "", HandleGetObject},
    {Resource::kObject, "DELETE", "", HandleDeleteObject},
    {Resource::kObject, "GET", "tagging", HandleGetObjectTagging},
    {Resource::kObject, "POST", "uploads", HandleCreateUpload},
    {Resource::kObject, "PUT", "uploadId", HandleUploadPart},
    {Resource::kObject, "GET", "uploadId", HandleListParts},
    {Resource::kObject, "POST", "uploadId", HandleCompleteUpload},
    {Resource::kObject, "DELETE", "uploadId", HandleAbortUpload},
    {Resource::kBucket, "GET", "", HandleListObjects},
    {Resource::kBucket, "GET", "uploads", HandleListUploads},
    {Resource::kBucket, "POST", "delete", HandleDeleteObjects},
    {Resource::kBucket, "PUT", "", HandleCreateBucket},
    {Resource::kBucket, "HEAD", "", HandleHeadBucket},
    {Resource::kBucket, "DELETE", "", HandleDeleteBucket},
    {Resource::kBucket, "GET", "versioning", HandleGetBucketVersioning},
    {Resource::kBucket, "GET", "location", HandleGetBucketLocation},
    {Resource::kService, "GET", "", HandleListBuckets},
});

// Any other query parameter selects a subresource, so that an unsupported operation such as
// PUT ?tagging is rejected instead of being executed as a plain PUT.
constexpr auto kArgumentNames = std::to_array<std::string_view>(
    {"continuation-token", "delimiter", "encoding-type", "fetch-owner", "key-marker", "list-type",
     "marker", "max-buckets", "max-keys", "max-parts", "max-uploads", "part-number-marker",
     "prefix", "start-after", "upload-id-marker", "x-id"});

// Presigners move these headers into the query, in any case. Both have no effect here.
constexpr auto kPresignedHeaderNames =
    std::to_array<std::string_view>({"x-amz-checksum-mode", "x-amz-content-sha256"});

// Ignoring one of these would do something else than the client asked for, such as storing
// plaintext, or replacing an object instead of appending to it.
constexpr auto kUnsupportedHeaderPrefixes =
    std::to_array<absl::string_view>({"x-amz-if-match-", "x-amz-object-lock-",
                                      "x-amz-server-side-encryption", "x-amz-write-offset-bytes"});

Status CheckHeadersAreSupported(const HttpHeaders& headers) {
  for (const auto& [name, value] : headers) {
    const auto is_prefix = [&](absl::string_view prefix) {
      return absl::StartsWithIgnoreCase(name, prefix);
    };
    if (std::ranges::any_of(kUnsupportedHeaderPrefixes, is_prefix) ||
        (absl::EqualsIgnoreCase(name, "x-amz-tagging") && !value.empty())) {
      return MakeS3Error(S3ErrorCode::kNotImplemented, "header {} is not supported",
                         QuoteText(name));
    }
  }
  return {};
}

std::string FindSubresource(const RequestTarget& target) {
  if (target.FindParameter("uploadId")) {
    return "uploadId";
  }
  for (const auto& [name, value] : target.parameters) {
    if (std::ranges::count(kArgumentNames, name) == 0 && !IsSignatureParameter(name) &&
        !FindOverriddenHeader(name) &&
        std::ranges::count(kPresignedHeaderNames, absl::AsciiStrToLower(name)) == 0) {
      return name;
    }
  }
  return "";
}

// Returns the bucket of a virtual-host style request.
std::optional<std::string> FindHostBucket(const HttpRequestHead& head, const std::string& domain) {
  const std::string_view authority = FindHeader(head.headers, "Host").value_or("");
  const std::string_view host = authority.substr(0, authority.find(':'));
  if (!host.ends_with("." + domain)) {
    return std::nullopt;
  }
  return std::string(host.substr(0, host.size() - domain.size() - 1));
}

Result<S3Call> ParseCall(S3Backend& backend, const S3ServerOptions& options,
                         HttpExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  S3Request request{.exchange = exchange, .arrival_time = exchange.GetLoop().GetTime()};
  DEED_ASSIGN_OR_RETURN(RequestTarget target, ParseRequestTarget(head.target));
  DEED_ASSIGN_OR_RETURN(
      RequestSignature signature,
      AuthenticateRequest(backend, head, target, exchange.GetLoop().GetWallTimeMs()));
  S3Resource resource = GetResource(options, head, target);
  DEED_RETURN_IF_ERROR(CheckHeadersAreSupported(head.headers));
  request.access_key_id = signature.access_key_id;
  request.signing_time_ms = signature.signing_time_ms;
  request.bucket = std::move(resource.bucket);
  request.key = std::move(resource.key);
  if (!request.bucket.empty() || !request.key.empty()) {
    DEED_RETURN_IF_ERROR(backend.CheckBucket(request.bucket));
  }
  if (!request.key.empty()) {
    DEED_RETURN_IF_ERROR(ValidateObjectKey(request.key));
  }
  return S3Call{backend, std::move(request), std::move(target), std::move(signature)};
}

Task<Status> DispatchRequest(S3Backend& backend, const S3ServerOptions& options,
                             HttpExchange& exchange) {
  DEED_CO_ASSIGN_OR_RETURN(const S3Call call, ParseCall(backend, options, exchange));
  const std::string& method = exchange.GetRequest().method;
  const std::string subresource = FindSubresource(call.target);
  const Resource container = call.request.bucket.empty() ? Resource::kService : Resource::kBucket;
  const Resource resource = call.request.key.empty() ? container : Resource::kObject;
  for (const Route& route : kRoutes) {
    if (route.resource == resource && route.method == method && route.subresource == subresource) {
      co_return co_await route.handler(call);
    }
  }
  if (subresource.empty()) {
    co_return MakeS3Error(S3ErrorCode::kMethodNotAllowed, "the resource does not allow {}", method);
  }
  co_return MakeS3Error(S3ErrorCode::kNotImplemented, "{} with the parameter {} is not supported",
                        method, QuoteText(subresource));
}

}  // namespace

S3Resource GetResource(const S3ServerOptions& options, const HttpRequestHead& head,
                       const RequestTarget& target) {
  const std::optional<std::string> host_bucket = FindHostBucket(head, options.domain);
  return {
      host_bucket.value_or(target.segments.front()),
      absl::StrJoin(target.segments.begin() + (host_bucket ? 0 : 1), target.segments.end(), "/")};
}

Task<> ServeS3Request(S3Backend& backend, const S3ServerOptions& options, HttpExchange& exchange) {
  const Status status = co_await DispatchRequest(backend, options, exchange);
  if (status.ok()) {
    co_return;
  }
  if (const S3ErrorDescription error = DescribeS3Error(status);
      error.error != S3ErrorCode::kResetConnection) {
    HttpResponse response = MakeErrorResponse(error);
    // SDKs correct the skew of their clock with it.
    response.headers.emplace_back("Date", FormatHttpDate(exchange.GetLoop().GetWallTimeMs()));
    // A failure here means that the client has disconnected.
    std::ignore = co_await exchange.Respond(std::move(response));
  }
}

Status ValidateBucketName(const std::string& name) {
  const auto is_alphanumeric = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c);
  };
  const auto is_allowed = [&](char c) { return is_alphanumeric(c) || c == '.' || c == '-'; };
  if (name.size() < 3 || name.size() > 63 || !std::ranges::all_of(name, is_allowed) ||
      !is_alphanumeric(name.front()) || !is_alphanumeric(name.back())) {
    return MakeS3Error(S3ErrorCode::kInvalidBucketName,
                       "bucket name {} must be 3 to 63 lowercase letters, digits, dots and hyphens",
                       QuoteText(name));
  }
  return {};
}

}  // namespace deed
