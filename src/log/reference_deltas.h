#pragma once

#include <absl/container/btree_map.h>
#include <google/protobuf/repeated_ptr_field.h>

#include <cstdint>
#include <string>

#include "format/ids.h"
#include "format/records.pb.h"

namespace deed {

using ReferenceDeltaList = google::protobuf::RepeatedPtrField<pb::ReferenceDelta>;

// Sums reference changes by object. Counts are signed and never clamped (S24).
class ReferenceDeltas {
 public:
  void Add(const pb::ReferenceDelta& delta);
  void AddAll(const ReferenceDeltaList& deltas);
  void Add(const ObjectId& object, int64_t count, uint64_t object_size = 0);

  // Adds `count` references for each span of `content`.
  void AddContent(const pb::Content& content, int64_t count);

  // Adds the references that the parts and the receipt runs of `change` add and remove.
  void AddChange(const pb::Change& change);

  // Adds the changes and holds of `segment`, and a brief reference to the segment itself, which
  // makes it known to the collector.
  void AddSegment(const pb::Segment& segment);

  // Removes and returns the entries of the `count` least objects, or all if there are fewer.
  ReferenceDeltaList TakeFirst(size_t count);

  // Keyed by encoded ObjectId.
  const absl::btree_map<std::string, pb::ReferenceDelta>& entries() const { return entries_; }

 private:
  void AddSpan(const pb::Span& span, int64_t count);
  pb::ReferenceDelta& GetEntry(const std::string& object_id);

  absl::btree_map<std::string, pb::ReferenceDelta> entries_;
};

}  // namespace deed
