// Scenarios in which a whole pool, or the memory of a node, is copied or restored (S25, S27), and
// in which a binding is rolled back or zonal buckets are lost (S76-S78). Their seeds also run the
// scenario of upgrade_scenario.h.
#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace deed::sim {

bool IsIdentitySeed(uint64_t seed);

SeedResult RunIdentityScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
