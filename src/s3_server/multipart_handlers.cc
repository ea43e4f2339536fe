#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "s3_server/checksum.h"
#include "s3_server/completion_check.h"
#include "s3_server/handlers.h"
#include "s3_server/xml_request.h"
#include "s3_server/xml_response.h"

namespace deed {
namespace {

constexpr uint64_t kMinPartBytes = uint64_t{5} << 20;
constexpr std::string_view kChecksumElementPrefix = "Checksum";

void AppendBucketAndKey(const S3Call& call, XmlResponse& xml) {
  AppendEcho(xml.root(), "Bucket", call.request.bucket);
  AppendEcho(xml.root(), "Key", call.request.key);
}

void AppendUploadDefaults(pugi::xml_node parent) {
  AppendAccount(parent, "Initiator");
  AppendAccount(parent, "Owner");
  AppendElement(parent, "StorageClass", "STANDARD");
}

Result<S3PartReference> ParsePartReference(const S3Call& call, pugi::xml_node part) {
  DEED_RETURN_IF_ERROR(CheckChildElements(
      part, {"ETag", "PartNumber", "ChecksumCRC32", "ChecksumCRC32C", "ChecksumCRC64NVME",
             "ChecksumMD5", "ChecksumSHA1", "ChecksumSHA256", "ChecksumSHA512"}));
  S3PartReference reference;
  for (const pugi::xml_node element : part.children()) {
    const std::string_view name = element.name();
    DEED_ASSIGN_OR_RETURN(std::string text, GetElementText(element));
    absl::StripAsciiWhitespace(&text);
    if (name == "ETag") {
      reference.etag = UnquoteEtag(text);
    } else if (name == "PartNumber" && !absl::SimpleAtoi(text, &reference.number)) {
      return MakeS3Error(S3ErrorCode::kMalformedXml, "PartNumber {} is not a positive integer",
                         QuoteText(text));
    } else if (name.starts_with(kChecksumElementPrefix)) {
      std::string header_name = GetChecksumHeaderName(name.substr(kChecksumElementPrefix.size()));
      // An SDK may serialize the algorithms that it does not use as empty elements.
      if (!text.empty() || call.FindHeader(header_name)) {
        reference.checksums.emplace_back(std::move(header_name), std::move(text));
      }
    }
  }
  if (reference.number < 1 || reference.number > kMaxS3PartNumber) {
    return MakeS3Error(S3ErrorCode::kInvalidPart, "PartNumber must be 1 to {}", kMaxS3PartNumber);
  }
  return reference;
}

Result<std::vector<S3PartReference>> ParsePartReferences(const S3Call& call, pugi::xml_node root) {
  DEED_RETURN_IF_ERROR(CheckChildElements(root, {}, "Part"));
  std::vector<S3PartReference> references;
  for (const pugi::xml_node element : root.children("Part")) {
    DEED_ASSIGN_OR_RETURN(S3PartReference reference, ParsePartReference(call, element));
    if (!references.empty() && reference.number <= references.back().number) {
      return MakeS3Error(S3ErrorCode::kInvalidPartOrder, "part numbers must ascend");
    }
    references.push_back(std::move(reference));
  }
  if (references.empty()) {
    return MakeS3Error(S3ErrorCode::kMalformedXml, "CompleteMultipartUpload has no Part element");
  }
  return references;
}

Result<uint64_t> ParsePartNumber(const S3Call& call) {
  DEED_ASSIGN_OR_RETURN(const uint64_t number, call.ParseNumberParameter("partNumber", 0));
  if (number < 1 || number > kMaxS3PartNumber) {
    return MakeS3Error(S3ErrorCode::kInvalidArgument, "partNumber must be 1 to {}",
                       kMaxS3PartNumber);
  }
  return number;
}

bool IsClientError(const Status& status) {
  return !status.ok() && DescribeS3Error(status).http_status / 100 == 4;
}

Task<Result<S3ObjectInfo>> CopyPart(const S3Call& call, const S3CopySource& source,
                                    uint64_t part_number) {
  const std::optional<std::string_view> range_header = call.FindHeader("x-amz-copy-source-range");
  const std::optional<ByteRange> range = range_header.and_then(ParseByteRange);
  S3Request source_request = call.request;
  source_request.bucket = source.bucket;
  source_request.key = source.key;
  DEED_CO_ASSIGN_OR_RETURN(const S3Object object,
                           co_await call.backend.GetObject(source_request, range));
  if (range_header && (!range || !range->offset || range->length != object.length)) {
    co_return MakeS3Error(S3ErrorCode::kInvalidArgument,
                          "x-amz-copy-source-range must be bytes=FIRST-LAST within {} bytes",
                          object.info.size);
  }
  if (source.if_match.value_or(object.info.etag) != object.info.etag) {
    co_return MakeS3Error(S3ErrorCode::kPreconditionFailed,
                          "x-amz-copy-source-if-match does not hold");
  }
  if (object.length > kMaxS3BodyBytes) {
    co_return MakeS3Error(S3ErrorCode::kInvalidRequest, "the copied part exceeds {} bytes",
                          kMaxS3BodyBytes);
  }
  // The server moves these bytes as it moves the body of an UploadPart.
  call.request.exchange.trace().transferred_bytes += object.length;
  co_return co_await call.backend.UploadPart(call.request, call.GetParameter("uploadId"),
                                             part_number, *object.body);
}

}  // namespace

Status MakeInvalidPartError(uint64_t part_number) {
  return MakeS3Error(S3ErrorCode::kInvalidPart, "part {} is missing or has another ETag",
                     part_number);
}

Result<std::vector<S3Part>> SelectParts(const std::vector<S3PartReference>& references,
                                        const std::vector<S3Part>& uploaded_parts) {
  std::vector<S3Part> parts;
  for (const auto& [number, etag, checksums] : references) {
    const auto part = std::ranges::lower_bound(uploaded_parts, number, {}, &S3Part::number);
    if (part == uploaded_parts.end() || part->number != number || part->info.etag != etag) {
      return MakeInvalidPartError(number);
    }
    if (!parts.empty() && parts.back().info.size < kMinPartBytes) {
      return MakeS3Error(S3ErrorCode::kEntityTooSmall, "part {} is smaller than {} bytes",
                         parts.back().number, kMinPartBytes);
    }
    parts.push_back(*part);
  }
  return parts;
}

Task<Status> HandleCreateUpload(const S3Call& call) {
  // Every checksum of a supported algorithm is verified, so the upload need not store this one.
  const std::optional<std::string_view> algorithm = call.FindHeader("x-amz-checksum-algorithm");
  if (algorithm && !Checksum::CreateForHeader(GetChecksumHeaderName(*algorithm))) {
    co_return MakeS3Error(S3ErrorCode::kNotImplemented,
                          "x-amz-checksum-algorithm {} is not supported", QuoteText(*algorithm));
  }
  DEED_CO_ASSIGN_OR_RETURN(HttpHeaders metadata, call.ParseMetadata());
  DEED_CO_ASSIGN_OR_RETURN(const std::string upload_id,
                           co_await call.backend.CreateUpload(call.request, std::move(metadata)));
  XmlResponse xml("InitiateMultipartUploadResult");
  AppendBucketAndKey(call, xml);
  xml.Append("UploadId", upload_id);
  HttpResponse response = xml.Serialize();
  for (const char* name : {"x-amz-checksum-algorithm", "x-amz-checksum-type"}) {
    if (const std::optional<std::string_view> value = call.FindHeader(name)) {
      response.headers.emplace_back(name, *value);
    }
  }
  co_return co_await call.Respond(std::move(response));
}

Task<Status> HandleUploadPartCopy(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t number, ParsePartNumber(call));
  DEED_CO_ASSIGN_OR_RETURN(const S3CopySource source, call.ParseCopySource());
  Result<S3ObjectInfo> info = co_await CopyPart(call, source, number);
  if (IsClientError(info.status())) {
    // The source may have changed since an earlier try copied it.
    DEED_CO_ASSIGN_OR_RETURN(
        const auto earlier_info,
        co_await call.backend.ResolveEarlierPartCopy(call.request, call.GetParameter("uploadId")));
    if (earlier_info) {
      info = *earlier_info;
    }
  }
  DEED_CO_RETURN_IF_ERROR(info.status());
  const XmlResponse xml("CopyPartResult");
  AppendObjectVersion(xml.root(), *info);
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleUploadPart(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t number, ParsePartNumber(call));
  DEED_CO_ASSIGN_OR_RETURN(const auto body,
                           RequestBody::Open(call.request.exchange, call.signature));
  DEED_CO_ASSIGN_OR_RETURN(
      const S3ObjectInfo info,
      co_await call.backend.UploadPart(call.request, call.GetParameter("uploadId"), number, *body));
  co_return co_await call.RespondToUpload(info, *body);
}

