#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <vector>

#include "format/change.h"
#include "runtime/condition.h"

namespace deed {

// The visible changes that a leader has appended to one shard, until the feed takes them. A writer
// never waits for it: if it is full, it forgets its changes, which the feed then reads from the
// store.
class ChangeTap {
 public:
  // `position` is the shard's current one, and need not be proven.
  ChangeTap(pb::ShardPosition position, size_t max_part_count)
      : start_(std::move(position)), max_part_count_(max_part_count) {}

  void AddChange(const Change& change, const pb::Slot& slot);

  // Drops the changes up to `position`. Returns true if the remaining ones follow it directly.
  bool SkipTo(const pb::ShardPosition& position);

  // Removes and returns the changes in the slots below `log_position`.
  std::vector<Change> TakeChanges(uint64_t log_position);

  bool empty() const { return entries_.empty(); }
  // Returns the position of the log that covers the first change. Requires one.
  uint64_t GetFirstLogPosition() const { return entries_.front().sequence + 1; }
  // Is notified of a visible change and of the release.
  Condition& changed() { return changed_; }

 private:
  struct Entry {
    Change change;
    uint64_t sequence = 0;
  };

  Change PopChange();

  pb::ShardPosition start_;  // Before the first entry.
  const size_t max_part_count_;
  uint64_t log_id_ = 0;
  std::deque<Entry> entries_;
  size_t part_count_ = 0;  // Each entry counts as one more.
  Condition changed_;
};

// Returns the fields of `header` that the feed needs, with the id of its receipt as `operation_id`.
pb::Change SelectFeedFields(const pb::Change& header);

}  // namespace deed
