#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>
#include <string_view>

#include "catalog/version.h"
#include "format/change.h"

namespace deed {

// The versions that a leader removed in the last seconds. A read that races with a merge finds its
// manifest here, instead of downloading the metadata of a whole segment.
class RecentRemovals {
 public:
  // `sequence` is that of the segment that holds `change`.
  void Add(const Change& change, uint64_t sequence) {
    const uint64_t time_ms = change.header.time_ms();
    while (!entries_.empty() &&
           (entries_.size() > kMaxEntryCount || entries_.front().time_ms + kLifetimeMs < time_ms)) {
      entries_.pop_front();
    }
    if (change.header.is_relocation() || change.removed.size() > kMaxPartsPerChange) {
      return;
    }
    for (const PartPointer& part : change.removed) {
      if (part->bytes().size() <= kMaxSerializedPartBytes) {
        entries_.push_back({sequence, part->version().index(), time_ms, part});
      }
    }
  }

  // Returns null unless the version is cached, and the segment with `sequence` removed it.
  PartPointer Find(std::string_view name, std::string_view version, uint64_t sequence) const {
    const std::optional<uint64_t> index = ParseVersionIndex(version);
    for (const Entry& entry : std::ranges::equal_range(entries_, sequence, {}, &Entry::sequence)) {
      if (entry.version_index == index && entry.part->name() == name &&
          FormatVersion(entry.part->version()) == version) {
        return entry.part;
      }
    }
    return nullptr;
  }

 private:
  static constexpr uint64_t kLifetimeMs = 4000;
  static constexpr size_t kMaxEntryCount = 32'768;
  static constexpr size_t kMaxPartsPerChange = 64;
  static constexpr size_t kMaxSerializedPartBytes = 4096;

  struct Entry {
    uint64_t sequence = 0;
    uint64_t version_index = 0;
    uint64_t time_ms = 0;
    PartPointer part;
  };

  std::deque<Entry> entries_;
};

}  // namespace deed
