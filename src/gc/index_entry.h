#pragma once

#include <cstdint>
#include <string>

#include "base/errors.h"
#include "format/ids.h"

namespace deed {

// What the index knows about one object, or a change to that. All fields add, so runs merge in any
// order, and an object without references needs no tombstone.
struct IndexValue {
  bool operator==(const IndexValue&) const = default;

  IndexValue& operator+=(const IndexValue& other) {
    // A corrupt run may hold any value, so the sums wrap.
    __builtin_add_overflow(count, other.count, &count);
    __builtin_add_overflow(referenced_bytes, other.referenced_bytes, &referenced_bytes);
    __builtin_add_overflow(object_size, other.object_size, &object_size);
    return *this;
  }
  IndexValue operator-(const IndexValue& other) const {
    return {count - other.count, referenced_bytes - other.referenced_bytes,
            object_size - other.object_size};
  }

  bool HasReferences() const { return count != 0 || referenced_bytes != 0; }

  int64_t count = 0;             // Signed and never clamped (S24).
  int64_t referenced_bytes = 0;  // The sum of the sizes of its spans. A hold adds none.
  int64_t object_size = 0;       // Of its payload; 0 if unknown.
};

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
