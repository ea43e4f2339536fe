// The logs that processes of format 1 or 2 have left, and their end in the upgrade.
#pragma once

#include <map>
#include <string>

#include "attempt/pool_access.h"
#include "format/control.pb.h"
#include "runtime/task.h"

namespace deed {

using MemberMap = std::map<LogId, pb::Member>;
using MarkerMap = std::map<std::string, pb::BindingMarker>;  // By namespace.

// Damage must not prevent the upgrade, which a repair needs.
inline Status IgnoreDamage(const PoolAccess& pool, const Status& status) {
  return status.code() == StatusCode::kCorrupt ? pool.guard->status() : status;
}

// Reads the members that such processes have registered, except those of a corrupt member shard.
Task<Result<MemberMap>> ReadOldMembers(PoolAccess& pool, uint32_t member_shard_count,
                                       TimePoint deadline);

// Seals their logs, also damaged and unregistered ones. Returns the markers that the terms in these
// logs imply. Requires that no such process can register a log any more.
Task<Result<MarkerMap>> SealOldLogs(PoolAccess& pool, pb::Pool settings, Duration step_timeout);

}  // namespace deed
