#pragma once

#include <string>
#include <utility>
#include <vector>

#include "catalog/outcome_search.h"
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

// Returns the outcome that the receipts in memory give, or FAILED if it depends on a run.
inline pb::Reply FindOutcome(const NamespaceState& state, std::string_view operation_id) {
  pb::Operation lookup;
  lookup.set_operation_id(std::string(operation_id));
  return OutcomeSearch(lookup).FindOutcome(state).value_or(pb::Reply());
}

}  // namespace deed
