// Checks of the store properties on which a pool depends.
#pragma once

#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

struct ProbeReport {
  std::vector<std::string> passed_checks;
  std::vector<std::string> warnings;
  Duration transfer_time{};  // Of the large object.
};

// Runs the checks of store_safety.h, races of writers, and a transfer of `chunk_bytes`. Fails with
// kMisconfigured if the store fails one. A check that faults leave undecided is
// repeated, and fails with kUnavailable at `deadline`, which the transfer postpones while it makes
// progress.
Task<Result<ProbeReport>> RunStoreProbe(PoolAccess& pool, uint64_t chunk_bytes, TimePoint deadline);

// What to do if the store does not answer for a few seconds: the endpoint may be wrong, or the
// store may have an outage.
enum class OutagePolicy { kFail, kWarnAndWait };

// Reads the `pool` key, and succeeds whether or not it exists.
Task<Status> CheckStoreIsReachable(PoolAccess& pool, OutagePolicy policy, TimePoint deadline);

}  // namespace deed
