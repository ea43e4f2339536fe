// The upgrade of a pool whose earlier processes are paused, cut off or starting (S105, S106).
#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace deed::sim {

SeedResult RunUpgradeScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
