#pragma once

#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// Runs the main simulation, with its settings, clients, faults and oracles, beside a random subset
// of the workloads of the other scenarios. It ends with an idle phase, an erasure and fsck.
SeedResult RunCombinedSimulation(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
