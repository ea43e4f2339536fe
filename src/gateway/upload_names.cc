#include "gateway/upload_names.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/bytes.h"
#include "deed/limits.h"
#include "gateway/object_mapping.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr char kRecordSeparator = '\x01';
constexpr size_t kRecordSuffixBytes = 1 + (2 * kUploadIdBytes);
constexpr size_t kMaxMultipartKeyBytes =
    kMaxPartNameBytes - kRecordPrefix.size() - kRecordSuffixBytes;
constexpr std::string_view kPartEtagPrefix = "part-";
constexpr size_t kPartDigestBytes = 16;

bool IsPartEtag(std::string_view etag) {
  return etag.starts_with(kPartEtagPrefix) &&
         DecodeHex(etag.substr(kPartEtagPrefix.size())).value_or("").size() == kPartDigestBytes;
}

std::string GetNumberPrefix(const UploadNames& names, uint64_t number) {
  return fmt::format("{}{:05}", names.part_prefix, number);
}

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

std::string_view GetRecordGroup(std::string_view key) {
  return key.substr(0, key.find(kRecordSeparator));
}

bool PrecedesLaterRecords(const S3UploadInfo& upload, const PartInfo& last_record) {
  return !upload.key.contains(kRecordSeparator) ||
         GetRecordGroup(upload.key) < GetRecordGroup(DescribeRecord(last_record).key);
}

Status MakeNoSuchUploadError() {
  return MakeS3Error(S3ErrorCode::kNoSuchUpload, "the key has no unfinished upload with this id");
}

std::string FormatPartEtag(uint64_t number, std::string_view manifest_id) {
  const Sha256Digest digest = ComputeSha256(fmt::format("{}/{}", number, manifest_id));
  return std::string(kPartEtagPrefix) + EncodeHex(ViewBytes(digest).substr(0, kPartDigestBytes));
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
                     GetUploadPartPrefix(upload_id)};
}

Concatenate::Source UploadNames::GetSource(const S3PartReference& part,
                                           const EtagCodec& codec) const {
  const std::string prefix = GetNumberPrefix(*this, part.number);
  if (IsPartEtag(part.etag)) {
    return {fmt::format("{}/{}", prefix, part.etag)};
  }
  return {prefix, codec.ParseVersion(part.etag)};
}

void UploadNames::AddEntry(const PartInfo& entry, const EtagCodec& codec,
                           std::vector<S3Part>& parts) const {
  if (!entry.name.starts_with(part_prefix)) {
    return;
  }
  const std::vector<std::string> fields =
      absl::StrSplit(entry.name.substr(part_prefix.size()), absl::MaxSplits('/', 3));
  S3Part part{.info = codec.DescribePart(entry)};
  if (!absl::SimpleAtoi(fields[0], &part.number)) {
    return;
  }
  if (fields.size() > 1) {
    part.info.etag = fields[1];
  }
  const bool has_number = !parts.empty() && parts.back().number == part.number;
  if (fields.size() <= 2) {
    // A number repeats if its part was replaced between two pages of a listing.
    (has_number ? parts.back() : parts.emplace_back()) = std::move(part);
  } else if (fields.size() == 4 && has_number && parts.back().info.etag == part.info.etag) {
    parts.back().checksums.emplace_back(fields[2], fields[3]);
  }
}

std::vector<Mutation> UploadNames::BuildPartWrite(const S3PartReference& part,
                                                  const Upload& content,
                                                  const Upload& no_files) const {
  const std::string prefix = GetNumberPrefix(*this, part.number);
  std::vector<Mutation> mutations = {Require{namespace_name, record_name},
                                     Drop{namespace_name, prefix, /*is_permanent=*/true}};
  const auto append_put = [&](std::string name, const Upload& upload) {
    mutations.emplace_back(Put{.namespace_name = namespace_name,
                               .name = std::move(name),
                               .upload = upload,
                               .overwrite = true});
  };
  append_put(fmt::format("{}/{}", prefix, part.etag), content);
  for (const auto& [header_name, value] : part.checksums) {
    append_put(fmt::format("{}/{}/{}/{}", prefix, part.etag, header_name, value), no_files);
  }
  append_put(part_prefix, no_files);
  return mutations;
}

std::vector<Mutation> UploadNames::BuildAbort() const {
  return {Remove{namespace_name, record_name},
          Drop{namespace_name, part_prefix, /*is_permanent=*/true}};
}

std::vector<Mutation> UploadNames::BuildExpiry(std::optional<std::string> activity_version,
                                               Upload no_files) const {
  std::vector<Mutation> mutations = BuildAbort();
  // Unlike Require, a Put can also require absence.
  mutations.emplace(mutations.begin(), Put{namespace_name, part_prefix, std::move(no_files),
                                           std::move(activity_version)});
  return mutations;
}

}  // namespace deed
