// What parts use of a segment or a pack, and how their locations change when those bytes move.
// Nothing here performs I/O, and every function is thread-safe.
#pragma once

#include <cstdint>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "catalog/namespace_state.h"
#include "data/extent_reader.h"

namespace deed {

struct PartReference {
  std::string namespace_name;
  PartPointer part;
  bool may_be_in_snapshot = false;
};

// The encoded object id, the offset and the size of a span.
using SpanKey = std::tuple<std::string, uint64_t, uint64_t>;

struct SpanUsage {
  std::string namespace_name;  // The greatest of the parts that have the span.
  bool is_shared = false;      // Other leaders probably have it too.
  // The extents that any of its parts needs, by their offset in the span.
  std::map<uint64_t, LocatedExtent> extents;
};

struct ObjectUsage {
  std::map<SpanKey, SpanUsage> spans;
  uint64_t used_bytes = 0;  // The stored size of the distinct extents.
  // The share of these parts in the object's IndexValue.
  int64_t reference_count = 0;
  int64_t referenced_bytes = 0;
  uint64_t object_size = 0;  // 0 for a segment, whose spans do not state it.
  uint64_t oldest_commit_time_ms = std::numeric_limits<uint64_t>::max();
};

using UsageMap = std::map<std::string, ObjectUsage>;  // By encoded object id.

// Returns true if the parts use the object without filling it (S35). They never fill a segment,
// since it holds records too.
inline bool MayKeepRemovedData(const ObjectUsage& usage) {
  return usage.used_bytes != 0 && usage.used_bytes != usage.object_size;
}

// Returns what `references`, which may repeat a part, use of each of `object_ids`. A corrupt
// manifest uses no extent, and RelocateContent does not move it.
UsageMap MeasureUsage(const std::vector<std::string>& object_ids,
                      const std::vector<PartReference>& references);

struct SpanMove {
  pb::Span destination;
  // The new offset of each copied extent, by its old one. Unset if the whole span was copied.
  std::optional<std::map<uint64_t, uint64_t>> extent_offsets;
};

using MoveMap = std::map<SpanKey, SpanMove>;

// Returns `content` with each span replaced whose move includes all the extents that `content`
// needs (S23), or nullopt if there is no such span.
std::optional<pb::Content> RelocateContent(const pb::Content& content, const MoveMap& moves);

}  // namespace deed
