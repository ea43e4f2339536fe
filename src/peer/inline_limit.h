// How a leader with a backlog sheds file bytes. See journal/fleet-scale.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "peer/peer_tuning.h"

namespace deed {

// Returns the payload size above which a node should upload a pack and forward only the manifest,
// or nullopt for no limit. The unproven bytes grow with the leader's byte rate and with any delay
// in its thread, its network or its store, so the limit falls until the leader keeps up.
inline std::optional<uint64_t> GetInlineLimit(const PeerTuning& tuning, uint64_t unproven_bytes,
                                              bool is_store_limited = false) {
  if (is_store_limited) {  // A pack would cost a request, which is scarcer than the leader's bytes.
    unproven_bytes /= 32;
  }
  if (unproven_bytes <= tuning.shedding_unproven_bytes) {
    return std::nullopt;
  }
  const double ratio =
      static_cast<double>(tuning.shedding_unproven_bytes) / static_cast<double>(unproven_bytes);
  const double limit = static_cast<double>(tuning.shedding_unproven_bytes) / 16 * ratio * ratio;
  return std::max(static_cast<uint64_t>(limit), tuning.min_inline_limit_bytes);
}

}  // namespace deed
