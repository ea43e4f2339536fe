#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// See NodeTuning.
struct RoutingTuning {
  // A server loads a namespace from the store once its reads have found neither a leader nor a
  // takeover for this long. Otherwise every reader of a table would load it in each failover.
  Duration store_read_delay = 500ms;

  // Bounds the large manifests that resolves transfer at once, and separately the sum of the other
  // resolves' allowances. See journal/resolve-memory.md.
  uint64_t resolve_budget_bytes = uint64_t{128} << 20;
  // A serialized part up to this size never waits for that budget, and is decoded for each caller.
  uint64_t max_small_part_bytes = uint64_t{16} << 10;

  // One request for a page skips at most this many newer parts, in about a millisecond.
  uint64_t max_skipped_part_count = 8192;
  // Bounds the removed parts that a node keeps for the further pages of its listings.
  uint64_t listing_cache_bytes = uint64_t{32} << 20;
};

}  // namespace deed
