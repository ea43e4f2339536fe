#pragma once

#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// Drops, deletes, fills, snapshots, renames and exchanges tables concurrently, while slow purges
// meet flushes, splits and joins. A model has the exact parts of each table and of each undo.
SeedResult RunDropScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
