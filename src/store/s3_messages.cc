#include "store/s3_messages.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <openssl/evp.h>

#include <algorithm>
#include <memory>
#include <pugixml.hpp>
#include <sstream>

#include "base/errors.h"
#include "base/names.h"
#include "net/url.h"
#include "runtime/hash.h"
#include "store/s3_errors.h"

namespace deed {
namespace {

// Exceeds the size of any object. Stores parse positions as signed 64-bit integers.
constexpr uint64_t kMaxRangeValue = uint64_t{1} << 61;

Status CreateMalformedError(const HttpResponse& response, std::string_view defect) {
  return MakeError(StatusCode::kUnavailable, "the HTTP {} response {}", response.status, defect)
      .WithDetail(StoreError{.http_status = response.status});
}

std::optional<uint64_t> ParseSize(std::string_view text) {
  uint64_t size = 0;
  return absl::SimpleAtoi(ToAbslView(text), &size) ? std::optional(size) : std::nullopt;
}

Result<VersionToken> ParseToken(const HttpResponse& response) {
  const std::string_view etag = FindHeader(response.headers, "ETag").value_or("");
  if (etag.empty()) {
    return CreateMalformedError(response, "has no ETag");
  }
  return VersionToken{std::string(etag)};
}

struct Extent {
  uint64_t offset;
  uint64_t length;
};

// Returns the bytes that `range` selects from an object of `object_size` bytes.
Extent ResolveRange(const ByteRange& range, uint64_t object_size) {
  const uint64_t suffix_offset = object_size - std::min(range.length, object_size);
  const uint64_t offset = std::min(range.offset.value_or(suffix_offset), object_size);
  return {offset, std::min(range.length, object_size - offset)};
}

std::string_view GetContentRange(const HttpResponse& response) {
  return FindHeader(response.headers, "Content-Range").value_or("");
}

// Returns the SIZE of "bytes FIRST-LAST/SIZE" or "bytes */SIZE".
std::optional<uint64_t> ParseCompleteLength(std::string_view content_range) {
  return ParseSize(content_range.substr(content_range.rfind('/') + 1));
}

Result<GetReply> ParsePartialContent(const ByteRange& range, HttpResponse response) {
  const std::string_view content_range = GetContentRange(response);
  const std::optional<uint64_t> object_size = ParseCompleteLength(content_range);
  const Extent extent = ResolveRange(range, object_size.value_or(0));
  const std::string expected_range =
      absl::StrCat("bytes ", extent.offset, "-", extent.offset + extent.length - 1, "/",
                   object_size.value_or(0));
  // An empty extent has no valid Content-Range, but some stores answer it with 206.
  if (!object_size || response.body.size() != extent.length ||
      (extent.length > 0 && content_range != expected_range)) {
    return CreateMalformedError(
        response, fmt::format("to {} has Content-Range {} and {} bytes", FormatRangeHeader(range),
                              QuoteText(content_range), response.body.size()));
  }
  DEED_ASSIGN_OR_RETURN(VersionToken token, ParseToken(response));
  return GetReply{std::move(response.body), std::move(token), *object_size};
}

Result<GetReply> ParseUnsatisfiableRange(const ByteRange& range, const HttpResponse& response) {
  std::optional<uint64_t> object_size = ParseCompleteLength(GetContentRange(response));
  if (!object_size) {
    object_size = ParseSize(ParseS3Error(response).object_size);
  }
  if (!object_size && range.offset.value_or(0) == 0) {
    object_size = 0;  // Every other object satisfies such a range.
  }
  DEED_ASSIGN_OR_RETURN(GetReply reply, CreateEmptyRangeReply(range, object_size));
  reply.token = {std::string(FindHeader(response.headers, "ETag").value_or(""))};
  return reply;
}

// Returns the root element, which lives in `document`. S3 can report an error inside a 200.
Result<pugi::xml_node> ParseDocument(S3Operation operation, const HttpResponse& response,
                                     const char* root_name, pugi::xml_document& document) {
  if (response.status == 200) {
    const std::string body(response.body);
    const bool is_well_formed = document.load_buffer(
        body.data(), body.size(), pugi::parse_default | pugi::parse_ws_pcdata_single);
    if (is_well_formed && document.child(root_name)) {
      return document.child(root_name);
    }
    if (!document.child("Error")) {
      return CreateMalformedError(response,
                                  fmt::format("is not a complete {} document", root_name));
    }
  }
  return ConvertS3Error(operation, ParseS3Error(response));
}

// Returns a rule with only `action` and `risk`, or nullopt if `rule` keeps current objects safe.
std::optional<LifecycleRule> FindDestructiveAction(pugi::xml_node rule) {
  // An Expiration without a time only removes delete markers.
  if (rule.select_node("Expiration/Days | Expiration/Date")) {
    return LifecycleRule{.action = "Expiration"};
  }
  std::optional<LifecycleRule> found;
  for (const pugi::xml_node transition : rule.children("Transition")) {
    // GLACIER_IR and the classes for infrequent access need no restore.
    const std::string storage_class = absl::AsciiStrToUpper(transition.child_value("StorageClass"));
    const std::string action = "Transition to " + QuoteText(storage_class);
    if (storage_class == "GLACIER" || storage_class.contains("ARCHIVE")) {
      return LifecycleRule{.action = action};
    }
    if (storage_class == "INTELLIGENT_TIERING") {
      found = {.action = action,
               .risk = "objects become unreadable if the bucket enables an archive access tier"};
    } else if (storage_class == "ONEZONE_IA") {
      found = {.action = action, .risk = "the loss of one zone loses objects"};
    }
  }
  return found;
}

// Ceph RGW compares the header with the ETag without its quotes, and S3 accepts both forms. An
// empty header or "*" would be another condition, so such an ETag keeps its quotes.
std::string FormatIfMatch(const std::string& etag) {
  const bool is_quoted = etag.size() > 2 && etag.starts_with('"') && etag.ends_with('"');
  return is_quoted && etag.find_first_of("*, ") == std::string::npos
             ? etag.substr(1, etag.size() - 2)
             : etag;
}

}  // namespace

std::optional<std::string> ComputeContentMd5(const Cord& body) {
  const std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)> context(EVP_MD_CTX_new(),
                                                                        EVP_MD_CTX_free);
  if (EVP_DigestInit_ex(context.get(), EVP_md5(), nullptr) != 1) {
    return std::nullopt;
  }
  for (const absl::string_view chunk : body.Chunks()) {
    DEED_CHECK(EVP_DigestUpdate(context.get(), chunk.data(), chunk.size()) == 1);
  }
  std::array<uint8_t, 16> digest{};
  DEED_CHECK(EVP_DigestFinal_ex(context.get(), digest.data(), nullptr) == 1);
  return absl::Base64Escape(ToAbslView(ViewBytes(digest)));
}

