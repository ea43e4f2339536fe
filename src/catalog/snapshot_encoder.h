#pragma once

#include <cstddef>
#include <string>
#include <string_view>
#include <utility>

#include "catalog/namespace_state.h"

namespace deed {

// Serializes a snapshot as pb::SnapshotPiece messages, one at a time; at least one.
class SnapshotEncoder {
 public:
  explicit SnapshotEncoder(NamespaceSnapshot snapshot) : snapshot_(std::move(snapshot)) {}

  // Returns the next piece, which ends with the entry that reaches `target_bytes`. Requires that
  // the encoder is not finished.
  std::string EncodePiece(size_t target_bytes);

  bool is_finished() const { return is_finished_; }

 private:
  NamespaceSnapshot snapshot_;
  size_t entry_index_ = 0;  // Counted over all lists of `snapshot_`.
  bool is_finished_ = false;
};

}  // namespace deed
