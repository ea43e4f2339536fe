// Ranges of names in which nearly all stored parts are removed, and their excision (S263).
//
// A scan pays for each shadow and for the part below it. A compaction of all tiers drops both, but
// it is due only once half of the table is removed, and a retention by age removes one end of it.
// An excision instead deletes the dead entries of one range from every tier. Each run stays in its
// tier, so the rest of the table is not merged, and a run without a live name is not even read.
#pragma once

#include <set>
#include <span>
#include <string>

#include "catalog/stored_cursor.h"

namespace deed {

// A closed range. The newest entry of each of its names has no part, except for `live_names`.
struct RemovedRange {
  bool IsDead(std::string_view name) const {
    return first_name <= name && name <= last_name && !live_names.contains(name);
  }
  bool Overlaps(const pb::CatalogRun& run) const {
    return run.first_name() <= last_name && first_name <= run.last_name();
  }
  // Returns true if the run has only dead names.
  bool Covers(const pb::CatalogRun& run) const;

  std::string first_name;
  std::string last_name;
  std::set<std::string, std::less<>> live_names;
  uint64_t dead_count = 0;
};

// Finds the range from `start_name` on, in steps of bounded memory. It may move between threads.
class RemovedRangeFinder {
 public:
  // `tiers` are all those of a shard, and have no narrowed run.
  RemovedRangeFinder(std::vector<CatalogTier> tiers, std::string_view start_name);

  // Continues until the range has ended, or blocks() is incomplete. Requires that it is complete.
  void ScanNext();

  BlockSet& blocks() { return blocks_; }
  bool is_finished() const { return is_finished_; }
  const RemovedRange& range() const { return range_; }

 private:
  BlockSet blocks_ = BlockSet::CreateForScan();
  StoredCursor cursor_;
  RemovedRange range_;
  bool is_finished_ = false;
};

// The names at which flushes and listings have seen such a range begin. It keeps only a few.
class RemovedRangeHints {
 public:
  void AddName(std::string_view name);
  // Adds the start of each sequence of at least `min_count` entries without a part. The runs have
  // changed, so the names that were taken may be added again.
  void RecordFlush(std::span<const CatalogEntry> entries, uint64_t min_count);

  bool has_name() const { return !names_.empty(); }
  std::string TakeName();  // The least one.
  void EraseNames(const RemovedRange& range);

 private:
  std::set<std::string, std::less<>> names_;
  std::set<std::string, std::less<>> taken_names_;
};

}  // namespace deed
