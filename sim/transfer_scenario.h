#pragma once

#include <cstdint>
#include <memory>

#include "sim/seed_runner.h"
#include "sim/workload.h"

namespace deed::sim {

// Renames and exchanges tables with catalog runs, beside writes, views, feeds, splits, the
// collector, fsck and failing nodes (S152-S155).
SeedResult RunTransferScenario(uint64_t seed, bool is_tracing);

std::unique_ptr<Workload> CreateTransferWorkload(WorkloadEnvironment environment);

}  // namespace deed::sim
