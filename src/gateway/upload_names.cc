#include "gateway/upload_names.h"

#include "base/bytes.h"
#include "deed/limits.h"
#include "gateway/object_mapping.h"

namespace deed {
namespace {

constexpr char kRecordSeparator = '\x01';
constexpr size_t kRecordSuffixBytes = 1 + (2 * kUploadIdBytes);
constexpr size_t kMaxMultipartKeyBytes =
    kMaxPartNameBytes - kRecordPrefix.size() - kRecordSuffixBytes;

}  // namespace

std::string FormatRecordName(std::string_view key, std::string_view upload_id) {
  return fmt::format("{}{}{}{}", kRecordPrefix, key, kRecordSeparator, upload_id);
}

S3UploadInfo DescribeRecord(const PartInfo& record) {
  const std::string name = record.name.substr(kRecordPrefix.size());
  const size_t key_bytes = name.rfind(kRecordSeparator);
  return {name.substr(0, key_bytes),
          key_bytes == std::string::npos ? "" : name.substr(key_bytes + 1), record.commit_time_ms};
}

Status MakeNoSuchUploadError() {
  return MakeS3Error(S3ErrorCode::kNoSuchUpload, "the key has no unfinished upload with this id");
}

Result<UploadNames> UploadNames::Create(const std::string& bucket, const std::string& key,
                                        const std::string& upload_id) {
  if (key.size() > kMaxMultipartKeyBytes) {
    return MakeS3Error(S3ErrorCode::kKeyTooLongError,
                       "the key of a multipart upload exceeds {} bytes", kMaxMultipartKeyBytes);
  }
  if (DecodeHex(upload_id).value_or("").size() != kUploadIdBytes) {
    return MakeNoSuchUploadError();
  }
  return UploadNames{GetUploadNamespace(bucket), FormatRecordName(key, upload_id),
                     fmt::format("part/{}/", upload_id)};
}

std::string UploadNames::GetPartName(uint64_t number) const {
  return fmt::format("{}{:05}", part_prefix, number);
}

ListOptions UploadNames::GetPartRange() const {
  static_assert(kMaxS3PartNumber <= kMaxListLimit);
  return {.prefix = part_prefix, .limit = kMaxS3PartNumber};
}

std::vector<Mutation> UploadNames::BuildAbort() const {
  return {Remove{namespace_name, record_name}, Drop{namespace_name, part_prefix}};
}

}  // namespace deed
