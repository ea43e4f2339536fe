#pragma once

#include <cstdint>

#include "format/records.pb.h"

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

inline uint64_t EstimateResolvedBytes(uint64_t name_bytes, const pb::FileList& files,
                                      uint64_t span_count) {
  ManifestCounts counts{.name_bytes = name_bytes, .extent_and_span_count = span_count};
  for (const pb::File& file : files.files()) {
    ++counts.file_count;
    counts.path_bytes += file.path().size();
    counts.extent_and_span_count += file.extents_size();
  }
  return EstimateResolvedBytes(counts);
}

// The reply to a resolve has less than half the size of the resolved part.
inline uint64_t AddReplyBytes(uint64_t resolved_bytes) { return resolved_bytes / 2 * 3; }

// A node accepts no part that it could not resolve within its largest reservation.
inline uint64_t GetMaxResolvedBytes(uint64_t max_reservation_bytes) {
  return max_reservation_bytes / 3 * 2;
}

}  // namespace deed
