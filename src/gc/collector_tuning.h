#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// The shape of the index. Any values give the same counts.
struct IndexTuning {
  size_t block_bytes = size_t{32} << 10;
  size_t max_run_entry_count = size_t{128} << 10;
  // A slice merges pending changes into at least this many entries of the base, and into enough of
  // them to pass over the whole base in `max_pass_round_count` rounds. Untouched runs do not count.
  uint64_t min_slice_entry_count = uint64_t{1} << 20;
  uint64_t max_pass_round_count = 160;
  // A base with more blobs has no Bloom filters, because those would not fit in a node's cache.
  uint64_t max_filtered_entry_count = uint64_t{4} << 20;
  // The bytes that a merge reads at a time from all tiers together, and from the base.
  size_t merge_buffer_bytes = size_t{16} << 20;
  size_t cache_bytes = size_t{64} << 20;
};

// Sizes and timeouts that users need not set. No value can cause the deletion of a referenced
// object.
struct CollectorTuning {
  IndexTuning index;
  // A round that has read this many reference deltas commits them and condemns nothing, so a
  // backlog of any size is folded in bounded rounds. Each eighth of them is spilled to the store.
  size_t max_round_entry_count = size_t{4} << 20;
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
