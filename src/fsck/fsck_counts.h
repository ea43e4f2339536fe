#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <utility>

#include "format/ids.h"
#include "format/records.pb.h"
#include "gc/index_entry.h"

namespace deed {

struct TracedObject {
  bool IsReachable() const { return required_bytes > 0; }

  IndexValue value;             // At the cut, once the trace is complete.
  uint64_t required_bytes = 0;  // The end of its last span in any traced part.
  bool is_listed = false;       // LIST showed it with a sufficient size.
};

// The traced references to the objects in a range of encoded ids. The range shrinks from above to
// keep the number of objects bounded.
class TracedCounts {
 public:
  using ObjectMap = absl::btree_map<std::string, TracedObject>;

  TracedCounts(std::string lower_bound, size_t max_object_count)
      : lower_bound_(std::move(lower_bound)), max_object_count_(max_object_count) {}

  // Adds the references of a part that a namespace has now.
  void AddReachablePart(const pb::Part& part) {
    for (const pb::Span& span : part.content().spans()) {
      AddReachableSpan(span);
    }
  }

  void AddReachableSpan(const pb::Span& span) {
    AddSpan(span, 1);
    if (TracedObject* object = Find(span.object_id())) {
      object->required_bytes = std::max(object->required_bytes, span.offset() + span.size());
    }
  }

  void UndoChange(const pb::Change& change) {
    for (const pb::ReceiptRun& run : change.receipt_edit().added_runs()) {
      AddSpan(run.span(), -1);
    }
    for (const pb::ReceiptRun& run : change.receipt_edit().removed_runs()) {
      AddSpan(run.span(), 1);
    }
    for (const pb::Part& part : change.added()) {
      AddPart(part, -1);
    }
    for (const pb::Part& part : change.removed()) {
      AddPart(part, 1);
    }
  }

  // `change.object_size` is the size itself, or 0 if it is unknown.
  void Add(const std::string& object_id, const IndexValue& change) {
    if (object_id < lower_bound_ || IsAboveRange(object_id)) {
      return;
    }
    IndexValue& value = objects_[object_id].value;
    value.count += change.count;
    value.referenced_bytes += change.referenced_bytes;
    value.object_size = std::max(value.object_size, change.object_size);
    if (objects_.size() > max_object_count_) {
      upper_bound_ = objects_.rbegin()->first;
      objects_.erase(*upper_bound_);
    }
  }

  TracedObject* Find(const std::string& object_id) {
    const auto entry = objects_.find(object_id);
    return entry == objects_.end() ? nullptr : &entry->second;
  }

  bool IsAboveRange(const std::string& object_id) const {
    return upper_bound_ && object_id >= *upper_bound_;
  }

  // Exclusive. Unset if the range includes all greater ids.
  const std::optional<std::string>& upper_bound() const { return upper_bound_; }
  ObjectMap& objects() { return objects_; }

 private:
  void AddPart(const pb::Part& part, int64_t count) {
    for (const pb::Span& span : part.content().spans()) {
      AddSpan(span, count);
    }
  }

  void AddSpan(const pb::Span& span, int64_t count) {
    Add(span.object_id(), {.count = count,
                           .referenced_bytes = count * static_cast<int64_t>(span.size()),
                           .object_size = static_cast<int64_t>(span.object_size())});
  }

  std::string lower_bound_;
  std::optional<std::string> upper_bound_;
  size_t max_object_count_;
  ObjectMap objects_;
};

}  // namespace deed
