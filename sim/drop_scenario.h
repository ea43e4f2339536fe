#pragma once

#include <cstdint>
#include <memory>

#include "sim/seed_runner.h"
#include "sim/workload.h"

namespace deed::sim {

// Drops, deletes, fills, snapshots, renames and exchanges tables concurrently, while slow purges
// meet flushes, splits and joins. A model has the exact parts of each table and of each undo.
SeedResult RunDropScenario(uint64_t seed, bool is_tracing);

// The workload needs this undo period.
inline constexpr std::chrono::milliseconds kDropUndoPeriod = 120min;

std::unique_ptr<Workload> CreateDropWorkload(WorkloadEnvironment environment);

}  // namespace deed::sim