HttpHeaders BuildPutHeaders(const PutRequest& request, std::optional<std::string> content_md5) {
  std::string checksum;
  const uint32_t crc = request.body_crc32c ? *request.body_crc32c : ComputeCrc32c(request.body);
  AppendBigEndian(crc, sizeof(uint32_t), checksum);
  HttpHeaders headers = {{request.if_match ? "if-match" : "if-none-match",
                          request.if_match ? FormatIfMatch(request.if_match->value) : "*"},
                         {"x-amz-checksum-crc32c", absl::Base64Escape(checksum)}};
  if (content_md5) {
    headers.emplace_back("content-md5", *std::move(content_md5));
  }
  return headers;
}

Result<VersionToken> ParsePutResponse(const HttpResponse& response) {
  if (response.status != 200) {
    return ConvertS3Error(S3Operation::kPutObject, ParseS3Error(response));
  }
  // A success has no body. S3 can report an error inside a 200, after it has sent the headers.
  if (!absl::StripAsciiWhitespace(std::string(response.body)).empty()) {
    const S3Error error = ParseS3Error(response);
    return error.code.empty() ? CreateMalformedError(response, "has an unexpected body")
                              : ConvertS3Error(S3Operation::kPutObject, error);
  }
  return ParseToken(response);
}

Result<bool> ParseWrongChecksumResponse(const HttpResponse& response) {
  if (response.status == 400) {
    const std::string code = ParseS3Error(response).code;
    if (code == "BadDigest" || code == "InvalidDigest" || code.ends_with("ChecksumMismatch")) {
      return true;
    }
  }
  DEED_RETURN_IF_ERROR(ParsePutResponse(response).status());
  return false;
}

std::string FormatRangeHeader(const ByteRange& range) {
  const uint64_t length = std::min(range.length, kMaxRangeValue);
  if (!range.offset) {
    return absl::StrCat("bytes=-", length);
  }
  const uint64_t offset = std::min(*range.offset, kMaxRangeValue);
  return absl::StrCat("bytes=", offset, "-", offset + length - 1);
}

