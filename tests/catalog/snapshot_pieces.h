#pragma once

#include <string>
#include <utility>
#include <vector>

#include "catalog/snapshot_encoder.h"

namespace deed {

inline std::vector<std::string> EncodePieces(NamespaceSnapshot snapshot,
                                             size_t piece_bytes = 4096) {
  std::vector<std::string> pieces;
  for (SnapshotEncoder encoder(std::move(snapshot)); !encoder.is_finished();) {
    pieces.push_back(encoder.EncodePiece(piece_bytes));
  }
  return pieces;
}

}  // namespace deed
