#pragma once

#include <cstdint>

#include "sim/simulation.h"

namespace deed::sim {

// Races two lives of a restored writer, readers, sealers and a collector for single zonal slots,
// as model/zonal_slot.pml does, and checks that all of them report one content (S50-S52).
SeedResult RunZonalSlotScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
