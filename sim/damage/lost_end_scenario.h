#pragma once

#include <cstdint>

#include "sim/damage/scenario.h"

namespace deed::sim {

// A leader crashes, and the store loses the last records of its log. Only a witness (S97) or the
// empty segment of an idle log (S98) shows that. No answer may be false, a repair in another
// process must list the loss, and the witnesses must serve afterwards.
SeedResult RunLostEndScenario(uint64_t seed, bool is_tracing);

}  // namespace deed::sim
