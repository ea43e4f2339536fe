#include "gc/index_merge.h"

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "gc/base_editor.h"
#include "gc/retired_logs.h"
#include "gc/run_writer.h"
#include "gc/tier_merger.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kChanges = 0;
constexpr size_t kCandidates = 1;
constexpr size_t kFirstPendingGroup = 2;  // Each slice has a group.

// A busy round gets a larger slice, up to a multiple of the least one, so that garbage stays a
// small fraction of a pool of medium size.
constexpr uint64_t kSliceEntriesPerChange = 16;
constexpr uint64_t kMaxSliceFactor = 4;
constexpr size_t kMaxBaseRunsInFlight = 32;

// It does not shrink with the base while changes wait, or a pass would take longer.
uint64_t GetShareOfBase(const pb::IndexRoot& parent, const IndexTuning& tuning) {
  return std::max(CountEntries(parent.base()) / tuning.max_pass_round_count + 1,
                  parent.tiers().empty() ? 0 : parent.slice_entry_count());
}

uint64_t GetSliceEntryCount(const pb::IndexRoot& parent, uint64_t change_count,
                            const IndexTuning& tuning) {
  return std::max(std::clamp(kSliceEntriesPerChange * change_count, tuning.min_slice_entry_count,
                             kMaxSliceFactor * tuning.min_slice_entry_count),
                  GetShareOfBase(parent, tuning));
}

// The keys of one range that a round merges into the base.
struct Slice {
  std::string start;                              // The range's cursor in the parent.
  std::optional<std::string> end = std::nullopt;  // Unset: the slice ends with its range.
};

// Blob keys are random, so a few changes touch many runs, and a pass over them is slow. The other
// objects have a range of their own, since they are most of the garbage and change in few runs.
std::vector<Slice> CreateSlices(const pb::IndexRoot& parent) {
  const auto has_both_ranges = [](const pb::Run& run) {
    return HasKind(run.lower_bound(), ObjectId::Kind::kBlob) &&
           !HasKind(run.upper_bound(), ObjectId::Kind::kBlob);
  };
  if (std::ranges::any_of(parent.tiers(), [&](const pb::Tier& tier) {
        return std::ranges::any_of(tier.runs(), has_both_ranges);
      })) {
    return {{parent.merge_cursor()}};
  }
  return {{parent.merge_cursor()}, {parent.non_blob_merge_cursor()}};
}

// The part of the merge that a worker thread uses. A slice ends when it has opened its share of the
// base.
struct MergeState {
  size_t GetSliceIndex(std::string_view object_id) const {
    return HasKind(object_id, ObjectId::Kind::kBlob) ? 0 : slices.size() - 1;
  }

  // A candidate has no entry in the index, so it needs no run of the base.
  bool NeedsBase(const MergedEntry& entry) const {
    const Slice& slice = slices[slice_index];
    return GetSliceIndex(entry.object_id) == slice_index && !slice.end &&
           entry.object_id >= slice.start &&
           (entry.sums[kFirstPendingGroup + slice_index] || entry.sums[kChanges]);
  }

  uint64_t GetOpenedEntryCount() const { return base.opened_entry_count() - earlier_entry_count; }

  void EnterNonBlobRange() {
    is_in_blob_range = false;
    pending.CloseRun();
    if (slice_index + 1 < slices.size()) {
      ++slice_index;
      earlier_entry_count = base.opened_entry_count();
    }
  }

  // Processes the batch until it ends, or until `base` lacks a payload.
  void Continue() {
    for (; position < batch.size(); ++position) {
      const MergedEntry& entry = batch[position];
      if (is_in_blob_range && !HasKind(entry.object_id, ObjectId::Kind::kBlob)) {
        EnterNonBlobRange();
      }
      const int index = NeedsBase(entry) ? base.FindRun(entry.object_id) : base.open_run_index();
      if (index != base.open_run_index()) {
        if (GetOpenedEntryCount() >= slice_entry_count) {
          slices[slice_index].end = entry.object_id;
          pending.CloseRun();  // No run spans the cursor.
        } else if (!base.OpenRun(index)) {
          return;
        }
      }
      Process(entry);
    }
    batch = {};
    position = 0;
  }