Result<GetReply> ParseGetResponse(const std::optional<ByteRange>& range, HttpResponse response) {
  if (range && response.status == 206) {
    return ParsePartialContent(*range, std::move(response));
  }
  if (range && response.status == 416) {
    return ParseUnsatisfiableRange(*range, response);
  }
  if (response.status != 200) {
    return ConvertS3Error(S3Operation::kGetObject, ParseS3Error(response));
  }
  // A server may ignore Range and send the whole object. Some send a part with status 200.
  const uint64_t object_size = response.body.size();
  if (range &&
      ParseCompleteLength(GetContentRange(response)).value_or(object_size) != object_size) {
    return ParsePartialContent(*range, std::move(response));
  }
  DEED_ASSIGN_OR_RETURN(VersionToken token, ParseToken(response));
  const Extent extent = ResolveRange(range.value_or(ByteRange{0, object_size}), object_size);
  return GetReply{.body = response.body.Subcord(extent.offset, extent.length),
                  .token = std::move(token),
                  .object_size = object_size,
                  .is_range_ignored = extent.length < object_size};
}

Result<GetReply> CreateEmptyRangeReply(const ByteRange& range,
                                       std::optional<uint64_t> object_size) {
  if (!object_size || ResolveRange(range, *object_size).length > 0) {
    return CreateMalformedError(
        {.status = 416},
        fmt::format("to {} has no object size that excludes that range", FormatRangeHeader(range)));
  }
  return GetReply{.object_size = *object_size};
}

std::string BuildListQuery(std::string_view key_prefix, const ListRequest& request) {
  const std::string encoded_prefix = PercentEncode(key_prefix);
  std::string query = fmt::format("list-type=2&encoding-type=url&prefix={}{}", encoded_prefix,
                                  PercentEncode(request.prefix));
  if (!request.continuation_token.empty()) {
    query += "&continuation-token=" + PercentEncode(request.continuation_token);
  } else if (!request.start_after.empty()) {
    query += "&start-after=" + encoded_prefix + PercentEncode(request.start_after);
  }
  return query;
}

Result<ListReply> ParseListResponse(std::string_view key_prefix, const ListRequest& request,
                                    const HttpResponse& response) {
  pugi::xml_document document;
  DEED_ASSIGN_OR_RETURN(
      const pugi::xml_node root,
      ParseDocument(S3Operation::kListObjects, response, "ListBucketResult", document));
  ListReply reply;
  if (std::string_view(root.child_value("IsTruncated")) != "false") {
    reply.continuation_token = root.child_value("NextContinuationToken");  // Never URL-encoded.
    if (reply.continuation_token.empty()) {
      return CreateMalformedError(response, "is not the last page but has no continuation token");
    }
  }
  const bool is_url_encoded = std::string_view(root.child_value("EncodingType")) == "url";
  const std::string expected_prefix = fmt::format("{}{}", key_prefix, request.prefix);
  for (const pugi::xml_node entry : root.children("Contents")) {
    const char* key_text = entry.child_value("Key");
    // S3 encodes a space as a plus sign.
    const Result<std::string> key = is_url_encoded
                                        ? PercentDecode(absl::StrReplaceAll(key_text, {{"+", " "}}))
                                        : std::string(key_text);
    const std::optional<uint64_t> size = ParseSize(entry.child_value("Size"));
    if (!key.ok() || key->empty() || !key->starts_with(expected_prefix) || !size) {
      return CreateMalformedError(response,
                                  "has an invalid entry for the key " + QuoteText(key_text));
    }
    // Consoles create an empty object named like the prefix, which is not a key of the pool.
    if (*key != key_prefix) {
      reply.objects.push_back({key->substr(key_prefix.size()),
                               *size,
                               {request.returns_tokens ? entry.child_value("ETag") : ""},
                               request.returns_tokens ? entry.child_value("LastModified") : ""});
    }
  }
  return reply;
}

std::string BuildDeleteBody(std::string_view key_prefix, const std::vector<std::string>& keys) {
  pugi::xml_document document;
  pugi::xml_node root = document.append_child("Delete");
  root.append_attribute("xmlns") = "http://s3.amazonaws.com/doc/2006-03-01/";
  root.append_child("Quiet").text() = true;
  for (const std::string& key : keys) {
    root.append_child("Object").append_child("Key").text() =
        fmt::format("{}{}", key_prefix, key).c_str();
  }
  std::ostringstream body;
  document.save(body, "", pugi::format_raw);
  // An XML parser turns a literal carriage return into a line feed, which names another key.
  return absl::StrReplaceAll(body.str(), {{"\r", "&#13;"}});
}

