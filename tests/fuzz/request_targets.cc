// Targets for the text that clients, stores and history files supply.
#include <absl/strings/str_split.h>

#include <algorithm>
#include <tuple>

#include "emulator/model_backend.h"
#include "history/checker.h"
#include "history/json_lines.h"
#include "net/url.h"
#include "routing/writes/operation_encoding.h"
#include "s3_server/authentication.h"
#include "s3_server/object_headers.h"
#include "s3_server/s3_error.h"
#include "server/transaction_json.h"
#include "store/s3_errors.h"
#include "store/s3_messages.h"
#include "tests/fuzz/fuzz_target.h"

namespace deed::fuzz {
namespace {

// Parses lines of the form NAME:VALUE.
HttpHeaders SplitHeaders(const std::string& lines) {
  HttpHeaders headers;
  for (const absl::string_view line : absl::StrSplit(lines, '\n')) {
    headers.push_back(absl::StrSplit(line, absl::MaxSplits(':', 1)));
  }
  return headers;
}

Status FuzzUrl(std::string_view input) {
  DEED_CHECK(*PercentDecode(PercentEncode(input)) == input);
  const bool is_address = ParseHostPort(input, 80).ok() || ParseOriginUrl(input).ok();
  const Status status = ParseRequestTarget(input).status();
  return is_address ? Status() : status;
}

Seeds CreateUrlSeeds() { return {"/v1/a%2Fb/../?x=1+2&acl", "[::1]:80", "https://localhost:1/"}; }

// Fields: a Range or If-Match header, and the size of the object.
Status FuzzRangeHeader(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 2);
  const uint64_t object_size = ParseBigEndian(fields[1].substr(0, 7));
  const std::optional<ByteRange> range = ParseByteRange(fields[0]);
  if (!range) {
    return RequireAccepted(MatchesEtagList(fields[0], "etag"));
  }
  const ByteInterval interval = ClampByteRange(*range, object_size);
  DEED_CHECK(interval.begin <= interval.end && interval.end <= object_size);
  FormatContentRange(interval, object_size);
  return {};
}

Seeds CreateRangeHeaderSeeds() {
  return {JoinFields({"bytes=1-18446744073709551615", "d"}), JoinFields({"bytes=-5", "d"}),
          "bytes=7-", R"(W/"a", "etag")"};
}

Status FuzzTransactionJson(std::string_view input) {
  DEED_ASSIGN_OR_RETURN(const Json body, ParseJsonObject(input));
  FormatCompactJson(body);
  if (DecodeSnapshot("t", body).ok()) {
    return {};
  }
  DEED_ASSIGN_OR_RETURN(const std::vector<Mutation> mutations,
                        DecodeMutations(body, [](const std::string&) { return Upload(); }));
  DEED_ASSIGN_OR_RETURN(const EncodedTransaction encoded, EncodeTransaction(mutations));
  DEED_CHECK(pb::Operation().ParseFromString(encoded.operation.SerializeAsString()));
  return {};
}

Seeds CreateTransactionJsonSeeds() {
  return {R"({"to_namespace": "u"})", R"({"mutations": [
{"type": "put", "namespace": "t", "name": "\u00e9", "upload_id": "1", "attributes": {"k": "v"}},
{"type": "remove", "namespace": "t", "name": "b", "if_version": "1-1", "ignore_missing": true},
{"type": "require", "namespace": "t", "name": "c", "if_version": null},
{"type": "rename", "namespace": "t", "name": "d", "to_name": "e", "to_namespace": "u"},
{"type": "clone", "namespace": "t", "name": "f", "to_name": "g", "remove_paths": ["a/b"]}]})"};
}

// Fields: a request target, and its headers.
Status FuzzSignature(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 2);
  StoreModel model({});
  const auto buckets = BucketRegistry::Open({}, model);
  ModelBackend backend(model, **buckets, {"key", "secret"});
  DEED_ASSIGN_OR_RETURN(const RequestTarget target, ParseRequestTarget(fields[0]));
  const Status status =
      AuthenticateRequest(backend, {"GET", fields[0], SplitHeaders(fields[1])}, target, 0).status();
  // Every field has been parsed when the signatures are compared.
  return DescribeS3Error(status).error == S3ErrorCode::kSignatureDoesNotMatch ? Status() : status;
}

Seeds CreateSignatureSeeds() {
  const std::string credential = "Credential=key/19700101/r/s3/aws4_request";
  return {JoinFields({"/b/k?a=1",
                      "host:h\nx-amz-date:19700101T000000Z\n"
                      "x-amz-content-sha256:UNSIGNED-PAYLOAD\n"
                      "authorization:AWS4-HMAC-SHA256 " +
                          credential +
                          ", SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature=0"}),
          JoinFields({"/b/k?X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-" + credential +
                          "&X-Amz-Date=19700101T000000Z&X-Amz-Expires=60&X-Amz-SignedHeaders=host"
                          "&X-Amz-Signature=0",
                      "host:h"})};
}

