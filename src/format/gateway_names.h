// The names under which the S3 gateway stores its own state.
#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

#include "format/shards.pb.h"

namespace deed {

// The state of bucket B is in the namespaces B + suffix.
inline constexpr std::string_view kUploadNamespaceSuffix = "/s3-uploads";
inline constexpr std::string_view kMarkerNamespaceSuffix = "/s3-writes";

// Each open multipart upload has one part with this prefix in the first of them.
inline constexpr std::string_view kUploadRecordPrefix = "key/";
inline constexpr size_t kUploadIdBytes =
    16;  // An id is their hexadecimal form, and ends that name.

// Returns the prefix of the upload's other parts.
inline std::string GetUploadPartPrefix(std::string_view upload_id) {
  return fmt::format("part/{}/", upload_id);
}

// Returns the end of each upload id of a bucket, which tells it from the deleted ones of its name.
inline std::string GetUploadIdSuffix(const pb::Properties& bucket) {
  return bucket.recreation_count() == 0 ? "" : fmt::format("{:08x}", bucket.recreation_count());
}

// Returns false if the bucket was deleted or renamed after the start of the upload. Requires that
// `bucket` was read after that start.
inline bool IsUploadCurrent(std::string_view upload_id, const pb::Properties& bucket) {
  return !bucket.is_deleted() && upload_id.ends_with(GetUploadIdSuffix(bucket));
}

}  // namespace deed
