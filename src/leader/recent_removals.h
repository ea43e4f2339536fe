#pragma once

#include <cstdint>
#include <deque>
#include <string_view>

#include "catalog/listing.h"
#include "format/change.h"

namespace deed {

// The versions that a leader removed in the last seconds. A read or a listing that races with a
// merge finds them here, instead of downloading the metadata of a whole segment.
class RecentRemovals {
 public:
  // `position` is the shard's version index at the start of the term.
  explicit RecentRemovals(uint64_t position) : max_uncached_position_(position) {}

  // `sequence` is that of the segment that holds `change`.
  void Add(const Change& change, uint64_t sequence);
  void DropBefore(uint64_t min_time_ms);

  // Returns null unless the manifest is cached, and the segment with `sequence` removed it.
  PartPointer Find(std::string_view name, std::string_view version, uint64_t sequence) const;

  // Adds the cached parts that were bound at `position` to `entries`.
  void CollectPartsAt(uint64_t position, RemovedEntries& entries) const;

  // Every removal after this position is cached.
  uint64_t max_uncached_position() const { return max_uncached_position_; }

 private:
  struct Entry {
    uint64_t sequence = 0;
    uint64_t position = 0;  // Of the removal.
    uint64_t version_index = 0;
    uint64_t time_ms = 0;
    PartPointer part;
    bool has_manifest = false;
  };

  std::deque<Entry> entries_;
  uint64_t max_uncached_position_;
};

}  // namespace deed
