#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "s3_server/completion_check.h"
#include "s3_server/handlers.h"
#include "s3_server/xml_response.h"

namespace deed {
namespace {

constexpr uint64_t kMinPartBytes = uint64_t{5} << 20;
constexpr uint64_t kMaxListedCount = 1000;

void AppendBucketAndKey(const S3Call& call, XmlResponse& xml) {
  AppendEcho(xml.root(), "Bucket", call.request.bucket);
  AppendEcho(xml.root(), "Key", call.request.key);
}

Result<std::vector<S3PartReference>> ParsePartReferences(pugi::xml_node root) {
  std::vector<S3PartReference> references;
  for (const pugi::xml_node element : root.children("Part")) {
    const uint64_t number = element.child("PartNumber").text().as_ullong();
    if (!references.empty() && number <= references.back().number) {
      return MakeS3Error(S3ErrorCode::kInvalidPartOrder, "part numbers must ascend");
    }
    if (number < 1 || number > kMaxS3PartNumber) {
      return MakeS3Error(S3ErrorCode::kInvalidPart, "PartNumber must be 1 to {}", kMaxS3PartNumber);
    }
    references.push_back({number, UnquoteEtag(element.child_value("ETag"))});
  }
  if (references.empty()) {
    return MakeS3Error(S3ErrorCode::kMalformedXml, "CompleteMultipartUpload has no Part element");
  }
  return references;
}

Task<Status> HandleUploadPartCopy(const S3Call& call, uint64_t part_number) {
  DEED_CO_ASSIGN_OR_RETURN(const S3CopySource source, call.ParseCopySource());
  const std::optional<std::string_view> range_header = call.FindHeader("x-amz-copy-source-range");
  const std::optional<ByteRange> range = range_header.and_then(ParseByteRange);
  S3Request source_request = call.request;
  source_request.bucket = source.bucket;
  source_request.key = source.key;
  DEED_CO_ASSIGN_OR_RETURN(const S3Object object,
                           co_await call.backend.GetObject(source_request, range));
  if (range_header && (!range || range->length != object.length)) {
    co_return MakeS3Error(S3ErrorCode::kInvalidArgument,
                          "x-amz-copy-source-range must be bytes=FIRST-LAST within {} bytes",
                          object.info.size);
  }
  if (source.if_match.value_or(object.info.etag) != object.info.etag) {
    co_return MakeS3Error(S3ErrorCode::kPreconditionFailed,
                          "x-amz-copy-source-if-match does not hold");
  }
  DEED_CO_ASSIGN_OR_RETURN(const S3ObjectInfo info, co_await call.backend.UploadPart(
                                                        call.request, call.GetParameter("uploadId"),
                                                        part_number, *object.body));
  const XmlResponse xml("CopyPartResult");
  AppendObjectVersion(xml.root(), info);
  co_return co_await call.Respond(xml.Serialize());
}

}  // namespace

Result<std::vector<S3Part>> SelectParts(const std::vector<S3PartReference>& references,
                                        const std::vector<S3Part>& uploaded_parts) {
  std::vector<S3Part> parts;
  for (const auto& [number, etag] : references) {
    const auto part = std::ranges::lower_bound(uploaded_parts, number, {}, &S3Part::number);
    if (part == uploaded_parts.end() || part->number != number || part->info.etag != etag) {
      return MakeS3Error(S3ErrorCode::kInvalidPart, "part {} is missing or has another ETag",
                         number);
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
  DEED_CO_ASSIGN_OR_RETURN(HttpHeaders metadata, call.ParseMetadata());
  DEED_CO_ASSIGN_OR_RETURN(const std::string upload_id,
                           co_await call.backend.CreateUpload(call.request, std::move(metadata)));
  XmlResponse xml("InitiateMultipartUploadResult");
  AppendBucketAndKey(call, xml);
  xml.Append("UploadId", upload_id);
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleUploadPart(const S3Call& call) {
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t number, call.ParseNumberParameter("partNumber", 0));
  if (number < 1 || number > kMaxS3PartNumber) {
    co_return MakeS3Error(S3ErrorCode::kInvalidArgument, "partNumber must be 1 to {}",
                          kMaxS3PartNumber);
  }
  if (call.FindHeader("x-amz-copy-source")) {
    co_return co_await HandleUploadPartCopy(call, number);
  }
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
  DEED_CO_ASSIGN_OR_RETURN(uint64_t max_count,
                           call.ParseNumberParameter("max-parts", kMaxListedCount));
  max_count = std::min(max_count, kMaxListedCount);
  DEED_CO_ASSIGN_OR_RETURN(auto parts, co_await call.backend.ListParts(call.request, upload_id));
  std::erase_if(parts, [marker](const S3Part& part) { return part.number <= marker; });
  XmlResponse xml("ListPartsResult");
  AppendBucketAndKey(call, xml);
  xml.Append("UploadId", upload_id);
  xml.Append("PartNumberMarker", marker);
  xml.Append("MaxParts", max_count);
  xml.Append("IsTruncated", max_count > 0 && parts.size() > max_count);
  parts.resize(std::min(parts.size(), max_count));
  xml.Append("NextPartNumberMarker", parts.empty() ? marker : parts.back().number);
  for (const S3Part& part : parts) {
    const pugi::xml_node element = xml.root().append_child("Part");
    AppendElement(element, "PartNumber", part.number);
    AppendObjectInfo(element, part.info);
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
  DEED_CO_ASSIGN_OR_RETURN(auto references, ParsePartReferences(root));
  DEED_CO_RETURN_IF_ERROR(co_await CheckCompletedObject(call, root, references));
  DEED_CO_ASSIGN_OR_RETURN(const S3ObjectInfo info,
                           co_await call.backend.CompleteUpload(call.request, upload_id,
                                                                std::move(references), condition));
  XmlResponse xml("CompleteMultipartUploadResult");
  AppendBucketAndKey(call, xml);
  xml.Append("ETag", QuoteEtag(info.etag));
  co_return co_await call.Respond(xml.Serialize());
}

Task<Status> HandleListUploads(const S3Call& call) {
  if (!call.GetParameter("delimiter").empty()) {
    co_return MakeS3Error(S3ErrorCode::kNotImplemented, "ListMultipartUploads takes no delimiter");
  }
  DEED_CO_ASSIGN_OR_RETURN(const uint64_t max_count,
                           call.ParseNumberParameter("max-uploads", kMaxListedCount));
  const S3UploadQuery query{.prefix = call.GetParameter("prefix"),
                            .start_after_key = call.GetParameter("key-marker"),
                            .start_after_upload_id = call.GetParameter("upload-id-marker"),
                            .max_count = std::clamp<uint64_t>(max_count, 1, kMaxListedCount)};
  DEED_CO_ASSIGN_OR_RETURN(const S3UploadPage page,
                           co_await call.backend.ListUploads(call.request, query));
  XmlResponse xml("ListMultipartUploadsResult");
  AppendEcho(xml.root(), "Bucket", call.request.bucket);
  xml.Append("Prefix", call.EncodeKey(query.prefix));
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
