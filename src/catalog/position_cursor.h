#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "catalog/part_cursor.h"

namespace deed {

// Visits the names of a table in order, each with its part at an earlier position (S15). It is
// valid until the next change. Its parts may lack their files and spans.
class PositionCursor {
 public:
  struct Options {
    std::string prefix;
    uint64_t index = 0;
    bool includes_retained = false;  // The removed parts that views retain (S65).
  };

  // Valid until the cursor moves.
  struct Entry {
    PartFields part;
    bool is_at_position = false;  // If false, only `part.name` is meaningful.
  };

  // `former_tables` have the stored parts that have left the shard since the position (S117).
  PositionCursor(const PartTable& table, std::span<const PartTable> former_tables,
                 const Options& options, BlockSet& blocks);

  void SeekTo(std::string_view name);
  void SeekAfter(std::string_view name);

  // Returns nullopt at the end.
  std::optional<Entry> Next();

 private:
  struct Input {
    void Advance();

    const PartTable& table;
    PartCursor cursor;
    bool is_retained = false;
    std::optional<std::string_view> name = {};  // The original name of its entry; unset at the end.
  };

  bool IsLaterDrop(const pb::DropList::Drop& drop) const { return drop.position() > index_; }
  bool IsRemovedLater(const Input& input) const;

  const uint64_t index_;
  const BlockSet& blocks_;
  std::vector<Input> inputs_;
  std::string name_;
  PartPointer part_;
};

}  // namespace deed
