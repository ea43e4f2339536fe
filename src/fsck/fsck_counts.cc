#include "fsck/fsck_counts.h"

#include <algorithm>
#include <utility>

#include "attempt/deleter.h"
#include "gc/chunk_spill.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentSortCount = 4;
constexpr int kMaxInvalidIdCount = 1000;

std::vector<IndexEntry> ParseListedObjects(const std::vector<ListedObject>& page) {
  std::vector<IndexEntry> entries;
  entries.reserve(page.size());
  for (const ListedObject& listed : page) {
    if (const std::optional<ObjectId> object = ObjectId::ParseKey(listed.key)) {
      entries.push_back({object->encoded(), {.object_size = static_cast<int64_t>(listed.size)}});
    }
  }
  return entries;
}

}  // namespace

IndexValue GetTracedValue(const MergedEntry& entry) {
  IndexValue value = entry.sums[kReachableGroup].value_or(IndexValue());
  value += entry.sums[kAdjustmentGroup].value_or(IndexValue());
  return {value.count, value.referenced_bytes};
}

TracedCounts::TracedCounts(FsckContext& context, pb::FsckCheckpoint progress, bool may_spill)
    : context_(&context),
      may_spill_(may_spill),
      progress_(std::move(progress)),
      spills_(std::in_place, context.pool.runtime) {
  while (sorters_.size() <= kListedGroup) {
    sorters_.emplace_back(context.pool.runtime, IndexTuning().max_run_entry_count,
                          kConcurrentSortCount);
  }
}

Task<TracedCounts::Step> TracedCounts::BeginStep() {
  co_return Step(*this, co_await steps_.Acquire(1));
}

