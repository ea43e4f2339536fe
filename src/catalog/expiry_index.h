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
    }
  }
  void Remove(const SerializedPart& part) {
    if (!entries_.empty()) {
      entries_.erase(Entry(part.GetFields().GetExpiryTimeMs(), part.name()));
    }
  }

  const Entries& entries() const { return entries_; }

 private:
  Entries entries_;
};

}  // namespace deed
