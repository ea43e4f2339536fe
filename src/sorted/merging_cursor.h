#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "sorted/entry_cursor.h"

namespace deed {

// Iterates over the keys of several cursors, each key once. The caller combines a key's values.
// A move tries all inputs before it reports kMissingBlock, so their reads can run in parallel.
class MergingCursor {
 public:
  // The inputs must outlive the cursor, and only it may move them.
  explicit MergingCursor(std::vector<EntryCursor*> inputs) : inputs_(std::move(inputs)) {}

  // As in EntryCursor.
  [[nodiscard]] CursorState Seek(std::string_view key);
  [[nodiscard]] CursorState Advance();

  // These require kAtEntry.
  std::string_view GetKey() const { return inputs_[input_indexes_.front()]->GetKey(); }
  std::string_view GetValue(size_t input_index) const { return inputs_[input_index]->GetValue(); }
  // The inputs that are at the key, in rising order.
  std::span<const size_t> input_indexes() const { return input_indexes_; }

 private:
  using HeapEntry = std::pair<std::string_view, size_t>;  // An input's key and index.

  template <typename Move>
  CursorState MoveInputs(Move move);

  std::vector<EntryCursor*> inputs_;
  std::vector<HeapEntry> heap_;  // The inputs at later keys.
  // The inputs that the next call moves: those at the key, or those that lack a block.
  std::vector<size_t> input_indexes_;
};

}  // namespace deed