HttpHeaders BuildDeleteHeaders(std::string_view body) {
  // Some stores accept only MD5.
  std::optional<std::string> content_md5 = ComputeContentMd5(Cord(ToAbslView(body)));
  if (!content_md5) {
    return {
        {"x-amz-checksum-sha256", absl::Base64Escape(ToAbslView(ViewBytes(ComputeSha256(body))))},
        {"content-type", "application/xml"}};
  }
  return {{"content-md5", *std::move(content_md5)}, {"content-type", "application/xml"}};
}

Result<std::vector<DeleteFailure>> ParseDeleteResponse(std::string_view key_prefix,
                                                       const std::vector<std::string>& keys,
                                                       const HttpResponse& response) {
  pugi::xml_document document;
  DEED_ASSIGN_OR_RETURN(
      const pugi::xml_node root,
      ParseDocument(S3Operation::kDeleteObjects, response, "DeleteResult", document));
  std::vector<DeleteFailure> failures;
  for (const pugi::xml_node entry : root.children("Error")) {
    const std::string_view key = entry.child_value("Key");
    const auto requested_key = key.starts_with(key_prefix)
                                   ? std::ranges::find(keys, key.substr(key_prefix.size()))
                                   : keys.end();
    if (requested_key == keys.end()) {
      return CreateMalformedError(response,
                                  "has an error for the unrequested key " + QuoteText(key));
    }
    const S3Error error{.http_status = response.status,
                        .code = entry.child_value("Code"),
                        .message = entry.child_value("Message")};
    if (error.code != "NoSuchKey") {
      failures.push_back({*requested_key, ConvertS3Error(S3Operation::kDeleteObjects, error)});
    }
  }
  return failures;
}

Result<Credentials> ParseSessionResponse(const HttpResponse& response) {
  pugi::xml_document document;
  DEED_ASSIGN_OR_RETURN(
      const pugi::xml_node root,
      ParseDocument(S3Operation::kCreateSession, response, "CreateSessionResult", document));
  const pugi::xml_node fields = root.child("Credentials");
  Credentials credentials{fields.child_value("AccessKeyId"), fields.child_value("SecretAccessKey"),
                          fields.child_value("SessionToken")};
  const auto is_header_value = [](const std::string& text) {
    return !text.empty() && std::ranges::all_of(text, absl::ascii_isgraph);
  };
  if (!is_header_value(credentials.access_key_id) || !is_header_value(credentials.session_token)) {
    return CreateMalformedError(response, "has no valid credentials");
  }
  return credentials;
}

Result<bool> ParseVersioningResponse(const HttpResponse& response) {
  if (response.status == 501) {
    return false;  // The store does not implement versioning.
  }
  pugi::xml_document document;
  DEED_ASSIGN_OR_RETURN(const pugi::xml_node root,
                        ParseDocument(S3Operation::kGetBucketVersioning, response,
                                      "VersioningConfiguration", document));
  // With the status Suspended, each DELETE still leaves a delete marker.
  const std::string_view status = root.child_value("Status");
  return status == "Enabled" || status == "Suspended";
}

Result<std::vector<LifecycleRule>> ParseLifecycleResponse(std::string_view key_prefix,
                                                          const HttpResponse& response) {
  std::vector<LifecycleRule> rules;
  if (response.status == 501 ||
      (response.status == 404 && ParseS3Error(response).code == "NoSuchLifecycleConfiguration")) {
    return rules;
  }
  pugi::xml_document document;
  DEED_ASSIGN_OR_RETURN(const pugi::xml_node root,
                        ParseDocument(S3Operation::kGetBucketLifecycle, response,
                                      "LifecycleConfiguration", document));
  for (const pugi::xml_node rule : root.children("Rule")) {
    const std::string_view prefix =
        rule.select_node("Prefix[text()] | Filter//Prefix[text()]").node().child_value();
    const bool covers_pool = key_prefix.starts_with(prefix) || prefix.starts_with(key_prefix);
    const bool requires_tag = !rule.select_node("Filter//Tag/Key[text()]").node().empty();
    std::optional<LifecycleRule> found = FindDestructiveAction(rule);
    if (std::string_view(rule.child_value("Status")) == "Enabled" && covers_pool && found) {
      if (requires_tag) {  // The pool sets none.
        found->risk = "objects of the pool are lost if another program gives them its tag";
      }
      found->id = rule.child_value("ID");
      found->key_prefix = prefix.substr(std::min(prefix.size(), key_prefix.size()));
      rules.push_back(*std::move(found));
    }
  }
  return rules;
}

}  // namespace deed
