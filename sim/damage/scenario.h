#pragma once

#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// Runs a workload, damages one stored object, and continues. Checks that no answer is false, that
// the damage does not spread, that fsck names the object, and that a repair restores everything
// that it does not list as lost. The result is a function of `seed` and of the code.
SeedResult RunDamageScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
