#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "base/errors.h"
#include "format/ids.h"

namespace deed {

// The `object_size` of a change that no log recorded. Its object was listed, or may not exist.
inline constexpr int64_t kUnrecordedSize = -1;

// What the index knows about one object, or a change to that. Values combine in any order, and an
// object without references needs no tombstone.
struct IndexValue {
  bool operator==(const IndexValue&) const = default;

  IndexValue& operator+=(const IndexValue& other) {
    // A corrupt run may hold any value, so the sums wrap.
    __builtin_add_overflow(count, other.count, &count);
    __builtin_add_overflow(referenced_bytes, other.referenced_bytes, &referenced_bytes);
    object_size = std::max(object_size, other.object_size);
    return *this;
  }

  bool HasReferences() const { return count != 0 || referenced_bytes != 0; }
  bool IsRecorded() const { return object_size >= 0 || HasReferences(); }

  int64_t count = 0;             // Signed and never clamped (S24).
  int64_t referenced_bytes = 0;  // The sum of the sizes of its spans. A hold adds none.
  int64_t object_size = 0;       // Of its payload; 0 if unknown.
};

inline constexpr IndexValue kUnrecordedChange{.object_size = kUnrecordedSize};

inline void Accumulate(const IndexValue& value, std::optional<IndexValue>& sum) {
  sum ? * sum += value : sum.emplace(value);
}

// Returns the entry in a GarbageList for a value without references.
inline IndexValue ToGarbageValue(const IndexValue& value) {
  return {value.IsRecorded() ? 1 : 0, 0, std::max<int64_t>(value.object_size, 0)};
}

// Returns the change that enters an object of a GarbageList again.
inline IndexValue ToZeroChange(const IndexValue& listed) {
  return listed.count == 0 ? kUnrecordedChange : IndexValue{.object_size = listed.object_size};
}

struct IndexEntry {
  bool operator==(const IndexEntry&) const = default;

  std::string object_id;  // An encoded ObjectId.
  IndexValue value;
};

// For an id that was validated when it was read.
inline ObjectId DecodeValidId(std::string_view encoded) {
  std::optional<ObjectId> object = ObjectId::Decode(encoded);
  DEED_CHECK(object.has_value());
  return *std::move(object);
}

}  // namespace deed
