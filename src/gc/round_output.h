// Writing the runs of a round. They have no effect until a committed root names them (S21).
#pragma once

#include <span>
#include <vector>

#include "gc/actor_context.h"

namespace deed {

using GarbageLists = google::protobuf::RepeatedPtrField<pb::GarbageList>;

// `entries` are in key order. The actor's cache receives the runs of level 0.
Task<Result<pb::Tier>> WriteTier(ActorContext& actor, Epoch round, uint32_t level,
                                 std::vector<IndexEntry> entries, TimePoint deadline);

// Sums the entries of a GarbageList that a log recorded.
GarbageTotals SumRecorded(std::span<const IndexEntry> entries);

Task<Result<GarbageLists>> WriteGarbageLists(ActorContext& actor, Epoch round,
                                             std::vector<IndexEntry> entries, TimePoint deadline);

}  // namespace deed
