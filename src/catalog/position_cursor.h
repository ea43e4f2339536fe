#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "catalog/part_table.h"

namespace deed {

// Visits the names of a table in order, each with its part at an earlier position (S15). It is
// valid until the next change.
class PositionCursor {
 public:
  struct Entry {
    PartFields part;
    bool is_at_position = false;  // If false, only `part.name` is meaningful.
  };

  // With `includes_retained`, it also visits the removed parts that views retain (S65).
  PositionCursor(const PartTable& table, uint64_t index, bool includes_retained);

  void SeekTo(std::string_view name);
  void SeekAfter(std::string_view name);
  // Returns nullopt at the end.
  std::optional<Entry> Next();

 private:
  void SeekRetained(std::string_view name);
  bool HasRetained() const;
  Entry TakeUnremoved();

  const PartTable& table_;
  const uint64_t index_;
  const bool includes_retained_;
  const bool has_later_drop_;
  PartTable::Cursor cursor_;
  const PartPointer* unremoved_ = nullptr;  // The next bound or dropped part.
  PartTable::Map::const_iterator retained_;
};

}  // namespace deed
