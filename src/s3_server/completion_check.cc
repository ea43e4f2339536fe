#include "s3_server/completion_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <memory>
#include <string>

#include "base/errors.h"
#include "base/names.h"
#include "runtime/combinators.h"
#include "s3_server/checksum_pipeline.h"

namespace deed {
namespace {

constexpr std::string_view kObjectSizeHeader = "x-amz-mp-object-size";
constexpr size_t kReadConcurrency = 4;

Status CheckSize(std::string_view declared_size, const std::vector<S3Part>& parts) {
  uint64_t size = 0;
  for (const S3Part& part : parts) {
    size += part.info.size;
  }
  if (declared_size != std::to_string(size)) {
    return MakeS3Error(S3ErrorCode::kInvalidRequest, "{} is {}, but the parts have {} bytes",
                       kObjectSizeHeader, QuoteText(declared_size), size);
  }
  return {};
}

// Afterwards, `part.checksums` has an entry for `header_name`.
Task<Status> AddMissingChecksum(const S3Call& call, const std::string& header_name, S3Part& part) {
  if (FindHeader(part.checksums, header_name)) {
    co_return Status();
  }
  const std::shared_ptr<Checksum> checksum = Checksum::CreateForHeader(header_name);
  ChecksumPipeline pipeline(call.request.exchange.GetLoop());
  pipeline.AddChecksum(checksum);
  DEED_CO_ASSIGN_OR_RETURN(
      const auto body, co_await call.backend.OpenPart(call.request, call.GetParameter("uploadId"),
                                                      {part.number, part.info.etag}));
  for (bool has_ended = false; !has_ended;) {
    DEED_CO_ASSIGN_OR_RETURN(Cord piece, co_await body->ReadPiece());
    has_ended = piece.empty();
    co_await pipeline.Append(std::move(piece));
  }
  co_await pipeline.Flush();
  part.checksums.emplace_back(header_name, absl::Base64Escape(checksum->Finish()));
  co_return Status();
}

// Also adds the checksums that CheckObjectChecksum needs for `object_headers`.
Task<Status> CheckPart(const S3Call& call, const HttpHeaders& object_headers,
                       const S3PartReference& reference, S3Part& part) {
  for (const auto& [name, value] : reference.checksums) {
    DEED_CO_RETURN_IF_ERROR(co_await AddMissingChecksum(call, name, part));
    const std::string_view actual = FindHeader(part.checksums, name).value_or("");
    if (value != actual) {
      co_return MakeS3Error(
          value.size() == actual.size() ? S3ErrorCode::kInvalidPart : S3ErrorCode::kInvalidDigest,
          "{} of part {} is {}, but the uploaded part has {}", GetChecksumElementName(name),
          part.number, QuoteText(value), QuoteText(actual));
    }
  }
  for (const auto& [name, value] : object_headers) {
    if (name != kObjectSizeHeader) {
      DEED_CO_RETURN_IF_ERROR(co_await AddMissingChecksum(call, name, part));
    }
  }
  co_return Status();
}

struct ObjectChecksums {
  std::string composite;  // That of the parts' checksums, without the suffix "-PART_COUNT".
  std::optional<std::string> full_object;  // Only a CRC can be combined.
};

ObjectChecksums CombineChecksums(const std::string& header_name, const std::vector<S3Part>& parts) {
  const std::unique_ptr<Checksum> full_object = Checksum::CreateForHeader(header_name);
  const std::unique_ptr<Checksum> composite = Checksum::CreateForHeader(header_name);
  bool is_combinable = true;
  for (const S3Part& part : parts) {
    std::string checksum;
    absl::Base64Unescape(ToAbslView(FindHeader(part.checksums, header_name).value_or("")),
                         &checksum);
    composite->Update(checksum);
    is_combinable = full_object->Combine(checksum, part.info.size);
  }
  return {absl::Base64Escape(composite->Finish()),
          is_combinable ? std::optional(absl::Base64Escape(full_object->Finish())) : std::nullopt};
}

// An empty `type` accepts COMPOSITE and FULL_OBJECT.
Status CheckObjectChecksum(const std::string& header_name, const std::string& declared_checksum,
                           absl::string_view type, const std::vector<S3Part>& parts) {
  const auto [composite, full_object] = CombineChecksums(header_name, parts);
  const bool is_composite = declared_checksum == composite ||
                            declared_checksum == fmt::format("{}-{}", composite, parts.size());
  const bool is_full_object = declared_checksum == full_object;
  if ((is_composite && !absl::EqualsIgnoreCase(type, "FULL_OBJECT")) ||
      (is_full_object && !absl::EqualsIgnoreCase(type, "COMPOSITE"))) {
    return {};
  }
  return MakeS3Error(S3ErrorCode::kBadDigest, "{} does not match the uploaded parts", header_name);
}

}  // namespace

HttpHeaders SelectObjectHeaders(const HttpHeaders& request_headers) {
  HttpHeaders headers;
  for (const auto& [original_name, value] : request_headers) {
    std::string name = absl::AsciiStrToLower(original_name);
    if (name == kObjectSizeHeader || IsAmzChecksumHeader(name)) {
      headers.emplace_back(std::move(name), value);
    }
  }
  std::ranges::sort(headers);
  return headers;
}

Task<Result<std::vector<S3Part>>> CheckCompletedObject(
    const S3Call& call, const std::vector<S3PartReference>& references) {
  const HttpHeaders headers = SelectObjectHeaders(call.request.exchange.GetRequest().headers);
  const auto has_checksum = [](const S3PartReference& part) { return !part.checksums.empty(); };
  if (headers.empty() && std::ranges::none_of(references, has_checksum)) {
    co_return std::vector<S3Part>();
  }
  const auto uploaded_parts =
      co_await call.backend.ListParts(call.request, call.GetParameter("uploadId"));
  if (!uploaded_parts.ok()) {
    // An earlier try may have ended the upload, and then the backend knows the outcome.
    const bool has_ended =
        DescribeS3Error(uploaded_parts.status()).error == S3ErrorCode::kNoSuchUpload;
    co_return has_ended ? std::vector<S3Part>() : uploaded_parts;
  }
  DEED_CO_ASSIGN_OR_RETURN(auto parts, SelectParts(references, *uploaded_parts));
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      call.request.exchange.GetLoop(), parts.size(), kReadConcurrency,
      [&](size_t index) { return CheckPart(call, headers, references[index], parts[index]); }));
  const absl::string_view type = ToAbslView(call.FindHeader("x-amz-checksum-type").value_or(""));
  for (const auto& [name, value] : headers) {
    DEED_CO_RETURN_IF_ERROR(name == kObjectSizeHeader
                                ? CheckSize(value, parts)
                                : CheckObjectChecksum(name, value, type, parts));
  }
  co_return parts;
}

