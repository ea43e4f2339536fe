#include "gc/round_output.h"

#include <algorithm>
#include <utility>

#include "gc/run_writer.h"

namespace deed {

Task<Result<pb::Tier>> WriteTier(ActorContext& actor, Epoch round, uint32_t level,
                                 std::vector<IndexEntry> entries, TimePoint deadline) {
  // Long lists would evict the index.
  const bool is_cached = level == 0 || entries.size() <= actor.tuning.index.level1_entry_count;
  RunWriter writer(actor.pool, round, level, actor.tuning.index,
                   is_cached ? &actor.cache : nullptr);
  DEED_CO_RETURN_IF_ERROR(co_await writer.Add(std::move(entries), deadline));
  co_return co_await writer.Finish(deadline);
}

GarbageTotals SumRecorded(std::span<const IndexEntry> entries) {
  GarbageTotals totals;
  for (const IndexEntry& entry : entries) {
    totals.object_count += entry.value.count;
    totals.byte_count += entry.value.object_size;
  }
  return totals;
}

Task<Result<GarbageLists>> WriteGarbageLists(ActorContext& actor, Epoch round,
                                             std::vector<IndexEntry> entries, TimePoint deadline) {
  GarbageLists lists;
  const IndexTuning& tuning = actor.tuning.index;
  for (std::span rest(entries); !rest.empty();) {
    const size_t count = std::min(rest.size(), tuning.max_run_entry_count);
    const GarbageTotals totals = SumRecorded(rest.first(count));
    pb::GarbageList& list = *lists.Add();
    list.set_object_count(totals.object_count);
    list.set_byte_count(totals.byte_count);
    rest = rest.subspan(count);
  }
  const uint32_t unfiltered_level = tuning.max_filtered_level + 1;
  DEED_CO_ASSIGN_OR_RETURN(const pb::Tier tier, co_await WriteTier(actor, round, unfiltered_level,
                                                                   std::move(entries), deadline));
  DEED_CHECK(tier.runs_size() == lists.size());
  for (int index = 0; index < lists.size(); ++index) {
    *lists[index].mutable_run() = tier.runs(index);
  }
  co_return lists;
}

}  // namespace deed
