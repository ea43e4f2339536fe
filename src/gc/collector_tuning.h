#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// The shape of the index. Any values give the same counts.
struct IndexTuning {
  size_t block_bytes = size_t{32} << 10;
  size_t max_run_entry_count = size_t{128} << 10;
  // Level 0 is merged when it has this many tiers.
  int max_level0_tier_count = 4;
  // The capacity of level 1, and the ratio of the capacities of consecutive levels.
  uint64_t level1_entry_count = uint64_t{8} << 10;
  uint64_t level_ratio = 8;
  // Deeper levels have no Bloom filters, because those would not fit in a node's cache.
  uint32_t max_filtered_level = 4;
  size_t cache_bytes = size_t{64} << 20;
};

// Sizes and timeouts that users need not set. No value can cause the deletion of a referenced
// object.
struct CollectorTuning {
  IndexTuning index;
  // A round that has read this many reference deltas commits them and condemns nothing, so a
  // backlog of any size is folded in bounded memory. It also bounds the candidates of a round.
  size_t max_round_entry_count = size_t{1} << 20;
  // While rounds find nothing to do, the interval doubles up to this multiple.
  int max_idle_interval_factor = 8;

  // The timeouts of the FailureDetector, to which the epoch delay of the writer is added: for an
  // unreachable writer whose log stands still, and for any writer that names no checkpoint.
  Duration unreachable_seal_delay = 5s;
  Duration reachable_seal_delay = 60s;

  // The sweep deletes a `probe/` object that it has listed this long ago.
  Duration probe_lifetime = 5min;
};

}  // namespace deed
