#include "fsck/fsck_counts.h"

#include <algorithm>
#include <utility>

#include "attempt/deleter.h"
#include "gc/run_writer.h"

namespace deed {
namespace {

constexpr size_t kConcurrentSortCount = 4;
constexpr size_t kMaxInvalidIdCount = 1000;

}  // namespace

IndexValue GetTracedValue(const MergedEntry& entry) {
  IndexValue value = entry.sums[kReachableGroup].value_or(IndexValue());
  value += entry.sums[kAdjustmentGroup].value_or(IndexValue());
  return {value.count, value.referenced_bytes};
}

TracedCounts::TracedCounts(FsckContext& context, std::optional<Epoch> spill_round)
    : context_(&context), spill_round_(spill_round), spills_(std::in_place, context.pool.runtime) {
  while (sorters_.size() <= kListedGroup) {
    sorters_.emplace_back(context.pool.runtime, IndexTuning().max_run_entry_count,
                          kConcurrentSortCount);
  }
}

void TracedCounts::AddReachablePart(const pb::Part& part) {
  for (const pb::Span& span : part.content().spans()) {
    AddReachableSpan(span);
  }
}

void TracedCounts::AddReachableSpan(const pb::Span& span) {
  AddEntry(
      kReachableGroup, span.object_id(),
      {1, static_cast<int64_t>(span.size()), static_cast<int64_t>(span.offset() + span.size())});
}

void TracedCounts::UndoChange(const pb::Change& change) {
  for (const pb::ReceiptRun& run : change.receipt_edit().added_runs()) {
    AddSpan(run.span(), -1);
  }
  for (const pb::ReceiptRun& run : change.receipt_edit().removed_runs()) {
    AddSpan(run.span(), 1);
  }
  const auto add_parts = [this](const auto& parts, int64_t count) {
    for (const pb::Part& part : parts) {
      for (const pb::Span& span : part.content().spans()) {
        AddSpan(span, count);
      }
    }
  };
  add_parts(change.added(), -1);
  add_parts(change.removed(), 1);
}

void TracedCounts::AddSpan(const pb::Span& span, int64_t count) {
  Add(span.object_id(),
      {count, count * static_cast<int64_t>(span.size()), static_cast<int64_t>(span.object_size())});
}

void TracedCounts::Add(const std::string& object_id, const IndexValue& change) {
  AddEntry(kAdjustmentGroup, object_id, change);
}

void TracedCounts::AddListedObject(const ListedObject& listed) {
  if (const std::optional<ObjectId> object = ObjectId::ParseKey(listed.key)) {
    AddEntry(kListedGroup, object->encoded(), {.object_size = static_cast<int64_t>(listed.size)});
    ++listed_object_count_;
    listed_blob_count_ += object->kind() == ObjectId::Kind::kBlob ? 1 : 0;
  }
}

void TracedCounts::AddEntry(TraceGroup group, const std::string& object_id,
                            const IndexValue& value) {
  if (context_ == nullptr) {
    return;
  }
  if (ObjectId::IsValid(object_id)) {
    sorters_[group].Add({object_id, value});
  } else if (group == kReachableGroup && invalid_ids_.size() < kMaxInvalidIdCount) {
    invalid_ids_.push_back(object_id);
  }
}

bool TracedCounts::IsFull() const {
  size_t entry_count = 0;
  for (const EntrySorter& sorter : sorters_) {
    entry_count += sorter.entry_count();
  }
  return spill_round_ && entry_count >= context_->options.max_objects_per_pass;
}

Task<Status> TracedCounts::Flush() {
  for (EntrySorter& sorter : sorters_) {
    co_await sorter.SortIfFull();
  }
  while (IsFull() && spills_->size() > 0) {
    co_await spills_->Join();
  }
  if (IsFull() && spill_error_.ok()) {
    spills_->Spawn(Spill());
    co_await Sleep(context_->pool.runtime, Duration::zero());
  }
  co_return spill_error_;
}

Task<> TracedCounts::Spill() {
  context_->pool.runtime.Count<"fsck.spills">();
  std::vector<std::vector<Chunk>> groups;
  for (EntrySorter& sorter : sorters_) {
    groups.push_back(co_await sorter.TakeChunks());
  }
  for (size_t group = 0; group < groups.size() && spill_error_.ok(); ++group) {
    spill_error_ = co_await SpillGroup(group, std::move(groups[group]));
  }
}

Task<Status> TracedCounts::SpillGroup(size_t group, std::vector<Chunk> chunks) {
  TierMerger merger(context_->runs, kMergeBufferBytes);
  for (Chunk& chunk : chunks) {
    merger.AddChunk(0, std::move(chunk));
  }
  RunWriter writer(context_->pool, spill_round_.value_or(0), {});
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<MergedEntry> batch,
                             co_await merger.ReadBatch(context_->GetDeadline()));
    if (batch.empty()) {
      break;
    }
    std::vector<IndexEntry> entries;
    entries.reserve(batch.size());
    for (MergedEntry& entry : batch) {
      entries.push_back({std::move(entry.object_id), entry.sums[0].value_or(IndexValue())});
    }
    DEED_CO_RETURN_IF_ERROR(co_await writer.Add(std::move(entries), context_->GetDeadline()));
  }
  DEED_CO_ASSIGN_OR_RETURN(pb::Tier tier, co_await writer.Finish(context_->GetDeadline()));
  spilled_tiers_.emplace_back(group, std::move(tier));
  co_return Status();
}

Task<Status> TracedCounts::Merge(TierMerger& merger, std::string_view phase,
                                 std::function<Task<Status>(std::vector<MergedEntry>)> visit) {
  co_await spills_->Join();
  DEED_CO_RETURN_IF_ERROR(spill_error_);
  for (const auto& [group, tier] : spilled_tiers_) {
    merger.AddTier(group, tier);
  }
  for (size_t group = 0; group < sorters_.size(); ++group) {
    for (Chunk& chunk : co_await sorters_[group].TakeChunks()) {
      merger.AddChunk(group, std::move(chunk));
    }
  }
  for (uint64_t visited_count = 0;;) {
    context_->ReportProgress(phase, visited_count, std::max(visited_count, listed_object_count_));
    DEED_CO_ASSIGN_OR_RETURN(std::vector<MergedEntry> batch,
                             co_await merger.ReadBatch(context_->GetDeadline()));
    if (batch.empty()) {
      co_return Status();
    }
    visited_count += batch.size();
    DEED_CO_RETURN_IF_ERROR(co_await visit(std::move(batch)));
  }
}

Task<> TracedCounts::DeleteTemporaryRuns() {
  std::vector<std::string> keys;
  for (const auto& [group, tier] : std::exchange(spilled_tiers_, {})) {
    for (const pb::Run& run : tier.runs()) {
      keys.push_back(GetCollectorKey(run.object()));
    }
  }
  std::ignore = co_await DeleteKeys(context_->pool, std::move(keys), context_->GetDeadline());
}

}  // namespace deed
