#include "gc/unerased_bytes.h"

#include <string>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "gc/tier_merger.h"

namespace deed {

Task<Result<uint64_t>> MeasureUnerasedBytes(ActorContext& actor, const pb::IndexRoot& root,
                                            TimePoint deadline) {
  static_assert(ObjectId::Kind::kCheckpoint < ObjectId::Kind::kPack &&
                ObjectId::Kind::kBlob < ObjectId::Kind::kPack &&
                ObjectId::Kind::kPack < ObjectId::Kind::kSegment);
  TierMerger merger(actor.cache, actor.tuning.index.merge_buffer_bytes);
  merger.AddTier(0, root.base());
  for (const pb::Tier& tier : root.tiers()) {
    merger.AddTier(0, tier);
  }
  merger.SkipBelow(std::string(1, std::to_underlying(ObjectId::Kind::kPack)));
  uint64_t byte_count = 0;
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const std::vector<MergedEntry> batch,
                             co_await merger.ReadBatch(deadline));
    if (batch.empty()) {
      co_return byte_count;
    }
    for (const MergedEntry& entry : batch) {
      const IndexValue value = entry.sums[0].value_or(IndexValue());
      if (value.referenced_bytes > 0 && value.object_size > value.referenced_bytes) {
        byte_count += value.object_size - value.referenced_bytes;
      }
    }
  }
}

}  // namespace deed
