#include "s3_server/s3_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <arpa/inet.h>

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/operations.h"
#include "s3_server/xml_response.h"

namespace deed {
namespace {

// No operation takes more than 25, and the checks of a request compare each with all others.
constexpr size_t kMaxParameterCount = 100;

constexpr std::array kReservedPrefixes = {"amzn-s3-demo-", "sthree-", "xn--"};
constexpr std::array kReservedSuffixes = {"--ol-s3", "--table-s3", "-s3alias", ".mrap"};

// Returns the Host without its port and without the dot that may end a DNS name.
std::string GetHostName(const HttpRequestHead& head) {
  const std::string host(FindHeader(head.headers, "Host").value_or(""));
  // A bucket's name may have characters that ParseHostPort rejects. An IPv6 address has no domain.
  return host.starts_with('[')
             ? ""
             : std::string(absl::StripSuffix(host.substr(0, host.rfind(':')), "."));
}

bool IsIpv4Address(const std::string& text) {
  in_addr address{};
  return inet_pton(AF_INET, text.c_str(), &address) == 1;
}

bool TransfersContent(const HttpRequestHead& head, const RequestTarget& target) {
  const bool has_upload_id = target.FindParameter("uploadId").has_value();
  if (head.method == "PUT") {
    return has_upload_id || !FindHeader(head.headers, "x-amz-copy-source");
  }
  return head.method == "GET" && !has_upload_id && !target.FindParameter("tagging");
}

Result<S3Call> ParseCall(S3Backend& backend, const S3ServerOptions& options,
                         HttpExchange& exchange) {
  const HttpRequestHead& head = exchange.GetRequest();
  S3Request request{.exchange = exchange, .arrival_time = exchange.GetLoop().GetTime()};
  Result<RequestTarget> parsed_target = ParseRequestTarget(head.target);
  if (!parsed_target.ok()) {
    return MakeS3Error(S3ErrorCode::kInvalidUri, parsed_target.status().message());
  }
  RequestTarget& target = *parsed_target;
  if (target.parameters.size() > kMaxParameterCount) {
    return MakeS3Error(S3ErrorCode::kInvalidUri, "the query has {} parameters; the limit is {}",
                       target.parameters.size(), kMaxParameterCount);
  }
  DEED_ASSIGN_OR_RETURN(
      RequestSignature signature,
      AuthenticateRequest(backend, head, target, exchange.GetLoop().GetWallTimeMs()));
  S3Resource resource = GetResource(options, head, target);
  request.has_unknown_domain = resource.has_unknown_domain;
  request.access_key_id = signature.access_key_id;
  request.secret_key = std::move(signature.secret_key);
  request.signing_time_ms = signature.signing_time_ms;
  request.bucket = std::move(resource.bucket);
  request.key = std::move(resource.key);
  request.transfers_content = !request.key.empty() && TransfersContent(head, target);
  if (!request.bucket.empty() || !request.key.empty()) {
    DEED_RETURN_IF_ERROR(backend.CheckBucket(request.bucket));
    const bool is_write = head.method != "GET" && head.method != "HEAD";
    DEED_RETURN_IF_ERROR(backend.CheckAccess(request, request.bucket, is_write));
  }
  if (!request.key.empty()) {
    DEED_RETURN_IF_ERROR(ValidateObjectKey(request.key));
  }
  return S3Call{backend, std::move(request), std::move(target), std::move(signature)};
}

// Returns `status`, unless the absence of a bucket has caused it.
Task<Status> ReportAbsentBucket(const S3Call& call, Status status) {
  const S3ErrorCode error = DescribeS3Error(status).error;
  // The response to a HEAD has no error code.
  if ((error != S3ErrorCode::kNoSuchKey && error != S3ErrorCode::kNoSuchUpload) ||
      call.request.exchange.GetRequest().method == "HEAD") {
    co_return status;
  }
  std::vector<std::string> buckets;
  if (error == S3ErrorCode::kNoSuchUpload) {  // For a key, the backend has checked it.
    buckets.push_back(call.request.bucket);
  }
  if (call.FindHeader("x-amz-copy-source")) {
    if (const Result<S3CopySource> source = call.ParseCopySource(); source.ok()) {
      buckets.push_back(source->bucket);
    }
  }
  for (const std::string& bucket : buckets) {
    if (co_await call.backend.IsBucketAbsent(call.request, bucket)) {
      co_return MakeNoSuchBucketError(bucket);
    }
  }
  co_return status;
}

Task<Status> DispatchRequest(S3Backend& backend, const S3ServerOptions& options,
                             HttpExchange& exchange) {
  DEED_CO_ASSIGN_OR_RETURN(const S3Call call, ParseCall(backend, options, exchange));
  DEED_CO_RETURN_IF_ERROR(co_await backend.AdmitRequest(call.request));
  Status status = co_await ExecuteOperation(call);
  if (!status.ok()) {
    status = co_await ReportAbsentBucket(call, std::move(status));
  }
  if (status.ok() || !call.request.has_unknown_domain || !call.request.key.empty()) {
    co_return status;
  }
  const S3ErrorDescription error = DescribeS3Error(status);
  co_return MakeS3Error(error.error,
                        "{}; the request was read in path style, because its Host {} is not under "
                        "the server's domain {}",
                        error.message, QuoteText(GetHostName(exchange.GetRequest())),
                        QuoteText(options.domain));
}

}  // namespace

S3Resource GetResource(const S3ServerOptions& options, const HttpRequestHead& head,
                       const RequestTarget& target) {
  const std::string host = GetHostName(head);
  // The longest match applies, because one domain may be under another.
  size_t domain_bytes = 0;
  for (absl::string_view domain : absl::StrSplit(options.domain, ',')) {
    absl::ConsumeSuffix(&domain, ".");
    if (absl::EndsWithIgnoreCase("." + host, "." + std::string(domain))) {
      domain_bytes = std::max(domain_bytes, domain.size());
    }
  }
  if (domain_bytes > 0 && domain_bytes < host.size()) {
    return {host.substr(0, host.size() - domain_bytes - 1), absl::StrJoin(target.segments, "/")};
  }
  return {.bucket = target.segments.front(),
          .key = absl::StrJoin(target.segments.begin() + 1, target.segments.end(), "/"),
          .has_unknown_domain = domain_bytes == 0 && host.contains('.') && !IsIpv4Address(host)};
}

Task<> ServeS3Request(S3Backend& backend, const S3ServerOptions& options, HttpExchange& exchange) {
  const Status status = co_await DispatchRequest(backend, options, exchange);
  backend.RecordResult(exchange.GetRequest(), status);
  if (status.ok()) {
    co_return;
  }
  if (const S3ErrorDescription error = DescribeS3Error(status);
      error.error != S3ErrorCode::kResetConnection) {
    // A failure here means that the client has disconnected.
    std::ignore = co_await exchange.Respond(BuildErrorResponse(exchange, error));
  }
}

Status MakeNoSuchBucketError(const std::string& bucket) {
  return MakeS3Error(S3ErrorCode::kNoSuchBucket, "bucket {} was deleted or renamed",
                     QuoteText(bucket));
}

Status ValidateBucketName(const std::string& name) {
  const auto is_alphanumeric = [](char c) {
    return absl::ascii_islower(c) || absl::ascii_isdigit(c);
  };
  const auto is_allowed = [&](char c) { return is_alphanumeric(c) || c == '.' || c == '-'; };
  if (name.size() < 3 || name.size() > 63 || !std::ranges::all_of(name, is_allowed) ||
      !is_alphanumeric(name.front()) || !is_alphanumeric(name.back()) || name.contains("..") ||
      IsIpv4Address(name)) {
    return MakeS3Error(S3ErrorCode::kInvalidBucketName,
                       "bucket name {} must be 3 to 63 lowercase letters, digits, single dots and "
                       "hyphens, start and end with a letter or digit, and be no IP address",
                       QuoteText(name));
  }
  if (std::ranges::any_of(kReservedPrefixes, [&](auto text) { return name.starts_with(text); }) ||
      std::ranges::any_of(kReservedSuffixes, [&](auto text) { return name.ends_with(text); })) {
    return MakeS3Error(S3ErrorCode::kInvalidBucketName,
                       "bucket name {} has a prefix or suffix that S3 reserves", QuoteText(name));
  }
  return {};
}

}  // namespace deed
