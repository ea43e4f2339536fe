#pragma once

#include <deque>
#include <string>
#include <vector>

#include "gc/index_entry.h"

namespace deed {

// What one round learns about one object.
struct ObjectChange {
  std::string object_id;  // A valid encoded ObjectId.
  IndexValue delta = {};  // Its `object_size` is the size, or 0, and not a difference.
  bool has_add = false;
  // A log recorded the object. Otherwise it was listed, or may not exist.
  bool is_recorded = false;
  // It is on a candidate list of the parent index.
  bool is_candidate = false;
  // The parent's own round found its value to be zero, so it needs no lookup.
  bool is_absent_from_parent = false;
  // Its value in the parent index, once that is looked up.
  IndexValue parent_value = {};
};

// Unordered. Growing a vector of this size would stall the node's thread.
using ChangeList = std::deque<ObjectChange>;

// Adding this many takes about a millisecond, after which other work runs.
inline constexpr size_t kChangesPerStep = 8192;

// Returns one change for each object, in key order.
std::vector<ObjectChange> CombineChanges(ChangeList list);

}  // namespace deed
