#include "emulator/multipart_upload.h"

#include <absl/strings/escaping.h>

#include <limits>

#include "base/errors.h"
#include "net/url.h"
#include "s3_server/s3_error.h"

namespace deed {

std::string ComputeMultipartEtag(const std::vector<S3PartReference>& references) {
  EtagHasher hasher;
  for (const S3PartReference& reference : references) {
    hasher.Update(Cord(absl::HexStringToBytes(reference.etag)));
  }
  return fmt::format("{}-{}", hasher.Finish(), references.size());
}

MultipartUpload::MultipartUpload(std::shared_ptr<ObjectTable> table, const S3Request& request,
                                 const std::string& upload_id)
    : table_(std::move(table)),
      record_key_(fmt::format("{}/{}/{}/", PercentEncode(request.bucket),
                              PercentEncode(request.key), PercentEncode(upload_id))) {}

Status MultipartUpload::Create(std::string metadata) const {
  return table_->Put(record_key_, {.metadata = std::move(metadata)}).status();
}

Status MultipartUpload::PutPart(uint64_t number, StoredObject part) const {
  DEED_RETURN_IF_ERROR(GetRecord().status());
  DEED_RETURN_IF_ERROR(table_->Put(GetPartKey(number), std::move(part)).status());
  Status status = GetRecord().status();
  if (!table_->Contains(record_key_)) {  // A concurrent Remove may have missed the part.
    std::ignore = table_->Delete(GetPartKey(number));
  }
  return status;
}

Result<StoredObject> MultipartUpload::GetPart(const S3PartReference& reference) const {
  Result<StoredObject> part = table_->Get(GetPartKey(reference.number));
  if (!part.ok() || part->etag != reference.etag) {
    return MakeInvalidPartError(reference.number);
  }
  return part;
}

Result<std::vector<S3Part>> MultipartUpload::ListParts() const {
  DEED_RETURN_IF_ERROR(GetRecord().status());
  const ObjectPage page = table_->List({.prefix = record_key_,
                                        .start_after = record_key_,
                                        .max_entry_count = std::numeric_limits<size_t>::max()});
  std::vector<S3Part> parts;
  parts.reserve(page.entries.size());
  for (const auto& [key, part] : page.entries) {
    parts.push_back(
        {std::stoull(key.substr(record_key_.size())),
         {.size = part->size, .etag = part->etag, .modified_time_ms = part->modified_time_ms}});
  }
  return parts;
}

Result<StoredObject> MultipartUpload::Assemble(const std::vector<S3Part>& parts) const {
  DEED_ASSIGN_OR_RETURN(StoredObject object, GetRecord());
  std::vector<S3PartReference> references;
  for (const S3Part& part : parts) {
    references.push_back({part.number, part.info.etag});
    DEED_ASSIGN_OR_RETURN(const StoredObject stored_part, GetPart(references.back()));
    object.body.Append(stored_part.body);
  }
  object.size = object.body.size();
  object.etag = ComputeMultipartEtag(references);
  return object;
}

Status MultipartUpload::Remove() const {
  DEED_RETURN_IF_ERROR(GetRecord().status());
  DEED_RETURN_IF_ERROR(table_->Delete(record_key_).status());
  for (const std::string& key : table_->ListKeys(record_key_)) {
    if (const auto part = table_->Delete(key); part.code() != StatusCode::kNotFound) {
      DEED_RETURN_IF_ERROR(part.status());
    }
  }
  return {};
}

Result<StoredObject> MultipartUpload::GetRecord() const {
  Result<StoredObject> record = table_->Get(record_key_);
  if (record.code() == StatusCode::kNotFound) {
    return MakeS3Error(S3ErrorCode::kNoSuchUpload, "the key has no upload with this uploadId");
  }
  return record;
}

std::string MultipartUpload::GetPartKey(uint64_t number) const {
  return fmt::format("{}{:05}", record_key_, number);
}

}  // namespace deed
