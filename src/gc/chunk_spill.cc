#include "gc/chunk_spill.h"

#include <utility>

#include "gc/run_writer.h"
#include "gc/tier_merger.h"

namespace deed {

Task<Result<pb::Tier>> SpillChunks(RunCache& cache, Epoch round, std::vector<Chunk> chunks,
                                   std::function<TimePoint()> get_deadline) {
  TierMerger merger(cache, /*buffer_bytes=*/0);  // It reads no tier.
  for (Chunk& chunk : chunks) {
    merger.AddChunk(0, std::move(chunk));
  }
  RunWriter writer(cache.pool(), round, {});
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<MergedEntry> batch,
                             co_await merger.ReadBatch(get_deadline()));
    if (batch.empty()) {
      co_return co_await writer.Finish(get_deadline());
    }
    std::vector<IndexEntry> entries;
    entries.reserve(batch.size());
    for (MergedEntry& entry : batch) {
      entries.push_back({std::move(entry.object_id), entry.sums[0].value_or(IndexValue())});
    }
    DEED_CO_RETURN_IF_ERROR(co_await writer.Add(std::move(entries), get_deadline()));
  }
}

}  // namespace deed
