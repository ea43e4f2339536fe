// The version gate: the upgrade of a pool to the format version of this process (S105, S106).
#pragma once

#include <functional>
#include <string>

#include "attempt/pool_access.h"
#include "deed/options.h"
#include "format/collector.pb.h"
#include "format/control.pb.h"
#include "runtime/task.h"

namespace deed {

// Creates `gc/state` and the member shards, unless they exist.
Task<Status> CreatePoolRegisters(PoolAccess& pool, uint32_t member_shard_count,
                                 pb::CollectorState state, TimePoint deadline);

// Passes the id and the version of the `stored` settings to the guard. Fails with
// kUnsupportedFormat if they require a later version than that of this process.
Status AdoptPoolVersion(PoolAccess& pool, const pb::Pool& stored);

// Returns the log of the process of an earlier format version that answers at a peer address, or 0.
using OldLogQuery = std::function<Task<LogId>(std::string peer_address)>;

// Runs RunUpgradeSteps, or waits while another process does. Fails with kMisconfigured, before any
// write, if an earlier version may be running. `deadline` gives the timeout of each step.
Task<Status> UpgradePool(PoolAccess& pool, pb::Pool settings, NodeMode mode,
                         OldLogQuery find_old_log, TimePoint deadline);

// Fences the earlier processes, and then stores `settings`, which have this process's version. Any
// number of processes may run it, and each may stop at any step, or resume after another has
// finished. It skips damaged objects, which only a repair of the upgraded pool can replace.
// `has_all_registers` is that of the guard before the upgrade.
Task<Status> RunUpgradeSteps(PoolAccess& pool, pb::Pool settings, bool has_all_registers,
                             Duration step_timeout);

// Lets a process that has opened the pool before its upgrade write to it once that has started.
Task<Status> DetectUpgrade(PoolAccess& pool, TimePoint deadline);

}  // namespace deed
