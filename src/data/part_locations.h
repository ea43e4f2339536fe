#pragma once

#include <algorithm>

#include "deed/part.h"
#include "format/records.pb.h"

namespace deed {

// The type behind Part::locations.
struct PartLocations {
  pb::FileList files;
  google::protobuf::RepeatedPtrField<pb::Span> spans;
};

// For two resolves of one version: returns false if a span was moved between them.
inline bool HasSpans(const PartLocations& locations,
                     const google::protobuf::RepeatedPtrField<pb::Span>& spans) {
  return std::ranges::equal(locations.spans, spans, [](const pb::Span& a, const pb::Span& b) {
    return a.object_id() == b.object_id() && a.offset() == b.offset();
  });
}

}  // namespace deed
