// Segments whose quorum is two zonal buckets. Releases up to 0.6.0 have stored them, and readers,
// sealers and the repair must still decide their slots (S50, S77).
#pragma once

#include "attempt/attempt.h"
#include "sim/cluster/cluster.h"
#include "zonal/zonal_bucket.h"

namespace deed::sim {

// Writes `attempt`, of the kind kSegment, like those releases. Returns true once two intact buckets
// hold it.
Task<bool> WriteTwoCopySegment(BucketSet& set, Attempt attempt);

// Leaves the segments of `log` as those releases would have: with the kind kSegment, and without
// copies in the standard bucket. Its writer must have stopped, and no write may be in flight.
void ConvertToTwoCopySegments(Cluster& cluster, LogId log);

}  // namespace deed::sim
