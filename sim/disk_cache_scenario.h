// A node reads and writes through its disk cache, while it restarts, the disk fails in every way,
// and another node erases parts (S186-S189).
#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace deed::sim {

SeedResult RunDiskCacheScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
