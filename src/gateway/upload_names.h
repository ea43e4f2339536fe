// An unfinished upload is a set of parts in the bucket's upload namespace: a record without files
// whose attributes are the object's metadata, and one part for each acknowledged UploadPart. Every
// transaction requires the record first, so no part outlives it.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "deed/transaction.h"
#include "s3_server/s3_backend.h"

namespace deed {

inline constexpr size_t kUploadIdBytes = 16;
inline constexpr std::string_view kRecordPrefix = "key/";

// Record names start with kRecordPrefix, and sort by key and then by upload id.
std::string FormatRecordName(std::string_view key, std::string_view upload_id);

// The inverse of FormatRecordName. The upload id is empty if the name has another form.
S3UploadInfo DescribeRecord(const PartInfo& record);

Status MakeNoSuchUploadError();

struct UploadNames {
  // Fails with an S3 error if `key` is too long or `upload_id` is malformed.
  static Result<UploadNames> Create(const std::string& bucket, const std::string& key,
                                    const std::string& upload_id);

  std::string GetPartName(uint64_t number) const;

  // Selects all parts in one page.
  ListOptions GetPartRange() const;

  // Returns the mutations that remove the record and then the parts.
  std::vector<Mutation> BuildAbort() const;

  std::string namespace_name;
  std::string record_name;
  std::string part_prefix;
};

}  // namespace deed
