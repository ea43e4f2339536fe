// Reading and changing the collector's state without running an actor.
#pragma once

#include <cstdint>
#include <string>

#include "attempt/pool_access.h"
#include "deed/admin.h"
#include "format/control.pb.h"
#include "runtime/task.h"

namespace deed {

Task<Result<CollectorStatus>> ReadCollectorStatus(PoolAccess& pool, TimePoint deadline);

// See Admin::GetSettings and Admin::ChangeSettings. `fixed` is the object `pool`.
Task<Result<StoredSettings>> ReadSettings(PoolAccess& pool, pb::Pool fixed, TimePoint deadline);
Task<Status> ChangeSettings(PoolAccess& pool, uint32_t member_shard_count, SettingsChange change,
                            TimePoint deadline);

// After it returns, no round commits and actors start no deletion once they have seen the state.
Task<Status> PauseCollector(PoolAccess& pool, TimePoint deadline);

// Ends a pause, a suspension and all pins, but not a stop, and clears `last_error`.
Task<Status> ResumeCollector(PoolAccess& pool, TimePoint deadline);

// A pause that ends by itself, at least `duration` after the call. It keeps the committed index
// and everything at or after its cut in the store. A later call replaces it; zero ends it.
Task<Status> SuspendCollector(PoolAccess& pool, Duration duration, TimePoint deadline);

// Stops rounds, deletions and index lookups until an index is rebuilt (S22).
Task<Status> StopCollector(PoolAccess& pool, std::string reason, TimePoint deadline);

}  // namespace deed
