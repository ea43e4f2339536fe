#pragma once

#include <functional>
#include <memory>
#include <string>

#include "catalog/part_table.h"
#include "catalog/stored_cursor.h"

namespace deed {

struct PartScanOptions {
  std::string prefix = {};
  bool includes_dropped = false;
  bool includes_internal = false;  // Matters only for the empty prefix.
  bool needs_contents = true;      // If false, a part may lack its files and spans.
  // If set, it is called for each stored name that a shadow hides.
  std::function<void(std::string_view)> on_shadow = {};
};

// Visits the resident and the stored parts of a table in name order. It is valid until the next
// change of the table. If `blocks` is incomplete, the end proves nothing, and the cursor continues
// once the missing blocks are read.
class PartCursor {
 public:
  PartCursor(const PartTable& table, PartScanOptions options, BlockSet& blocks);

  // Both stay within the prefix.
  void SeekTo(std::string_view name);
  void SeekAfter(std::string_view name) { SeekTo(std::string(name) + '\0'); }

  // Returns null at the end.
  PartPointer Next();

  // Like Next, but also stops at the stored names that have no selected part, so that the caller
  // can bound its work. Returns false at the end.
  bool Advance();

  // These describe the latest successful Advance. The part may be null.
  std::string_view GetName() const { return part_ != nullptr ? part_->name() : stored_name_; }
  const PartPointer& part() const { return part_; }

 private:
  void TakeStoredEntry();

  const PartTable& table_;
  const PartScanOptions options_;
  PartTable::ResidentCursor resident_;
  const PartPointer* next_resident_ = nullptr;
  std::unique_ptr<StoredCursor> stored_;  // Null if no run has a selected part.
  PartPointer part_;
  std::string stored_name_;
};

}  // namespace deed
