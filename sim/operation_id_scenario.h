// A scenario in which callers reuse, retry and abort ids in split namespaces, while leaders lose
// their unproven records (S48, S109, S111, S220).
#pragma once

#include <cstdint>
#include <memory>

#include "sim/simulation.h"
#include "sim/workload.h"

namespace deed::sim {

SeedResult RunOperationIdScenario(uint64_t seed, bool is_tracing);

std::unique_ptr<Workload> CreateOperationIdWorkload(WorkloadEnvironment environment);

}  // namespace deed::sim
