// Reads of the slots of a zonal log (S50).
#pragma once

#include <functional>

#include "zonal/zonal_bucket.h"

namespace deed {

// Returns the decided content of a slot, or kMissingObject if it had none when the call began.
// `request` is for the whole object or a suffix. It writes if the content depends on a bucket that
// does not answer.
Task<Result<GetReply>> ReadDecidedSlot(PoolAccess& standard, BucketSet& set, GetRequest request,
                                       TimePoint deadline);

// Returns the bytes of a segment that is known to be in effect, from any copy that `verify`
// accepts.
Task<Result<GetReply>> ReadSegmentBytes(PoolAccess& standard, BucketSet& set, GetRequest request,
                                        std::function<Status(const GetReply&)> verify,
                                        TimePoint deadline);

}  // namespace deed