std::optional<std::string> FindCommonChecksumHeader(const std::vector<S3Part>& parts) {
  for (const auto& [name, value] : parts.empty() ? HttpHeaders() : parts.front().checksums) {
    const auto has_checksum = [&](const S3Part& part) {
      return FindHeader(part.checksums, name).has_value();
    };
    if (std::ranges::all_of(parts, has_checksum) && Checksum::CreateForHeader(name)) {
      return name;
    }
  }
  return std::nullopt;
}

CompletedChecksum DescribeCompletedChecksum(const S3Call& call,
                                            const std::vector<S3PartReference>& references,
                                            std::vector<S3Part> parts) {
  const bool has_sizes = !parts.empty();
  for (size_t index = parts.size(); index < references.size(); ++index) {
    parts.push_back({.checksums = references[index].checksums});
  }
  CompletedChecksum stated{SelectObjectHeaders(call.request.exchange.GetRequest().headers),
                           call.FindHeader(kChecksumTypeHeader).value_or("")};
  std::erase_if(stated.headers,
                [](const auto& header) { return header.first == kObjectSizeHeader; });
  const std::optional<std::string> name = FindCommonChecksumHeader(parts);
  if (!name || (!stated.headers.empty() && !call.FindHeader(*name))) {
    return stated;
  }
  const auto [composite, full_object] = CombineChecksums(*name, parts);
  if (const std::optional<std::string_view> value = call.FindHeader(*name)) {
    stated.type = value->starts_with(composite) ? kCompositeChecksumType : kFullObjectChecksumType;
    return stated;
  }
  // S3 has no composite form of the 64-bit CRC.
  if (stated.type != kFullObjectChecksumType && !name->ends_with("crc64nvme")) {
    return {{{*name, fmt::format("{}-{}", composite, parts.size())}}, kCompositeChecksumType};
  }
  return has_sizes && full_object
             ? CompletedChecksum{{{*name, *full_object}}, kFullObjectChecksumType}
             : stated;
}

}  // namespace deed
