#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <iterator>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "s3_server/checksum.h"
#include "s3_server/handlers.h"
#include "s3_server/xml_response.h"

namespace deed {
namespace {

// Returns whether the object is the one that the ETags or the date in these headers describe.
// Returns nullopt without a valid condition.
std::optional<bool> EvaluateCondition(const S3Call& call, const S3ObjectInfo& info,
                                      std::string_view etag_header_name,
                                      std::string_view date_header_name) {
  if (const std::optional<std::string_view> etags = call.FindHeader(etag_header_name)) {
    return MatchesEtagList(*etags, info.etag);
  }
  return call.FindHeader(date_header_name).and_then(ParseHttpDate).transform([&](int64_t time_s) {
    return std::cmp_less_equal(info.modified_time_ms / 1000, time_s);
  });
}

HttpHeaders BuildObjectHeaders(const S3ObjectInfo& info) {
  HttpHeaders headers = info.metadata;
  if (!FindHeader(headers, "Content-Type")) {
    headers.emplace_back("Content-Type", "binary/octet-stream");
  }
  headers.emplace_back("ETag", QuoteEtag(info.etag));
  headers.emplace_back("Last-Modified", FormatHttpDate(info.modified_time_ms));
  headers.emplace_back("Accept-Ranges", "bytes");
  return headers;
}

// Applies the response-* parameters of the query.
Status OverrideHeaders(const RequestTarget& target, HttpHeaders& headers) {
  for (const auto& [parameter_name, value] : target.parameters) {
    const std::optional<std::string_view> name = FindOverriddenHeader(parameter_name);
    if (!name) {
      continue;
    }
    if (std::ranges::any_of(value, absl::ascii_iscntrl)) {
      return MakeS3Error(S3ErrorCode::kInvalidArgument, "{} has a control character",
                         parameter_name);
    }
    std::erase_if(headers, [&](const auto& header) {
      return absl::EqualsIgnoreCase(header.first, ToAbslView(*name));
    });
    headers.emplace_back(*name, value);
  }
  return {};
}

// A date never matches, because it cannot tell two versions of the same second apart.
bool IsRangeApplicable(const S3Call& call, const S3ObjectInfo& info) {
  const std::optional<std::string_view> validator = call.FindHeader("If-Range");
  return !validator || UnquoteEtag(*validator) == info.etag;
}

HttpResponse MakeInvalidRangeResponse(uint64_t object_size) {
  HttpResponse response = MakeErrorResponse(
      DescribeS3Error(MakeS3Error(S3ErrorCode::kInvalidRange, "the range is not satisfiable")),
      {{"ActualObjectSize", std::to_string(object_size)}});
  response.headers.emplace_back("Content-Range", FormatContentRange({}, object_size));
  return response;
}

// Sends the headers, `response.body`, and then the rest of the object.
Task<Status> WriteResponse(HttpExchange& exchange, HttpResponse response, const S3Object& object) {
  const bool is_head = exchange.GetRequest().method == "HEAD";
  Cord piece =
      object.length > kMaxBodyBytesWithHead ? std::exchange(response.body, Cord()) : Cord();
  uint64_t remaining_bytes = is_head ? 0 : object.length - response.body.size();
  DEED_CO_RETURN_IF_ERROR(co_await exchange.StartResponse(std::move(response), object.length));
  while (remaining_bytes > 0) {
    if (piece.empty()) {
      DEED_CO_ASSIGN_OR_RETURN(piece, co_await object.body->ReadPiece());
    }
    DEED_CHECK(!piece.empty() && piece.size() <= remaining_bytes);
    DEED_CO_ASSIGN_OR_RETURN(
        const uint64_t sent_bytes,
        co_await object.body->WritePiece(exchange, std::exchange(piece, Cord())));
    remaining_bytes -= sent_bytes;
  }
  co_return Status();
}

Task<Status> SendObject(HttpExchange& exchange, HttpResponse response, const S3Object& object) {
  if (exchange.GetRequest().method != "HEAD") {
    DEED_CO_ASSIGN_OR_RETURN(response.body, co_await object.body->ReadPiece());
  }
  AddCommonHeaders(exchange, response);
  const Status status = co_await WriteResponse(exchange, std::move(response), object);
  co_return status.ok() ? status : MakeS3Error(S3ErrorCode::kResetConnection, status.message());
}

}  // namespace

Task<Status> HandleCopyObject(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(const S3WriteCondition condition, call.ParseWriteCondition());
  DEED_CO_ASSIGN_OR_RETURN(S3CopySource source, call.ParseCopySource());
  std::optional<HttpHeaders> metadata;
  const std::string_view directive = call.FindHeader("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    co_return MakeS3Error(S3ErrorCode::kInvalidArgument,
                          "x-amz-metadata-directive must be COPY or REPLACE");
  }
  if (directive == "REPLACE") {
    DEED_CO_ASSIGN_OR_RETURN(metadata, call.ParseMetadata());
  } else if (source.bucket == call.request.bucket && source.key == call.request.key) {
    co_return MakeS3Error(S3ErrorCode::kInvalidRequest,
                          "a copy of an object to itself needs x-amz-metadata-directive: REPLACE");
  }
  DEED_CO_ASSIGN_OR_RETURN(const S3ObjectInfo info,
                           co_await call.backend.CopyObject(call.request, std::move(source),
                                                            std::move(metadata), condition));
  const XmlResponse xml("CopyObjectResult");
  AppendObjectVersion(xml.root(), info);
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandlePutObject(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(const S3WriteCondition condition, call.ParseWriteCondition());
  DEED_CO_ASSIGN_OR_RETURN(HttpHeaders metadata, call.ParseMetadata());
  DEED_CO_ASSIGN_OR_RETURN(const auto body,
                           RequestBody::Open(call.request.exchange, call.signature));
  DEED_CO_ASSIGN_OR_RETURN(
      const S3ObjectInfo info,
      co_await call.backend.PutObject(call.request, *body, std::move(metadata), condition));
  co_return co_await call.RespondToUpload(info, *body);
}

Task<Status> HandleGetObject(const S3Call& call) {
  // S3 ignores a malformed Range.
  std::optional<ByteRange> range = call.FindHeader("Range").and_then(ParseByteRange);
  DEED_CO_ASSIGN_OR_RETURN(S3Object object, co_await call.backend.GetObject(call.request, range));
  if (range && !IsRangeApplicable(call, object.info)) {
    range.reset();
    DEED_CO_ASSIGN_OR_RETURN(object, co_await call.backend.GetObject(call.request, range));
  }
  const std::optional<bool> is_precondition_met =
      EvaluateCondition(call, object.info, "If-Match", "If-Unmodified-Since");
  if (is_precondition_met == false) {
    co_return MakeS3Error(S3ErrorCode::kPreconditionFailed,
                          "If-Match or If-Unmodified-Since does not hold");
  }
  HttpResponse response{.headers = BuildObjectHeaders(object.info)};
  DEED_CO_RETURN_IF_ERROR(OverrideHeaders(call.target, response.headers));
  const std::optional<bool> is_copy_current =
      EvaluateCondition(call, object.info, "If-None-Match", "If-Modified-Since");
  if (is_copy_current == true) {
    response.status = 304;
    co_return co_await call.Respond(std::move(response));
  }
  if (range && object.length == 0) {
    co_return co_await call.Respond(MakeInvalidRangeResponse(object.info.size));
  }
  if (range) {
    response.status = 206;
    response.headers.emplace_back(
        "Content-Range",
        FormatContentRange({object.offset, object.offset + object.length}, object.info.size));
  } else if (call.FindHeader("x-amz-checksum-mode") == "ENABLED" && !object.checksums.empty()) {
    std::ranges::copy(object.checksums, std::back_inserter(response.headers));
    response.headers.emplace_back(kChecksumTypeHeader, kFullObjectChecksumType);
  }
  co_return co_await SendObject(call.request.exchange, std::move(response), object);
}

// No object has tags, but the AWS CLI reads them before a multipart copy.
Task<Status> HandleGetObjectTagging(const S3Call& call) {
  DEED_CO_RETURN_IF_ERROR((co_await call.backend.GetObject(call.request, ByteRange())).status());
  const XmlResponse xml("Tagging");
  xml.root().append_child("TagSet");
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleDeleteObject(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<DeleteFailure> failures,
                           co_await call.backend.DeleteObjects(call.request, {call.request.key}));
  if (!failures.empty()) {
    co_return failures.front().error;
  }
  co_return co_await call.Respond({.status = 204});
}

}  // namespace deed
