#pragma once

#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// Runs a workload under faults, ends the faults, and checks the recovery and the history. The
// result is a function of `seed` and of the code. A trace goes to stdout and changes nothing.
SeedResult RunSimulation(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
