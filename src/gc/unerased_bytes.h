// The estimate of unerased bytes for a round in which no server reports one (S35).
#pragma once

#include <cstdint>

#include "format/collector.pb.h"
#include "gc/actor_context.h"

namespace deed {

// Returns the unreferenced bytes of the packs and segments that have referenced bytes in `root`.
// It is too low for an object with a span that has several references.
Task<Result<uint64_t>> MeasureUnerasedBytes(ActorContext& actor, const pb::IndexRoot& root,
                                            TimePoint deadline);

}  // namespace deed
