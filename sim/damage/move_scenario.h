#pragma once

#include <cstdint>

#include "sim/seed_runner.h"

namespace deed::sim {

// Crashes all nodes at a random step of a split, a join or an exchange, and damages recent
// segments. Checks that a repair keeps each part whose own records are intact, that each name has
// one owner afterwards, and that the references stay exact while the tables are used and joined.
SeedResult RunMoveDamageScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
