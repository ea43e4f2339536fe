// The evidence that a member shard or a head is missing or outdated (S30).
#pragma once

#include <vector>

#include "attempt/register.h"
#include "format/collector.pb.h"
#include "format/control.pb.h"

namespace deed {

// Requires that `member` is registered and that its head exists. No segment precedes it.
Task<Status> CreateRegistration(PoolAccess& pool, const pb::Member& member,
                                const pb::Pool& settings, TimePoint deadline);

ObjectBody EncodeRegistration(const pb::Member& member, const pb::Pool& settings);

// Fails with kMissingObject for a log that is not open yet, or whose registration was collected.
Task<Result<pb::Registration>> ReadRegistration(PoolAccess& pool, LogId log, TimePoint deadline);

Task<Result<std::vector<LogId>>> ListRegistrations(PoolAccess& pool, Duration page_timeout);

// The head does not exist if its writer has not created it yet. Fails with kCorrupt if it is lost.
Task<Result<Revision<pb::Head>>> FindHead(PoolAccess& pool, LogId log, TimePoint deadline);

// Fails with kCorrupt if `head`, which was read after `cut` was committed, is older than `cut`.
Status CheckHeadFollowsCut(const pb::Head& head, const pb::LogCut& cut);

// Returns the error for a head that was read as open after a seal was found (S7).
Status MakeUnfencedHeadError(LogId log, uint64_t seal_position);

Status MakeLostSegmentError(LogId log, uint64_t sequence);
bool IsLostSegmentError(const Status& status);

// Returns the error for a slot of which a restored process has left two versions (S29). It is
// transient, since that process withdraws its version if it still runs.
Status MakeForkError(LogId log, uint64_t sequence);
bool IsForkError(const Status& status);

}  // namespace deed