  void Process(const MergedEntry& entry) {
    KnownObject known{.change = entry.sums[kChanges], .candidate = entry.sums[kCandidates]};
    std::optional<IndexValue> base_value;
    if (NeedsBase(entry)) {
      known.is_in_slice = true;
      known.indexed = base_value = base.Find(entry.object_id);
      if (const std::optional<IndexValue>& sum = entry.sums[kFirstPendingGroup + slice_index]) {
        Accumulate(*sum, known.indexed);
      }
    }
    const Verdict verdict = JudgeObject(entry.object_id, known, rules);
    const std::optional<IndexValue> new_value =
        verdict.list == Verdict::kBase ? std::optional(verdict.value) : std::nullopt;
    if (new_value != base_value) {
      base.Set(entry.object_id, new_value);
      AddToTotals(base_value.value_or(IndexValue()), -1, totals);
      AddToTotals(new_value.value_or(IndexValue()), 1, totals);
    }
    added_bytes += known.change.value_or(IndexValue()).referenced_bytes;
    Emit(entry.object_id, verdict);
  }

  void Emit(const std::string& object_id, const Verdict& verdict) {
    if (verdict.list == Verdict::kPending) {
      pending.Add({object_id, verdict.value});
    } else if (verdict.list == Verdict::kCandidates) {
      candidates.Add({object_id, verdict.value});
    } else if (verdict.list == Verdict::kMarker) {
      condemned.Add({object_id, verdict.value});
    } else if (verdict.list == Verdict::kInconsistent) {
      inconsistency =
          fmt::format("{} has {} references to {} bytes in round {}, and the next round adds none",
                      DecodeValidId(object_id).ToKey(), verdict.value.count,
                      verdict.value.referenced_bytes, rules.parent->round());
    }
  }

  void Finish() {
    base.Finish();
    for (RunBuilder* builder : {&pending, &candidates, &condemned}) {
      builder->CloseRun();
    }
  }

  // Returns the next runs of the base that the batch needs, up to about `max_bytes`.
  std::vector<int> ListNeededRuns(size_t max_bytes) const {
    std::set<int> indexes;
    uint64_t entry_count = GetOpenedEntryCount();
    size_t size = 0;
    const auto& runs = rules.parent->base().runs();
    int last_index = base.open_run_index();
    for (const MergedEntry& entry : std::span(batch).subspan(position)) {
      if (!NeedsBase(entry) || (last_index > base.open_run_index() &&
                                entry.object_id <= runs[last_index].upper_bound())) {
        continue;
      }
      last_index = base.FindRun(entry.object_id);
      base.ListMissingRuns(last_index, indexes);
      entry_count += runs[last_index].entry_count();
      size += runs[last_index].payload_size();
      if (entry_count >= slice_entry_count || size >= max_bytes) {
        break;
      }
    }
    return {indexes.begin(), indexes.end()};
  }

  RoundRules rules;
  const IndexTuning tuning;
  const uint64_t slice_entry_count;
  BaseEditor base{rules.parent, tuning};
  RunBuilder pending{tuning, true};
  RunBuilder candidates{tuning, false};
  RunBuilder condemned{tuning, false};
  std::vector<MergedEntry> batch = {};
  size_t position = 0;
  std::vector<Slice> slices = CreateSlices(*rules.parent);
  bool is_in_blob_range = true;
  size_t slice_index = 0;
  uint64_t earlier_entry_count = 0;  // Of the runs that earlier slices have opened.
  pb::IndexRoot::Totals totals =
      rules.parent->has_base() ? rules.parent->totals() : pb::IndexRoot::Totals();
  int64_t added_bytes = 0;
  std::string inconsistency = {};
};

class IndexMerge {
 public:
  IndexMerge(ActorContext& actor, RoundRules rules, uint64_t change_count, bool is_preview,
             TimePoint deadline)
      : actor_(actor),
        parent_(rules.parent),
        is_preview_(is_preview),
        deadline_(deadline),
        state_(std::make_shared<MergeState>(std::move(rules), tuning_,
                                            GetSliceEntryCount(*parent_, change_count, tuning_))) {}

