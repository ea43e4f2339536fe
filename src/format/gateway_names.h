// The names under which the S3 gateway stores its own state.
#pragma once

#include <string_view>

namespace deed {

// The state of bucket B is in the namespaces B + suffix.
inline constexpr std::string_view kUploadNamespaceSuffix = "/s3-uploads";
inline constexpr std::string_view kMarkerNamespaceSuffix = "/s3-writes";

// Each open multipart upload has one part with this prefix in the first of them.
inline constexpr std::string_view kUploadRecordPrefix = "key/";

}  // namespace deed
