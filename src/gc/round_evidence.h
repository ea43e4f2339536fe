// The evidence that `gc/state` or a member shard, from which a round starts, is outdated (S30).
#pragma once

#include <string>
#include <vector>

#include "gc/actor_context.h"
#include "gc/cut_waiter.h"

namespace deed {

// Returns the greatest of `min_round` and the rounds of the listed roots and runs.
Task<Result<Epoch>> FindNewestStoredRound(PoolAccess& pool, Epoch min_round, Duration page_timeout);

Status MakeOutdatedStateError(Epoch committed_round, Epoch stored_round);

// Fails with kCorrupt if a collector object belongs to a later round than `round`, which is also
// the case after other actors have committed `round`.
Task<Status> CheckNoLaterRound(PoolAccess& pool, Epoch round);

// Fails with kCorrupt if a log has a registration, is not retired, and its member shard lacks it.
// Returns the unregistered, retired logs that still have a registration.
Task<Result<std::vector<LogId>>> CheckRegistrations(ActorContext& actor,
                                                    std::vector<LogStatus> logs,
                                                    TimePoint deadline);

}  // namespace deed
