// Runs fsck on an intact pool, where each problem that it reports is a violation (S155).
#pragma once

#include "fsck/fsck.h"
#include "sim/cluster/sim_node.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {

Task<Status> CheckPoolOnce(SimNode& checker, Reporter& reporter, FsckOptions options);

Task<bool> CheckPoolRepeatedly(SimNode& checker, Reporter& reporter, RandomSource& random,
                               const bool& is_stopping);

// Requires a complete check of a pool without faults and calls.
void CheckQuietPool(SimNode& checker, Reporter& reporter, const FsckOptions& options);

}  // namespace deed::sim
