#pragma once

#include <algorithm>
#include <string>

#include "catalog/resolved_size.h"
#include "deed/part.h"
#include "format/records.pb.h"

namespace deed {

// The type behind Part::locations.
struct PartLocations {
  pb::FileList files;
  google::protobuf::RepeatedPtrField<pb::Span> spans;
};

// Omits the attributes.
inline uint64_t EstimateResolvedBytes(const Part& part) {
  if (part.locations == nullptr) {
    return EstimateResolvedBytes({.file_count = part.files.size()});
  }
  return EstimateResolvedBytes(part.info.name.size(), part.locations->files,
                               part.locations->spans.size());
}

// Returns null if there is no file at `path`.
inline const pb::File* FindFile(const PartLocations& locations, const std::string& path) {
  const auto& files = locations.files.files();
  const auto file = std::partition_point(
      files.begin(), files.end(), [&](const pb::File& other) { return other.path() < path; });
  return file == files.end() || file->path() != path ? nullptr : &*file;
}

// For two resolves of one version: returns false if a span was moved between them.
inline bool HasSpans(const PartLocations& locations,
                     const google::protobuf::RepeatedPtrField<pb::Span>& spans) {
  return std::ranges::equal(locations.spans, spans, [](const pb::Span& a, const pb::Span& b) {
    return a.object_id() == b.object_id() && a.offset() == b.offset();
  });
}

}  // namespace deed
