// Removes collected segments from the zonal buckets (S51). The changes that a bucket misses are
// stored in the standard bucket and repeated later, so it delays no collector and keeps no garbage.
#pragma once

#include <string>

#include "zonal/zonal_store.h"

namespace deed {

// Returns once each bucket of `set` has applied `cleanup`, or has it pending.
Task<Status> RunCleanup(ZonalStore& store, BucketSet& set, pb::ZonalCleanup cleanup,
                        TimePoint deadline);

// If `slot` is in a zonal log and holds a seal, replaces any segment that lost to it. That slot is
// never deleted, so the bytes of such a segment would otherwise stay.
Task<Status> EraseLosingSegments(PoolAccess& pool, ObjectId slot, TimePoint deadline);

// Applies the pending cleanups. Fails if some remain for a bucket that is not forgotten.
Task<Status> ApplyPendingCleanups(PoolAccess& pool, TimePoint deadline);

// Returns the directory of the pending cleanups of one bucket.
std::string GetCleanupDirectory(uint32_t set_number, size_t bucket_index);

}  // namespace deed
