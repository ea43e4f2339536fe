#pragma once

#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// Runs backups, imports and exports that are killed, paused, repeated and overlapping, beside
// merges, renames, drops and store faults. Checks the backup at random times, recovers it, and
// repeats the imports there. The result is a function of `seed` and of the code.
SeedResult RunBackupScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
