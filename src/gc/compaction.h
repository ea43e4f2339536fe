// Leveled compaction of the index. A run is the unit of work, so one step rewrites about
// `level_ratio` runs whatever the size of the index.
#pragma once

#include <cstdint>
#include <vector>

#include "gc/collector_tuning.h"
#include "gc/index_lookup.h"

namespace deed {

struct CompactedTiers {
  TierList tiers;
  // Includes runs that a later step of the same call consumed.
  std::vector<pb::CollectorObject> written_objects;
};

uint64_t CountEntries(const pb::Tier& tier);

// Returns the first level, from 1 on, that can hold `entry_count` entries.
uint32_t GetLevelForSize(uint64_t entry_count, const IndexTuning& tuning);

// Returns tiers with the same sums as those of `parent`, for the round that follows it. The work is
// at most one step more than a multiple of the entries that the parent's round added.
Task<Result<CompactedTiers>> CompactTiers(PoolAccess& pool, RunCache& cache,
                                          const pb::IndexRoot& parent, IndexTuning tuning,
                                          TimePoint deadline);

}  // namespace deed
