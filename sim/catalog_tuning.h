// Settings that give even small tables catalog runs, for all scenarios.
#pragma once

#include <cstdint>

#include "sim/cluster/sim_node.h"
#include "sim/random_source.h"

namespace deed::sim {

// Replaces a default value in half of the draws.
template <typename T>
void VarySize(RandomSource& random, T& value, uint64_t min, uint64_t max) {
  if (random.DrawBool(0.5)) {
    value = static_cast<T>(random.DrawSize(min, max));
  }
}

inline void DrawCatalogTuning(RandomSource& random, NodeConfig& node) {
  CatalogTuning& catalog = node.tuning.leader.catalog;
  catalog.flush_bytes = random.DrawSize(1, 4096);
  VarySize(random, catalog.max_resident_bytes, 256, 8192);
  VarySize(random, catalog.max_flush_bytes, 512, 8192);
  VarySize(random, node.tuning.repack.tracked_manifest_bytes, 1, 16'384);
  VarySize(random, node.tuning.repack.max_scanned_range_count, 4, 64);
  VarySize(random, catalog.cache_bytes, 1, 65'536);
  VarySize(random, catalog.runs.block_bytes, 1, 2048);
  VarySize(random, catalog.runs.run_bytes, 256, 4096);
  VarySize(random, catalog.runs.filter_bits_per_key, 1, 10);
  catalog.compaction = {.merge_width = random.DrawSize(2, 8),
                        .min_class_bytes = random.DrawSize(64, 4096),
                        .min_excised_count = 1 + catalog.flush_bytes % 3};
}

}  // namespace deed::sim
