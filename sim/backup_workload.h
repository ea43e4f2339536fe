#pragma once

#include <memory>

#include "sim/workload.h"

namespace deed::sim {

// Updates one backup of the whole pool with processes that it may kill, while the other workloads
// change the pool. The last update must make the backup equal to the pool.
std::unique_ptr<Workload> CreatePoolBackupWorkload(WorkloadEnvironment environment);

}  // namespace deed::sim
