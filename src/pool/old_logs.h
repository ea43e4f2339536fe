// The logs that processes of an earlier format version have left, and their end in the upgrade.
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

// Reads all members, except those of a damaged member shard.
Task<Result<MemberMap>> ReadIntactMembers(PoolAccess& pool, uint32_t member_shard_count,
                                          TimePoint deadline);

// Fences the heads of the logs and seals them. Requires that no earlier process can register a log
// any more. Unless `has_all_registers`, it also seals damaged and unregistered logs, and returns
// the markers that the terms in all these logs imply.
Task<Result<MarkerMap>> SealOldLogs(PoolAccess& pool, pb::Pool settings, bool has_all_registers,
                                    Duration step_timeout);

}  // namespace deed
