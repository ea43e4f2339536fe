// The recovery of a set of zonal buckets that has lost its quorum (S77).
#pragma once

#include "repair/repair_context.h"

namespace deed {

// Handles each set that has no quorum and two forgotten buckets. With `discards_lost`, it moves the
// remaining segments to the standard bucket, and leaves each unsealed log with a lost last segment,
// which the other steps of the repair discard. Otherwise it lists the loss of the set's logs.
// Returns false if logs remain unreadable, so that no check of the pool can finish.
Task<Result<bool>> AbandonLostZonalSets(RepairContext& context);

}  // namespace deed
