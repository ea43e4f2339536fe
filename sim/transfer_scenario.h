#pragma once

#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// Renames and exchanges tables with catalog runs, beside writes, views, feeds, splits, the
// collector, fsck and failing nodes (S152-S155).
SeedResult RunTransferScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
