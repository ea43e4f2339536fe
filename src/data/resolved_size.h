#pragma once

#include <cstdint>

namespace deed {

// What the memory of a resolved part depends on.
struct ManifestCounts {
  uint64_t name_bytes = 0;
  uint64_t file_count = 0;
  uint64_t path_bytes = 0;  // Of all files.
  uint64_t extent_and_span_count = 0;
};

// An upper estimate, with the allocations. The name and each path are stored twice.
inline uint64_t EstimateResolvedBytes(const ManifestCounts& counts) {
  constexpr uint64_t kBytesPerPart = 1024;
  constexpr uint64_t kBytesPerFile = 200;
  constexpr uint64_t kBytesPerExtentOrSpan = 200;
  return kBytesPerPart + 2 * (counts.name_bytes + counts.path_bytes) +
         kBytesPerFile * counts.file_count + kBytesPerExtentOrSpan * counts.extent_and_span_count;
}

}  // namespace deed
