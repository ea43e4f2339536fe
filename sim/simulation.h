#pragma once

#include <array>
#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// These are no probes: they report damage, and the simulator damages no object.
inline constexpr std::array kDamageCounters = {"data.failed_objects", "data.missing_objects",
                                               "gc.stops"};

struct Context;

// Shows each applied write and deletion to the oracles of `context`.
void ObserveStores(Context& context);

// Checks the history and the counters.
SeedResult FinishSimulation(Context& context);

// Runs a workload under faults, ends the faults, and checks the recovery and the history. The
// result is a function of `seed` and of the code. A trace goes to stdout and changes nothing.
SeedResult RunSimulation(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