Task<std::optional<Semaphore::Permit>> TracedCounts::PauseSteps() {
  return steps_.Acquire(kMaxStepCount);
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

void TracedCounts::UndoRunEdits(const pb::Change& change) {
  for (const pb::ReceiptRun& run : change.receipt_edit().added_runs()) {
    AddSpan(run.span(), -1);
  }
  for (const pb::ReceiptRun& run : change.receipt_edit().removed_runs()) {
    AddSpan(run.span(), 1);
  }
  const pb::CatalogEdit& edit = change.catalog_edit();
  for (const auto& [runs, count] :
       {std::pair(&edit.added_runs(), -1), std::pair(&edit.removed_runs(), 1)}) {
    for (const pb::CatalogRun& run : *runs) {
      for (const pb::Span& copy : run.copies()) {
        AddSpan(copy, count);
      }
    }
  }
}

void TracedCounts::UndoPartChanges(const pb::Change& change,
                                   absl::FunctionRef<bool(const std::string&)> is_selected) {
  for (const auto& [parts, count] :
       {std::pair(&change.added(), -1), std::pair(&change.removed(), 1)}) {
    for (const pb::Part& part : *parts) {
      if (!is_selected(part.name())) {
        continue;
      }
      for (const pb::Span& span : part.content().spans()) {
        AddSpan(span, count);
      }
    }
  }
}

void TracedCounts::AddSpan(const pb::Span& span, int64_t count) {
  Add(span.object_id(),
      {count, count * static_cast<int64_t>(span.size()), static_cast<int64_t>(span.object_size())});
}

void TracedCounts::Add(const std::string& object_id, const IndexValue& change) {
  AddEntry(kAdjustmentGroup, object_id, change);
}

Task<Status> TracedCounts::AddListedObjects(std::vector<ListedObject> page) {
  auto parse = [page = std::move(page)] { return ParseListedObjects(page); };
  std::vector<IndexEntry> entries = co_await RunOnWorker(context_->pool.runtime, std::move(parse));
  Step step = co_await BeginStep();
  progress_.set_listed_object_count(progress_.listed_object_count() + entries.size());
  for (IndexEntry& entry : entries) {
    if (HasKind(entry.object_id, ObjectId::Kind::kBlob)) {
      progress_.set_listed_blob_count(progress_.listed_blob_count() + 1);
    }
    sorters_[kListedGroup].Add(std::move(entry));
  }
  context_->ReportProgress("listing objects", progress_.listed_object_count(), 0);
  DEED_CO_RETURN_IF_ERROR(co_await Flush());
  step.Complete();
  co_return Status();
}

void TracedCounts::AddEntry(TraceGroup group, const std::string& object_id,
                            const IndexValue& value) {
  if (context_ == nullptr) {
    return;
  }
  if (ObjectId::IsValid(object_id)) {
    sorters_[group].Add({object_id, value});
  } else if (group == kReachableGroup && progress_.invalid_ids_size() < kMaxInvalidIdCount) {
    progress_.add_invalid_ids(object_id);
  }
}

size_t TracedCounts::CountUnspilledEntries() const {
  size_t entry_count = 0;
  for (const EntrySorter& sorter : sorters_) {
    entry_count += sorter.entry_count();
  }
  return entry_count;
}

bool TracedCounts::IsFull() const {
  return may_spill_ && CountUnspilledEntries() >= context_->options.max_objects_per_pass;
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

Task<Status> TracedCounts::SpillAll() {
  co_await spills_->Join();
  if (CountUnspilledEntries() > 0 && spill_error_.ok()) {
    spills_->Spawn(Spill());
    co_await spills_->Join();
  }
  co_return spill_error_;
}

Task<Status> TracedCounts::PrepareResumableMerge() {
  const auto permit = co_await PauseSteps();
  co_return co_await SpillAll();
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
  DEED_CO_ASSIGN_OR_RETURN(
      pb::Tier tier,
      co_await SpillChunks(context_->runs, progress_.state().committed_round() + 1,
                           std::move(chunks), [this] { return context_->GetDeadline(); }));
  if (!tier.runs().empty()) {
    pb::FsckCheckpoint::Spill& spill = *progress_.add_spills();
    spill.set_group(group);
    *spill.mutable_tier() = std::move(tier);
  }
  co_return Status();
}

Task<Status> TracedCounts::AddMergeInputs(TierMerger& merger) {
  const auto permit = co_await PauseSteps();
  co_await spills_->Join();
  DEED_CO_RETURN_IF_ERROR(spill_error_);
  for (const pb::FsckCheckpoint::Spill& spill : progress_.spills()) {
    merger.AddTier(spill.group(), spill.tier());
  }
  if (!progress_.merged_key().empty()) {
    merger.SkipBelow(progress_.merged_key() + '\0');
  }
  for (size_t group = 0; group < sorters_.size(); ++group) {
    for (Chunk& chunk : co_await sorters_[group].TakeChunks()) {
      is_resumable_ = false;
      merger.AddChunk(group, std::move(chunk));
    }
  }
  co_return Status();
}

Task<Status> TracedCounts::Merge(TierMerger& merger, std::string_view phase,
                                 std::function<Task<Status>(std::vector<MergedEntry>)> visit) {
  DEED_CO_RETURN_IF_ERROR(co_await AddMergeInputs(merger));
  TaskScope reads(context_->pool.runtime);
  auto next_batch = SpawnFuture(reads, merger.ReadBatch(context_->GetDeadline()));
  while (true) {
    context_->ReportProgress(phase, progress_.merged_count(),
                             std::max(progress_.merged_count(), progress_.listed_object_count()));
    DEED_CO_ASSIGN_OR_RETURN(std::vector<MergedEntry> batch, co_await next_batch.Take());
    Step step = co_await BeginStep();
    if (batch.empty()) {
      co_return Status();  // The incomplete step ends the checkpoints.
    }
    next_batch = SpawnFuture(reads, merger.ReadBatch(context_->GetDeadline()));
    progress_.set_merged_key(batch.back().object_id);
    progress_.set_merged_count(progress_.merged_count() + batch.size());
    DEED_CO_RETURN_IF_ERROR(co_await visit(std::move(batch)));
    step.Complete();
  }
}

Task<> TracedCounts::DeleteTemporaryRuns() {
  std::vector<std::string> keys;
  for (const pb::FsckCheckpoint::Spill& spill : progress_.spills()) {
    for (const pb::Run& run : spill.tier().runs()) {
      keys.push_back(GetCollectorKey(run.object()));
    }
  }
  std::ignore = co_await DeleteKeys(context_->pool, std::move(keys), context_->GetDeadline());
}

}  // namespace deed
