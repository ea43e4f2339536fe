// The naming rules of S3's directory buckets: BASE--ZONE--x-s3.
#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "base/errors.h"
#include "base/names.h"

namespace deed {

inline constexpr std::string_view kDirectoryBucketSuffix = "--x-s3";
inline constexpr const char* kDirectoryBucketService = "s3express";  // In signatures.
inline constexpr const char* kSessionTokenHeader = "x-amz-s3session-token";

inline bool IsDirectoryBucket(std::string_view name) {
  return name.ends_with(kDirectoryBucketSuffix);
}

// Returns the zone id in `name`, such as "use1-az4".
inline Result<std::string> ParseZoneId(std::string_view name) {
  constexpr size_t kMaxNameBytes = 63;
  const auto is_allowed = [](char character) {
    return (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9') ||
           character == '-';
  };
  const std::string_view stem =
      name.substr(0, IsDirectoryBucket(name) ? name.size() - kDirectoryBucketSuffix.size() : 0);
  const size_t separator = stem.rfind("--");
  if (separator == std::string_view::npos || separator + 2 == stem.size() || name.front() == '-' ||
      name.size() > kMaxNameBytes || !std::ranges::all_of(name, is_allowed)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is not the name of a directory bucket, which is BASE--ZONE--x-s3 in at "
                     "most {} lowercase letters, digits and hyphens",
                     QuoteText(name), kMaxNameBytes);
  }
  return std::string(stem.substr(separator + 2));
}

}  // namespace deed