// Fields: a byte that selects the status, the headers, and the body.
Status FuzzS3Response(std::string_view input) {
  const std::vector<std::string> fields = SplitFields(input, 3);
  const HttpResponse response{200 + static_cast<int>(ParseBigEndian(fields[0].substr(0, 1))),
                              SplitHeaders(fields[1]), Cord(fields[2])};
  const S3Error error = ParseS3Error(response);
  std::ignore = ConvertS3Error(S3Operation::kGetObject, error);
  const std::array is_accepted = {!error.code.empty(),
                                  ParsePutResponse(response).ok(),
                                  ParseGetResponse(ByteRange{1, 2}, response).ok(),
                                  ParseGetResponse(ByteRange{.length = 2}, response).ok(),
                                  ParseListResponse("p/", {}, response).ok(),
                                  ParseDeleteResponse("p/", {"a", "b"}, response).ok(),
                                  ParseVersioningResponse(response).ok()};
  std::ignore = ParseGetResponse(std::nullopt, response);
  return RequireAccepted(std::ranges::max(is_accepted));
}

Seeds CreateS3ResponseSeeds() {
  return {JoinFields({"\6", "ETag:\"e\"\nContent-Range:bytes 1-2/3", "ab"}),
          JoinFields({"\xd8", "",
                      "<Error><Code>InvalidRange</Code><Message>m</Message>"
                      "<ActualObjectSize>1</ActualObjectSize></Error>"}),
          JoinFields({"", "",
                      "<ListBucketResult><EncodingType>url</EncodingType>"
                      "<IsTruncated>true</IsTruncated><Contents><Key>p/a%20b</Key>"
                      "<Size>1</Size></Contents><NextContinuationToken>t"
                      "</NextContinuationToken></ListBucketResult>"}),
          JoinFields({"", "",
                      "<DeleteResult><Error><Key>p/a</Key><Code>AccessDenied</Code></Error>"
                      "</DeleteResult>"}),
          JoinFields({"", "",
                      "<VersioningConfiguration><Status>Enabled</Status>"
                      "</VersioningConfiguration>"})};
}

Status FuzzHistory(std::string_view input) {
  history::Checker checker;
  for (const absl::string_view line : absl::StrSplit(ToAbslView(input), '\n', absl::SkipEmpty())) {
    DEED_ASSIGN_OR_RETURN(const history::Event event, history::ParseJsonLine(ToStdView(line)));
    std::string formatted;
    history::AppendJsonLine(event, formatted);
    DEED_CHECK(history::ParseJsonLine(formatted).ok());
    checker.Add(event);
  }
  checker.Finish();
  return {};
}

Seeds CreateHistorySeeds() {
  using history::MutationType;
  const OperationId id = OperationId::Create(1, {});
  const history::ObservedPart part{"a", "1-1", "s", id, "m"};
  Seeds seeds;
  for (const MutationType type :
       {MutationType::kRemove, MutationType::kRename, MutationType::kClone, MutationType::kDrop,
        MutationType::kSnapshot}) {
    history::OperationTry put{.interval = {1, 2}, .operation_id = id, .server_id = "s"};
    put.mutations = {{.namespace_name = "t", .name = "a", .content = history::ContentDigest{7}}};
    put.outcome = history::Outcome::kCommitted;
    put.versions = {"1-1"};
    history::OperationTry other{.interval = {3, 8}, .operation_id = OperationId::Create(2, {})};
    other.mutations = {{.type = type, .namespace_name = "t", .name = "a"}};
    other.mutations[0].to_namespace = "u";
    other.mutations[0].to_name = "b";
    std::string& lines = seeds.emplace_back();
    for (const history::Event& event : std::vector<history::Event>{
             put, other,
             history::Resolve{.interval = {3, 4}, .namespace_name = "t", .name = "a", .part = part},
             history::Listing{.interval = {4, 5}, .namespace_name = "t", .parts = {part}},
             history::Read{.interval = {5, 6},
                           .namespace_name = "t",
                           .name = "a",
                           .version = "1-1",
                           .content = history::ContentDigest{7}}}) {
      history::AppendJsonLine(event, lines);
    }
  }
  return seeds;
}

}  // namespace

std::vector<Target> GetRequestTargets() {
  return {{"url", FuzzUrl, CreateUrlSeeds},
          {"range_header", FuzzRangeHeader, CreateRangeHeaderSeeds},
          {"transaction_json", FuzzTransactionJson, CreateTransactionJsonSeeds},
          {"signature", FuzzSignature, CreateSignatureSeeds},
          {"s3_response", FuzzS3Response, CreateS3ResponseSeeds},
          {"history", FuzzHistory, CreateHistorySeeds}};
}

}  // namespace deed::fuzz
