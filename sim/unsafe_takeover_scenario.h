#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace deed::sim {

// The store starts to ignore conditions while a seal or a binding races with a leader, or while the
// collector runs. No periodic check runs. No name may get a second owner, no segment may be
// replaced, and the collector may neither commit nor delete (S99).
SeedResult RunUnsafeTakeoverScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