Task<Status> HandleListParts(const S3Call& call) {
  const std::string upload_id = call.GetParameter("uploadId");
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t marker,
                           call.ParseNumberParameter("part-number-marker", 0));
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t max_count, call.ParsePageSize("max-parts"));
  DEED_CO_ASSIGN_OR_RETURN(auto parts, co_await call.backend.ListParts(call.request, upload_id));
  const std::optional<std::string> checksum_header = FindCommonChecksumHeader(parts);
  std::erase_if(parts, [marker](const S3Part& part) { return part.number <= marker; });
  XmlResponse xml("ListPartsResult");
  AppendBucketAndKey(call, xml);
  xml.Append("UploadId", upload_id);
  AppendUploadDefaults(xml.root());
  if (checksum_header) {
    xml.Append("ChecksumAlgorithm", absl::AsciiStrToUpper(absl::StripPrefix(
                                        *checksum_header, ToAbslView(kAmzChecksumPrefix))));
  }
  xml.Append("PartNumberMarker", marker);
  xml.Append("MaxParts", max_count);
  xml.Append("IsTruncated", max_count > 0 && parts.size() > max_count);
  parts.resize(std::min(parts.size(), max_count));
  xml.Append("NextPartNumberMarker", parts.empty() ? marker : parts.back().number);
  for (const S3Part& part : parts) {
    const pugi::xml_node element = xml.root().append_child("Part");
    AppendElement(element, "PartNumber", part.number);
    AppendObjectInfo(element, part.info);
    AppendChecksums(element, part.checksums);
  }
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleCompleteUpload(const S3Call& call) {
  const std::string upload_id = call.GetParameter("uploadId");
  DEED_CO_ASSIGN_OR_RETURN(const S3WriteCondition condition, call.ParseWriteCondition());
  pugi::xml_document document;
  DEED_CO_ASSIGN_OR_RETURN(
      const pugi::xml_node root,
      co_await call.ReadXml("CompleteMultipartUpload", {.ignores_amz_checksums = true}, document));
  DEED_CO_ASSIGN_OR_RETURN(auto references, ParsePartReferences(call, root));
  Result<std::vector<S3Part>> parts = co_await CheckCompletedObject(call, references);
  if (IsClientError(parts.status())) {
    DEED_CO_ASSIGN_OR_RETURN(const bool has_committed,
                             co_await call.backend.ResolveEarlierCompletion(call.request));
    if (has_committed) {
      parts = std::vector<S3Part>();
    }
  }
  DEED_CO_RETURN_IF_ERROR(parts.status());
  const CompletedChecksum checksum = DescribeCompletedChecksum(call, references, *std::move(parts));
  DEED_CO_ASSIGN_OR_RETURN(const S3ObjectInfo info,
                           co_await call.backend.CompleteUpload(call.request, upload_id,
                                                                std::move(references), condition));
  XmlResponse xml("CompleteMultipartUploadResult");
  // A relative reference, because a proxy may change the scheme and the host.
  xml.Append("Location", PercentEncodePath("/" + absl::StrJoin(call.target.segments, "/")));
  AppendBucketAndKey(call, xml);
  xml.Append("ETag", QuoteEtag(info.etag));
  AppendChecksums(xml.root(), checksum.headers);
  if (!checksum.type.empty()) {
    xml.Append("ChecksumType", checksum.type);
  }
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleListUploads(const S3Call& call) {
  DEED_CO_RETURN_IF_ERROR(call.CheckEncodingType());
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t max_count, call.ParsePageSize("max-uploads"));
  const S3UploadQuery query{.prefix = call.GetParameter("prefix"),
                            .start_after_key = call.GetParameter("key-marker"),
                            .start_after_upload_id = call.GetParameter("upload-id-marker"),
                            .max_count = max_count};
  S3UploadPage page;
  if (max_count > 0) {
    DEED_CO_ASSIGN_OR_RETURN(page, co_await call.backend.ListUploads(call.request, query));
  }
  XmlResponse xml("ListMultipartUploadsResult");
  AppendEcho(xml.root(), "Bucket", call.request.bucket);
  xml.Append("Prefix", call.EncodeKey(query.prefix));
  xml.Append("KeyMarker", call.EncodeKey(query.start_after_key));
  AppendEcho(xml.root(), "UploadIdMarker", query.start_after_upload_id);
  xml.Append("MaxUploads", query.max_count);
  xml.Append("IsTruncated", page.is_truncated);
  if (call.target.FindParameter("encoding-type")) {
    xml.Append("EncodingType", "url");
  }
  if (page.is_truncated) {
    xml.Append("NextKeyMarker", call.EncodeKey(page.uploads.back().key));
    xml.Append("NextUploadIdMarker", page.uploads.back().upload_id);
  }
  for (const S3UploadInfo& upload : page.uploads) {
    const pugi::xml_node element = xml.root().append_child("Upload");
    AppendElement(element, "Key", call.EncodeKey(upload.key));
    AppendElement(element, "UploadId", upload.upload_id);
    AppendUploadDefaults(element);
    AppendTime(element, "Initiated", upload.creation_time_ms);
  }
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleAbortUpload(const S3Call& call) {
  DEED_CO_RETURN_IF_ERROR(
      co_await call.backend.AbortUpload(call.request, call.GetParameter("uploadId")));
  co_return co_await call.Respond({.status = 204});
}

}  // namespace deed