  Task<Result<MergeResult>> Run(std::vector<Chunk> chunks, std::vector<pb::Tier> stored_changes) {
    AddInputs(std::move(chunks), std::move(stored_changes));
    while (true) {
      DEED_CO_ASSIGN_OR_RETURN(state_->batch, co_await merger_.ReadBatch(deadline_));
      if (state_->batch.empty()) {
        break;
      }
      DEED_CO_ASSIGN_OR_RETURN(state_->rules.retired_logs,
                               co_await FindRetiredLogs(actor_, ListUncutLogs(), deadline_));
      while (!state_->batch.empty()) {
        DEED_CO_RETURN_IF_ERROR(co_await RunStep(&MergeState::Continue));
        DEED_CO_RETURN_IF_ERROR(co_await LoadBaseRuns());
      }
      for (size_t index = 0; index < state_->slices.size(); ++index) {
        if (state_->slices[index].end) {
          merger_.CloseGroup(kFirstPendingGroup + index);
        }
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await RunStep(&MergeState::Finish));
    actor_.pool.runtime.Count<"gc.merged_entries">(state_->base.opened_entry_count());
    actor_.pool.runtime.Count<"gc.partial_slices">(std::ranges::count_if(
        state_->slices, [](const Slice& slice) { return slice.end.has_value(); }));
    co_return co_await BuildResult();
  }

 private:
  RunUploader CreateUploader() {
    return {actor_.pool, parent_->round() + 1, &actor_.cache, is_preview_};
  }

  void AddInputs(std::vector<Chunk> chunks, std::vector<pb::Tier> stored_changes) {
    for (pb::Tier& tier : stored_changes) {
      merger_.AddTier(kChanges, std::move(tier));
    }
    for (Chunk& chunk : chunks) {
      merger_.AddChunk(kChanges, std::move(chunk));
    }
    if (parent_->has_base()) {
      merger_.AddTier(kCandidates, ToTier(parent_->candidates()), /*is_optional=*/true);
    }
    for (const pb::Tier& tier : parent_->tiers()) {
      std::vector<pb::Tier> rests(state_->slices.size());
      for (const pb::Run& run : tier.runs()) {
        const size_t index = state_->GetSliceIndex(run.lower_bound());
        if (run.upper_bound() >= state_->slices[index].start) {
          *rests[index].add_runs() = run;
        }
      }
      for (size_t index = 0; index < rests.size(); ++index) {
        merger_.AddTier(kFirstPendingGroup + index, std::move(rests[index]));
      }
    }
  }

  // Returns the logs of the batch that may be retired. One outside the parent's cut is new or
  // retired.
  std::set<LogId> ListUncutLogs() const {
    std::set<LogId> logs;
    for (const MergedEntry& entry : state_->batch) {
      if (HasKind(entry.object_id, ObjectId::Kind::kSegment) ||
          HasKind(entry.object_id, ObjectId::Kind::kCheckpoint)) {
        logs.insert(DecodeValidId(entry.object_id).GetLog());
      }
    }
    std::erase_if(logs, [&](LogId log) {
      return FindLogCut(*parent_, log) != nullptr && !actor_.retired_logs.contains(log);
    });
    return logs;
  }

  Task<Status> RunStep(void (MergeState::*step)()) {
    const auto run = [state = state_, step] {
      (*state.*step)();
      return state->base.error();
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunOnWorker(actor_.pool.runtime, run));
    DEED_CO_RETURN_IF_ERROR(co_await base_.Upload(state_->base.TakeCompletedRuns(), deadline_));
    DEED_CO_RETURN_IF_ERROR(
        co_await pending_.Upload(state_->pending.TakeCompletedRuns(), deadline_));
    DEED_CO_RETURN_IF_ERROR(
        co_await candidates_.Upload(state_->candidates.TakeCompletedRuns(), deadline_));
    co_return co_await condemned_.Upload(state_->condemned.TakeCompletedRuns(), deadline_);
  }

  Task<Status> LoadBaseRuns() {
    const std::vector<int> indexes = state_->ListNeededRuns(tuning_.merge_buffer_bytes);
    const auto load = [&](size_t position) -> Task<Status> {
      const int index = indexes[position];
      DEED_CO_ASSIGN_OR_RETURN(
          Chunk payload, co_await actor_.cache.ReadPayload(parent_->base().runs(index), deadline_));
      state_->base.AddPayload(index, std::move(payload));
      co_return Status();
    };
    co_return co_await RunInParallel(actor_.pool.runtime, indexes.size(), kMaxBaseRunsInFlight,
                                     load);
  }

  // Adds what the slices have left of the parent's tiers.
  void AddUnmergedTiers(pb::IndexRoot& root) const {
    for (const pb::Tier& tier : parent_->tiers()) {
      pb::Tier rest;
      rest.set_round(tier.round());
      for (const pb::Run& run : tier.runs()) {
        const auto& [start, end] = state_->slices[state_->GetSliceIndex(run.lower_bound())];
        if (run.upper_bound() < start) {
          *rest.add_runs() = run;
        } else if (end && run.upper_bound() >= *end) {
          (*rest.add_runs() = run).set_lower_bound(std::max(run.lower_bound(), *end));
        }
      }
      if (!rest.runs().empty()) {
        *root.add_tiers() = std::move(rest);
      }
    }
  }

  Task<Result<MergeResult>> BuildResult() {
    MergeResult result{.inconsistency = state_->inconsistency,
                       .skipped_list_error = merger_.skipped_error()};
    pb::IndexRoot& root = result.root;
    DEED_CO_ASSIGN_OR_RETURN(pb::Tier base, co_await base_.Finish());
    *root.mutable_base() = state_->base.BuildBase(std::move(base));
    AddUnmergedTiers(root);
    DEED_CO_ASSIGN_OR_RETURN(pb::Tier pending, co_await pending_.Finish());
    if (!pending.runs().empty()) {
      pending.set_round(parent_->round() + 1);
      *root.add_tiers() = std::move(pending);
    }
    DEED_CO_ASSIGN_OR_RETURN(*root.mutable_candidates(), co_await candidates_.FinishLists());
    DEED_CO_ASSIGN_OR_RETURN(result.condemned, co_await condemned_.FinishLists());
    root.set_merge_cursor(state_->slices[0].end.value_or(""));
    if (state_->slices.size() > 1) {
      root.set_non_blob_merge_cursor(state_->slices[1].end.value_or(""));
    }
    root.set_slice_entry_count(GetShareOfBase(*parent_, tuning_));
    *root.mutable_totals() = state_->totals;
    root.mutable_totals()->set_referenced_bytes(parent_->totals().referenced_bytes() +
                                                state_->added_bytes);
    co_return result;
  }

  ActorContext& actor_;
  const IndexTuning& tuning_ = actor_.tuning.index;
  const IndexRootPointer parent_;
  const bool is_preview_;
  const TimePoint deadline_;
  const std::shared_ptr<MergeState> state_;
  TierMerger merger_{actor_.cache, tuning_.merge_buffer_bytes};
  RunUploader base_ = CreateUploader();
  RunUploader pending_ = CreateUploader();
  RunUploader candidates_ = CreateUploader();
  RunUploader condemned_ = CreateUploader();
};

// In formats 1 and 2 a candidate may have entries in the index, so it must be merged first. The
// sweep finds the objects of an unreadable list.
Task<Status> AddLegacyCandidates(ActorContext& actor, const pb::IndexRoot& parent,
                                 EntrySorter& changes, TimePoint deadline) {
  for (const pb::GarbageList& list : parent.candidates()) {
    Result<std::vector<IndexEntry>> entries =
        co_await actor.cache.ReadEntries(list.run(), deadline);
    if (entries.code() == StatusCode::kCorrupt) {
      continue;
    }
    DEED_CO_RETURN_IF_ERROR(entries.status());
    for (IndexEntry& entry : *entries) {
      changes.Add({std::move(entry.object_id), ToZeroChange(entry.value)});
    }
    co_await changes.SortIfFull();
  }
  co_return Status();
}

}  // namespace

Task<Result<MergeResult>> MergeIndex(ActorContext& actor, RoundRules rules, EntrySorter& changes,
                                     std::vector<pb::Tier> stored_changes, bool is_preview,
                                     TimePoint deadline) {
  if (!rules.parent->has_base()) {
    DEED_CO_RETURN_IF_ERROR(co_await AddLegacyCandidates(actor, *rules.parent, changes, deadline));
  }
  uint64_t change_count = changes.entry_count();
  for (const pb::Tier& tier : stored_changes) {
    change_count += CountEntries(tier);
  }
  IndexMerge merge(actor, std::move(rules), change_count, is_preview, deadline);
  co_return co_await merge.Run(co_await changes.TakeChunks(), std::move(stored_changes));
}

}  // namespace deed
