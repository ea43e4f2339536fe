#pragma once

#include <string_view>

namespace deed {

enum class CursorState {
  kAtEntry,
  kAtEnd,
  // An index or a block is not in memory. This proves nothing about any key.
  kMissingBlock,
};

// Iterates over entries in key order, without I/O.
class EntryCursor {
 public:
  virtual ~EntryCursor() = default;

  // Moves to the first key that is not less than `key`. The first call on a cursor is this one.
  [[nodiscard]] virtual CursorState Seek(std::string_view key) = 0;

  // At an entry, moves to the next one. After kMissingBlock, repeats the move that failed.
  [[nodiscard]] virtual CursorState Advance() = 0;

  // These require kAtEntry. The bytes are valid until the cursor moves.
  virtual std::string_view GetKey() const = 0;
  virtual std::string_view GetValue() const = 0;
};

}  // namespace deed
