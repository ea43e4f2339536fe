// Rebuilds the control objects, other than bindings, from the evidence of their contents (S31).
#pragma once

#include <optional>

#include "repair/repair_context.h"

namespace deed {

// Returns the copy of `pool` in any registration, or nullopt if there is none.
Task<Result<std::optional<pb::Pool>>> FindSettingsCopy(PoolAccess& pool, Duration timeout);

// Creates a new `secret` if the stored one is damaged.
Task<Status> ReplaceSecret(PoolAccess& pool, TimePoint deadline);

// Stops the collector until the index is rebuilt. Replaces `gc/state` if it is damaged.
Task<Status> StopCollectorForRepair(RepairContext& context);

// Precedes a change of the reference counts, since another repair may have restarted the collector.
Task<Status> KeepCollectorStopped(RepairContext& context);

// Repairs `secret`, the seals and the registrations. No reference count depends on them.
Task<Status> RepairWriteOnceObjects(RepairContext& context);

// Repairs the heads and the member shards, and stores the new heads in the survey. Requires that
// the collector is stopped.
Task<Status> RepairLogRegisters(RepairContext& context);

}  // namespace deed
