// The state of a namespace while it is loaded, and the steps that advance it.
#pragma once

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "attempt/pool_access.h"
#include "catalog/namespace_state.h"
#include "log/segment.h"

namespace deed {

// `state` is the fold of all terms before `term`, and of `term`'s changes below `position`.
struct LoadProgress {
  NamespaceState state;
  uint64_t term = 0;
  uint64_t position = 0;
  bool is_released = false;
  // The names that segments after the last loaded checkpoint added, with the segments' sequence
  // numbers. The next delta may overlap these segments.
  std::vector<std::pair<uint64_t, std::string>> tail_names;
};

// Both steps decode and apply large inputs on worker threads. After an error or a cancellation,
// `progress` must be discarded.

// Advances `progress` to the position of `checkpoint`, in which `entry` is the term to load. Fails
// with kNotFound if the collector has deleted a section.
Task<Status> LoadCheckpoint(PoolAccess& pool, const pb::Checkpoint& checkpoint,
                            const pb::Checkpoint::TermState& entry, LoadProgress& progress,
                            TimePoint deadline);

// Applies the changes of `progress.term` in those `segments` that `progress` has not passed.
Task<Status> LoadSegments(Runtime& runtime, const std::string& namespace_name,
                          const std::vector<SegmentPointer>& segments, LoadProgress& progress);

}  // namespace deed
