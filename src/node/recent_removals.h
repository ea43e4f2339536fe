#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <ranges>
#include <string_view>

#include "catalog/namespace_state.h"
#include "catalog/version.h"

namespace deed {

inline size_t HashName(std::string_view name) { return std::hash<std::string_view>()(name); }

// The versions that a leader removed in the last seconds. A read that races with a merge finds its
// manifest here, instead of downloading the metadata of a whole segment.
class RecentRemovals {
 public:
  void Add(const Change& change) {
    while (!entries_.empty() &&
           (entries_.size() > kMaxEntryCount ||
            entries_.front().time_ms + kLifetimeMs < change.header.time_ms())) {
      entries_.pop_front();
    }
    if (change.header.is_relocation() || change.removed.size() > kMaxPartsPerChange) {
      return;
    }
    for (const PartPointer& part : change.removed) {
      if (part->bytes().size() <= kMaxSerializedPartBytes) {
        entries_.push_back({HashName(part->name()), change.header.time_ms(), part});
      }
    }
  }

  // Returns null unless the version is cached.
  PartPointer Find(std::string_view name, std::string_view version) const {
    const size_t name_hash = HashName(name);
    for (const Entry& entry : std::views::reverse(entries_)) {
      if (entry.name_hash == name_hash && entry.part->name() == name &&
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
    size_t name_hash = 0;
    uint64_t time_ms = 0;
    PartPointer part;
  };

  std::deque<Entry> entries_;
};

}  // namespace deed
