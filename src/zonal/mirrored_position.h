// The durable position in the mirrors of a zonal log's head, which shows a lost end (S52).
#pragma once

#include "zonal/zonal_store.h"

namespace deed {

// A missing or corrupt mirror is no evidence, so its position is 0.
Task<Result<uint64_t>> ReadPositionInMirror(ZonalBucket& bucket, LogId log, TimePoint deadline);

// Like ZonalStore::ReadMirroredPosition, but also waits briefly for the third mirror. The mirrors
// may differ, and a repair must see the evidence that a load has found in any quorum.
Task<Result<uint64_t>> ReadPositionInAllMirrors(ZonalStore& store, LogId log, TimePoint deadline);

}  // namespace deed
