#include "gc/index_rebuild.h"

#include <algorithm>
#include <utility>

#include "gc/state_register.h"

namespace deed {

// The objects carry the number of the next round, so that no sweep deletes them while they can
// still be installed.
IndexRebuild::IndexRebuild(PoolAccess& pool, pb::CollectorState base, uint64_t estimated_blob_count,
                           const IndexTuning& tuning)
    : pool_(pool),
      base_(std::move(base)),
      writer_(pool, base_.committed_round() + 1, tuning,
              estimated_blob_count <= tuning.max_filtered_entry_count),
      candidates_(pool, base_.committed_round() + 1, tuning) {}

Task<Status> IndexRebuild::Add(std::vector<IndexEntry> entries, TimePoint deadline) {
  std::vector<IndexEntry> garbage;
  for (const auto& [object_id, value] : entries) {
    AddToTotals(value, 1, *root_.mutable_totals());
    if (!value.HasReferences()) {
      garbage.push_back({object_id, ToGarbageValue(value)});
    }
  }
  std::erase_if(entries, [](const IndexEntry& entry) { return !entry.value.HasReferences(); });
  DEED_CO_RETURN_IF_ERROR(co_await candidates_.Add(std::move(garbage), deadline));
  co_return co_await writer_.Add(std::move(entries), deadline);
}

Task<Result<pb::IndexRoot>> IndexRebuild::Flush(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Tier base, co_await writer_.Finish(deadline));
  DEED_CO_ASSIGN_OR_RETURN(const GarbageLists lists, co_await candidates_.FinishLists(deadline));
  pb::IndexRoot root = root_;
  root.mutable_base()->MergeFrom(base);
  root.mutable_candidates()->MergeFrom(lists);
  co_return root;
}

Task<Status> IndexRebuild::Install(std::vector<pb::LogCut> cut, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(pb::IndexRoot root, co_await Flush(deadline));
  root.set_round(base_.committed_round());
  *root.mutable_parent() = base_.index();
  std::ranges::sort(cut, {}, &pb::LogCut::log_id);
  DEED_CHECK(std::ranges::adjacent_find(cut, {}, &pb::LogCut::log_id) == cut.end());
  root.mutable_cut()->Add(cut.begin(), cut.end());
  root.set_is_rebuilt(true);
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::CollectorObject name,
      co_await WriteIndexRoot(pool_, base_.committed_round() + 1, root, deadline));

  const auto install = [&](pb::CollectorState& state) {
    if (!IsSameObject(state.index(), base_.index())) {
      return false;
    }
    *state.mutable_index() = name;
    state.clear_previous_index();
    state.clear_pins();  // A problem that their holders find is not one of the new index.
    state.clear_corrections();
    state.set_rebuild_count(state.rebuild_count() + 1);
    state.clear_stop_reason();
    state.clear_round_blocker();
    state.clear_last_error();
    return true;
  };
  StateRegister state(pool_);
  DEED_CO_ASSIGN_OR_RETURN(const bool is_written, co_await state.Update(install, deadline));
  if (!is_written && !IsSameObject(state.value().index(), name)) {
    co_return MakeError(StatusCode::kUnavailable,
                        "the index of round {} was replaced during the rebuild",
                        base_.committed_round());
  }
  co_return Status();
}

}  // namespace deed
