#include "s3_server/s3_call.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "runtime/memory_budget.h"
#include "s3_server/checksum.h"
#include "s3_server/s3_error.h"
#include "s3_server/xml_response.h"

namespace deed {
namespace {

constexpr uint64_t kMaxPageSize = 1000;
constexpr size_t kMaxMetadataBytes = 8192;
// Holds 1,000 keys of the greatest length with every character escaped.
constexpr size_t kMaxXmlBytes = size_t{8} << 20;
// Many clients send a retry after 30 s.
constexpr Duration kMemoryTimeout = 25s;

constexpr std::string_view kUserMetadataPrefix = "x-amz-meta-";
constexpr auto kStoredHeaders =
    std::to_array<std::string_view>({"cache-control", "content-disposition", "content-encoding",
                                     "content-language", "content-type", "expires"});

std::string RemoveAwsChunkedEncoding(const std::string& encodings) {
  std::vector<std::string> names =
      absl::StrSplit(encodings, absl::ByAnyChar(", "), absl::SkipEmpty());
  return std::erase(names, "aws-chunked") == 0 ? encodings : absl::StrJoin(names, ", ");
}

// pugixml would end a text at a NUL, which turns one key into another. It also reads a character
// reference that overflows 32 bits as another character.
bool HasInvalidCharacter(std::string_view xml) {
  constexpr uint32_t kMaxCodePoint = 0x10FFFF;
  for (size_t offset = xml.find("&#"); offset != std::string_view::npos;
       offset = xml.find("&#", offset + 1)) {
    const bool is_hexadecimal = xml.substr(offset + 2).starts_with('x');
    const char* digits = xml.data() + offset + (is_hexadecimal ? 3 : 2);
    uint32_t code_point = 0;  // Stays zero on overflow.
    const auto result = std::from_chars(digits, xml.end(), code_point, is_hexadecimal ? 16 : 10);
    if (result.ptr != digits && (code_point == 0 || code_point > kMaxCodePoint)) {
      return true;
    }
  }
  return xml.contains('\0');
}

}  // namespace

Result<uint64_t> S3Call::ParseNumberParameter(std::string_view name, uint64_t default_value) const {
  const std::optional<std::string_view> text = target.FindParameter(name);
  uint64_t value = default_value;
  if (text && !absl::SimpleAtoi(ToAbslView(*text), &value)) {
    return MakeS3Error(S3ErrorCode::kInvalidArgument, "{} {} is not a non-negative integer", name,
                       QuoteText(*text));
  }
  return value;
}

Result<uint64_t> S3Call::ParsePageSize(std::string_view name) const {
  DEED_ASSIGN_OR_RETURN(const uint64_t size, ParseNumberParameter(name, kMaxPageSize));
  return std::min(size, kMaxPageSize);
}

Status S3Call::CheckEncodingType() const {
  return target.FindParameter("encoding-type").value_or("url") == "url"
             ? Status()
             : MakeS3Error(S3ErrorCode::kInvalidArgument, "encoding-type must be url");
}

Result<S3WriteCondition> S3Call::ParseWriteCondition() const {
  const std::optional<std::string_view> if_match = FindHeader("If-Match");
  if (if_match && (*if_match == "*" || if_match->contains(','))) {
    return MakeS3Error(S3ErrorCode::kNotImplemented, "If-Match of a write must be one ETag");
  }
  return S3WriteCondition{FindHeader("If-None-Match").has_value(), if_match.transform(UnquoteEtag)};
}

Result<HttpHeaders> S3Call::ParseMetadata() const {
  HttpHeaders metadata;
  size_t byte_count = 0;
  for (const auto& [original_name, original_value] : request.exchange.GetRequest().headers) {
    std::string name = absl::AsciiStrToLower(original_name);
    if (!IsMetadataHeader(name)) {
      continue;
    }
    std::string value =
        name == "content-encoding" ? RemoveAwsChunkedEncoding(original_value) : original_value;
    if (name.starts_with(kUserMetadataPrefix) || !value.empty()) {
      byte_count += name.size() + value.size();
      metadata.emplace_back(std::move(name), std::move(value));
    }
  }
  if (byte_count > kMaxMetadataBytes) {
    return MakeS3Error(S3ErrorCode::kMetadataTooLarge, "the metadata headers exceed {} bytes",
                       kMaxMetadataBytes);
  }
  return metadata;
}

Result<S3CopySource> S3Call::ParseCopySource() const {
  const std::string_view header = FindHeader("x-amz-copy-source").value_or("");
  const std::optional<std::string_view> if_match = FindHeader("x-amz-copy-source-if-match");
  if (header.contains("?versionId=") || if_match.value_or("").contains(',')) {
    return MakeS3Error(S3ErrorCode::kNotImplemented,
                       "a copy source supports no versionId, and one ETag in its if-match header");
  }
  DEED_ASSIGN_OR_RETURN(const std::string path, PercentDecode(header));
  const std::pair<std::string, std::string> fields =
      absl::StrSplit(absl::StripPrefix(path, "/"), absl::MaxSplits('/', 1));
  DEED_RETURN_IF_ERROR(ValidateObjectKey(fields.second, "the key of x-amz-copy-source"));
  DEED_RETURN_IF_ERROR(backend.CheckBucket(fields.first));
  DEED_RETURN_IF_ERROR(backend.CheckAccess(request, fields.first, /*is_write=*/false));
  return S3CopySource{fields.first, fields.second,
                      if_match == "*" ? std::nullopt : if_match.transform(UnquoteEtag)};
}

Task<Result<pugi::xml_node>> S3Call::ReadXml(const char* root_name, RequestBodyOptions options,
                                             pugi::xml_document& document) const {
  options.max_bytes = kMaxXmlBytes;
  DEED_CO_ASSIGN_OR_RETURN(const auto body,
                           RequestBody::Open(request.exchange, signature, options));
  // The text and its document.
  MemoryReservation memory(request.exchange.GetMemoryAccount());
  const uint64_t memory_bytes = 4 * body->GetDeclaredSize().value_or(kMaxXmlBytes);
  DEED_CO_RETURN_IF_ERROR(co_await memory.Resize(request.exchange.GetLoop(), MemoryClass::kMessage,
                                                 memory_bytes,
                                                 request.arrival_time + kMemoryTimeout));
  std::string text;
  for (bool has_ended = false; !has_ended;) {
    DEED_CO_ASSIGN_OR_RETURN(const Cord piece, co_await body->ReadPiece());
    text += std::string(piece);
    has_ended = piece.empty();
  }
  // Whitespace may be part of a key.
  if (HasInvalidCharacter(text) ||
      !document.load_buffer(text.data(), text.size(), pugi::parse_default | pugi::parse_ws_pcdata,
                            pugi::encoding_utf8) ||
      !document.child(root_name) || document.select_nodes("*").size() != 1) {
    co_return MakeS3Error(S3ErrorCode::kMalformedXml,
                          "the body is not an XML document with the root {}", root_name);
  }
  co_return document.child(root_name);
}

Task<Status> S3Call::Respond(HttpResponse response) const {
  AddCommonHeaders(request.exchange, response);
  const Status status = co_await request.exchange.Respond(std::move(response));
  co_return status.ok() ? status : MakeS3Error(S3ErrorCode::kResetConnection, status.message());
}

Task<Status> S3Call::RespondToUpload(const S3ObjectInfo& info, const RequestBody& body) const {
  HttpResponse response{.headers = body.GetVerifiedChecksums()};
  response.headers.emplace_back("ETag", QuoteEtag(info.etag));
  if (!body.GetVerifiedChecksums().empty() && !target.FindParameter("uploadId")) {
    response.headers.emplace_back(kChecksumTypeHeader, kFullObjectChecksumType);
  }
  // The SDKs for Java fail an upload whose ETag is not the MD5 of its body, unless the response has
  // an encryption header. Any value of this one suffices.
  if (info.etag.contains('-') && FindHeader("User-Agent").value_or("").contains("aws-sdk-java")) {
    response.headers.emplace_back("x-amz-server-side-encryption-customer-algorithm", "none");
  }
  return Respond(std::move(response));
}

bool IsMetadataHeader(std::string_view name) {
  return name.starts_with(kUserMetadataPrefix) || std::ranges::count(kStoredHeaders, name) > 0;
}

std::optional<std::string_view> FindOverriddenHeader(std::string_view parameter_name) {
  constexpr std::string_view kPrefix = "response-";
  if (!parameter_name.starts_with(kPrefix)) {
    return std::nullopt;
  }
  const auto* header = std::ranges::find(kStoredHeaders, parameter_name.substr(kPrefix.size()));
  return header == kStoredHeaders.end() ? std::nullopt : std::optional(*header);
}

Status ValidateObjectKey(std::string_view key, std::string_view field) {
  if (key.size() > kMaxS3KeyBytes) {
    return MakeS3Error(S3ErrorCode::kKeyTooLongError, "{} exceeds {} bytes", field, kMaxS3KeyBytes);
  }
  return ValidateName(field, key, kMaxS3KeyBytes);
}

}  // namespace deed
