// The upgrade of a pool to format version 3. See docs/format.md.
#pragma once

#include <functional>
#include <string>

#include "attempt/pool_access.h"
#include "format/control.pb.h"
#include "runtime/task.h"

namespace deed {

// Creates `gc/state` and the member shards, unless they exist.
Task<Status> CreatePoolRegisters(PoolAccess& pool, uint32_t member_shard_count, bool is_new_pool,
                                 TimePoint deadline);

// Changes stored `settings` to those that the pool has after its upgrade.
void UpgradeSettings(pb::Pool& settings);

// Returns the log of the process of an earlier format version that answers at a peer address, or 0.
using OldLogQuery = std::function<Task<LogId>(std::string peer_address)>;

// Stores `settings`, which are from UpgradeSettings, once every other step is done. Fails with
// kMisconfigured, before any write, if an earlier version is running. Any number of processes may
// run it, and each may stop at any step, or resume after another has finished. It skips damaged
// objects, which only a repair of the upgraded pool can replace.
Task<Status> UpgradePool(PoolAccess& pool, pb::Pool settings, OldLogQuery find_old_log,
                         TimePoint deadline);

// Lets a process that has opened the pool before its upgrade write to it afterwards.
Task<Status> DetectFinishedUpgrade(PoolAccess& pool, TimePoint deadline);

}  // namespace deed
