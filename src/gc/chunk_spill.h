#pragma once

#include <functional>
#include <vector>

#include "gc/entry_sorter.h"
#include "gc/run_cache.h"

namespace deed {

// Merges `chunks` and stores them as one temporary tier, whose runs are named for `round`. The
// sweep deletes them after that round, unless they are pinned. `get_deadline` bounds each step.
Task<Result<pb::Tier>> SpillChunks(RunCache& cache, Epoch round, std::vector<Chunk> chunks,
                                   std::function<TimePoint()> get_deadline);

}  // namespace deed
