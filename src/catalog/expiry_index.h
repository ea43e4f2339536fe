#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <string>
#include <utility>

#include "format/serialized_part.h"

namespace deed {

// The names of the parts that have a TTL, in the order of their expiry times (S143).
class ExpiryIndex {
 public:
  using Entry = std::pair<uint64_t, std::string>;
  using Entries = absl::btree_set<Entry>;

  // Both ignore a part without a TTL.
  void Add(const SerializedPart& part) {
    if (const PartFields fields = part.GetFields(); fields.ttl_ms > 0) {
      entries_.emplace(fields.GetExpiryTimeMs(), fields.name);
      if (fields.is_ttl_pending) {
        pending_entries_.emplace(fields.GetExpiryTimeMs(), fields.name);
      }
    }
  }
  void Remove(const SerializedPart& part) {
    if (!entries_.empty() || !pending_entries_.empty()) {
      const PartFields fields = part.GetFields();
      const Entry entry(fields.GetExpiryTimeMs(), fields.name);
      entries_.erase(entry);
      if (fields.is_ttl_pending) {
        pending_entries_.erase(entry);
      }
    }
  }

  const Entries& entries() const { return entries_; }
  // Those whose TTL has no final start yet. No flush takes their parts.
  const Entries& pending_entries() const { return pending_entries_; }

 private:
  Entries entries_;
  Entries pending_entries_;
};

}  // namespace deed
