// An unfinished upload is a set of parts in the bucket's upload namespace:
//
//   key/KEY\1ID                         The record. Its attributes are the object's metadata.
//   part/ID/                            Each UploadPart binds it, so its version shows activity.
//   part/ID/NUMBER/ETAG                 The content of a part. The ETag is a digest of it.
//   part/ID/NUMBER/ETAG/HEADER/VALUE    A checksum that UploadPart has verified.
//   part/ID/NUMBER                      Content stored in format 2. Its version is in its ETag.
//
// Only content has a file. Every transaction requires the record first, so no part outlives it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "deed/transaction.h"
#include "format/gateway_names.h"
#include "gateway/object_mapping.h"
#include "s3_server/s3_backend.h"

namespace deed {

inline constexpr std::string_view kRecordPrefix = kUploadRecordPrefix;

// Record names start with kRecordPrefix, and sort by GetRecordGroup. Within a group, only those of
// keys without \1 sort by upload id.
std::string FormatRecordName(std::string_view key, std::string_view upload_id);

// The inverse of FormatRecordName. The upload id is empty if the name has another form.
S3UploadInfo DescribeRecord(const PartInfo& record);

// Returns the part of `key` before its first \1, which also separates a key from its upload id.
std::string_view GetRecordGroup(std::string_view key);

// Returns true if `upload` precedes, by key and upload id, the uploads of all records after
// `last_record`. Its own record must not be among those.
bool PrecedesLaterRecords(const S3UploadInfo& upload, const PartInfo& last_record);

Status MakeNoSuchUploadError();

// A part that is resent with equal content keeps its ETag, as on S3.
std::string FormatPartEtag(uint64_t number, std::string_view manifest_id);

struct UploadNames {
  // Fails with an S3 error if `key` is too long or `upload_id` is malformed.
  static Result<UploadNames> Create(const std::string& bucket, const std::string& key,
                                    const std::string& upload_id);

  // Returns the content that `part` names. For a malformed ETag, that content does not exist.
  Concatenate::Source GetSource(const S3PartReference& part, const EtagCodec& codec) const;

  // Adds what an entry under `part_prefix` states to `parts`. Call it in the order of the names.
  void AddEntry(const PartInfo& entry, const EtagCodec& codec, std::vector<S3Part>& parts) const;

  // Returns the mutations that replace the entries of `part.number`. `no_files` is an empty upload.
  std::vector<Mutation> BuildPartWrite(const S3PartReference& part, const Upload& content,
                                       const Upload& no_files) const;

  // Returns the mutations that remove the record and then the parts.
  std::vector<Mutation> BuildAbort() const;

  // Like BuildAbort, but refused if a part was written since the activity entry had
  // `activity_version`, or was absent.
  std::vector<Mutation> BuildExpiry(std::optional<std::string> activity_version,
                                    Upload no_files) const;

  std::string namespace_name;
  std::string record_name;
  std::string part_prefix;
};

}  // namespace deed
