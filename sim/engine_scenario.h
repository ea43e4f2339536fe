#pragma once

#include <cstdint>
#include <memory>

#include "sim/seed_runner.h"
#include "sim/workload.h"

namespace deed::sim {

// Runs the calls of a database engine on one table that is split and joined, while nodes fail:
// guarded inserts, merges, changes of the properties, deletions and parts with a TTL (S141-S145).
SeedResult RunEngineScenario(uint64_t seed, bool is_tracing);

std::unique_ptr<Workload> CreateEngineWorkload(WorkloadEnvironment environment);

}  // namespace deed::sim
