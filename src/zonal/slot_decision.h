// The writes of sealers and readers, which settle the content of a zonal slot (S50).
#pragma once

#include <string>

#include "attempt/attempt.h"
#include "zonal/slot_copies.h"

namespace deed {

// Creates `proposal`, a seal or a segment that some bucket holds, until two buckets are occupied.
// Unless they hold one segment, the standard bucket then decides. A seal is Committed only if it is
// the decided content. Any other outcome but Unresolved means that a read now has an answer.
Task<AttemptOutcome> DecideSlot(PoolAccess& standard, BucketSet& set, Attempt proposal,
                                TimePoint deadline);

// Returns the attempt that wrote `copy`, the content of `key` in `bucket`.
Task<Result<Attempt>> LoadAttempt(ZonalBucket& bucket, std::string key, SlotCopy copy,
                                  TimePoint deadline);

}  // namespace deed
