#include "fsck/fsck_pass.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "format/shard_name.h"
#include "fsck/traced_transfers.h"
#include "gc/index_correction.h"

namespace deed {
namespace {

Cut ToCut(const google::protobuf::RepeatedPtrField<pb::LogCut>& entries) {
  Cut cut;
  for (const pb::LogCut& entry : entries) {
    cut.emplace(LogId{entry.log_id()}, entry);
  }
  return cut;
}

}  // namespace

FsckPass::FsckPass(FsckContext& context, FsckLease& lease, pb::FsckCheckpoint start, bool is_pinned)
    : context_(context),
      lease_(lease),
      is_pinned_(is_pinned),
      index_{start.state(), nullptr},
      counts_(context, std::move(start), is_pinned) {}

Task<Status> FsckPass::Run() {
  const bool is_replacement = mode() == pb::FsckCheckpoint::REPLACE;
  if (!is_replacement && !index_.state.stop_reason().empty()) {
    context_.report.is_collector_stopped = true;
    context_.AddProblem({FsckProblemKind::kCollectorStopped, index_.state.stop_reason()});
  }
  initial_problem_count_ = context_.report.problem_count;
  TaskScope checkpoints(context_.pool.runtime);
  if (is_pinned_) {
    checkpoints.Spawn(SaveCheckpoints());
  }
  const Status status = co_await (is_replacement ? Replace() : Check());
  checkpoints.CancelAll();
  has_used_checkpoint_ = lease_.has_checkpoint();
  if (IsTransient(status.code()) && status.GetDetail<DividedTrace>() == nullptr &&
      lease_.has_checkpoint()) {
    co_return status;
  }
  // A new index ends all pins, and so every run that has taken this one's.
  if (co_await lease_.DiscardCheckpoint() || (status.ok() && is_replacement)) {
    co_await counts_.DeleteTemporaryRuns();
  }
  co_return status;
}

Task<> FsckPass::SaveCheckpoints() {
  while (true) {
    co_await Sleep(context_.pool.runtime, context_.options.checkpoint_interval);
    std::ignore = co_await SaveCheckpoint();  // The previous checkpoint stays valid.
  }
}

// A checkpoint does not hold the report's problems, so none follows the first of them.
Task<Status> FsckPass::SaveCheckpoint() {
  const auto permit = co_await counts_.PauseSteps();
  if (!counts_.is_resumable() || counts_.completed_step_count() == saved_step_count_ ||
      context_.report.problem_count > initial_problem_count_) {
    co_return Status();
  }
  DEED_CO_RETURN_IF_ERROR(co_await counts_.SpillAll());
  if (rebuild_) {
    DEED_CO_ASSIGN_OR_RETURN(*progress_.mutable_rebuilt_index(),
                             co_await rebuild_->Flush(context_.GetDeadline()));
  } else if (correction_) {
    DEED_CO_ASSIGN_OR_RETURN(*progress_.mutable_rebuilt_index(), co_await FlushCorrection());
  }
  // Between steps, a phase may have found a problem and ended during the spill.
  if (context_.report.problem_count > initial_problem_count_) {
    co_return Status();
  }
  saved_step_count_ = counts_.completed_step_count();
  co_return co_await lease_.SaveCheckpoint(progress_);
}

// The listing follows the cut, so it shows each object that was garbage at the cut.
Task<Status> FsckPass::Trace(const Cut& cut) {
  DEED_CO_RETURN_IF_ERROR(co_await ListObjects(context_, counts_));
  DEED_CO_ASSIGN_OR_RETURN(summary_, co_await TraceReferences(context_, cut, counts_));
  if (mode() != pb::FsckCheckpoint::CHECK && !summary_.shards_with_hidden_parts.empty()) {  // S116
    co_return MakeError(StatusCode::kCorrupt,
                        "a rebuild of the index would free the parts of {} that a join of release "
                        "0.5.0 has hidden; run `deed repair`",
                        QuoteText(FormatShardName(*summary_.shards_with_hidden_parts.begin())));
  }
  co_return lease_.has_checkpoint() ? co_await counts_.PrepareResumableMerge() : Status();
}

Task<Result<IndexRootPointer>> FsckPass::ReadRoot() {
  return ReadIndexRoot(context_.pool, index_.state.index(), context_.GetDeadline());
}

Task<Status> FsckPass::Replace() {
  DEED_CO_ASSIGN_OR_RETURN(const Cut cut, co_await PrepareReplacement());
  DEED_CO_RETURN_IF_ERROR(co_await Trace(cut));
  if (!summary_.IsComplete() || summary_.has_unregistered_log ||
      context_.survey.PreventsRebuild()) {
    const std::vector<FsckProblem>& problems = context_.report.problems;
    co_return MakeError(StatusCode::kCorrupt,
                        "cannot rebuild the index of a damaged pool; run `deed repair`{}",
                        problems.empty() ? "" : ": " + problems.front().message);
  }
  IndexRebuild& rebuild =
      rebuild_.emplace(context_.pool, index_.state, progress_.listed_blob_count());
  pb::IndexRoot start = progress_.rebuilt_index();
  if (index_.root != nullptr) {
    *start.mutable_retired_log_ids() = index_.root->retired_log_ids();
  }
  rebuild.Continue(std::move(start));
  const auto add = [&](std::vector<MergedEntry> batch) {
    return AddToRebuild(context_, std::move(batch), cut, rebuild);
  };
  DEED_CO_RETURN_IF_ERROR(co_await counts_.Merge(merger_, "indexing objects", add));
  const auto entries = std::views::values(cut);
  co_return co_await rebuild.Install({entries.begin(), entries.end()}, context_.GetDeadline());
}

// Segments and checkpoints below the present cut are not needed, so they may be lost.
Task<Result<Cut>> FsckPass::PrepareReplacement() {
  if (!progress_.listings().empty()) {
    co_return ToCut(progress_.cut());
  }
  const Result<IndexRootPointer> root = co_await ReadRoot();
  if (!root.ok() && root.code() != StatusCode::kCorrupt) {
    co_return root.status();
  }
  DEED_CO_ASSIGN_OR_RETURN(
      Cut cut, co_await ReadCurrentCut(context_, root.ok() ? ToCut((*root)->cut()) : Cut()));
  for (const auto& [log, entry] : cut) {
    *progress_.add_cut() = entry;
  }
  co_return cut;
}

Task<Status> FsckPass::Check() {
  DEED_CO_ASSIGN_OR_RETURN(const Cut cut, co_await PrepareComparison());
  if (mode() == pb::FsckCheckpoint::CORRECT) {
    if (index_.root == nullptr) {
      co_return Status();
    }
    correction_.emplace(context_.pool, index_.state.committed_round() + 1, IndexTuning());
  }
  DEED_CO_RETURN_IF_ERROR(co_await Trace(cut));
  // A repair may need the older checkpoints and segments that are condemned already.
  if (summary_.has_unregistered_log || context_.survey.PreventsRebuild() ||
      !summary_.unreadable_namespaces.empty()) {
    progress_.set_is_unsafe(true);
  }
  is_comparable_ = index_.root != nullptr && summary_.IsComplete();
  if (is_comparable_) {
    AddIndexInputs(index_, std::move(pending_corrections_), merger_);
  }
  const auto check = [&](std::vector<MergedEntry> batch) {
    return CheckBatch(std::move(batch), cut);
  };
  DEED_CO_RETURN_IF_ERROR(co_await counts_.Merge(merger_, "checking objects", check));
  DEED_CO_RETURN_IF_ERROR(CheckIndexWasRead());
  DEED_CO_RETURN_IF_ERROR(co_await CompleteReport());
  co_return correction_ && !needs_replacement() ? co_await SubmitCorrection() : Status();
}

Task<Status> FsckPass::CompleteReport() {
  for (const std::string& object_id : progress_.invalid_ids()) {
    problems_.Add(object_id, FsckProblemKind::kMissingObject, "the object id is invalid");
  }
  FsckReport& report = context_.report;
  report.namespace_count = std::ranges::count(summary_.namespace_names, 0U, GetShardNumber);
  report.part_count = summary_.part_count;
  report.logical_bytes = summary_.logical_bytes;
  report.object_count = progress_.reachable_object_count();
  if (is_comparable_) {
    report.compared_round = index_.state.committed_round();
  }
  co_return co_await problems_.ReportWithParts(summary_.namespace_names, SweepScope::kPool);
}

// Returns the cut to trace at. Without a readable index, the present one needs the fewest reads.
Task<Result<Cut>> FsckPass::PrepareComparison() {
  if (!index_.state.has_index() && index_.state.committed_round() == 0 &&
      !context_.survey.is_state_damaged) {
    co_return Cut();  // The first round needs every checkpoint.
  }
  if (index_.state.has_index()) {
    const Status status = co_await ReadIndex();
    if (status.ok()) {
      co_return ToCut(index_.root->cut());
    }
    DEED_CO_RETURN_IF_ERROR(AddIndexDamage(status));
  }
  co_return co_await ReadCurrentCut(context_, {});
}

Task<Status> FsckPass::ReadIndex() {
  DEED_CO_ASSIGN_OR_RETURN(
      pending_corrections_,
      co_await ReadCorrections(context_.pool, index_.state, context_.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(index_.root, co_await ReadRoot());
  context_.is_merged_in_slices =
      !index_.root->tiers().empty() ||
      CountEntries(index_.root->base()) > IndexTuning().min_slice_entry_count;
  co_return Status();
}

Task<Status> FsckPass::CheckBatch(std::vector<MergedEntry> batch, const Cut& cut) {
  DEED_CO_RETURN_IF_ERROR(CheckIndexWasRead());
  for (const MergedEntry& entry : batch) {
    if (is_comparable_ && CompareWithIndex(entry, !correction_, problems_)) {
      progress_.set_is_unsafe(true);
    }
  }
  if (correction_ && !needs_replacement()) {
    DEED_CO_RETURN_IF_ERROR(co_await AddToCorrection(batch, cut));
  }
  progress_.set_reachable_object_count(progress_.reachable_object_count() +
                                       std::ranges::count_if(batch, IsReachable));
  co_return co_await CheckObjectsExist(context_, batch, problems_);
}

Task<Status> FsckPass::AddToCorrection(const std::vector<MergedEntry>& batch, const Cut& cut) {
  std::vector<IndexEntry> entries;
  for (const MergedEntry& entry : batch) {
    if (const auto change = GetCorrection(entry, index_.state.committed_round(), cut)) {
      entries.push_back({entry.object_id, *change});
      // Added bytes would offer a blob for deduplication (S17c).
      progress_.set_has_deficit(progress_.has_deficit() || change->referenced_bytes > 0);
    }
  }
  co_return co_await correction_->Add(std::move(entries), context_.GetDeadline());
}

Task<Result<pb::IndexRoot>> FsckPass::FlushCorrection() {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Tier tier,
                           co_await correction_->Finish(context_.GetDeadline()));
  pb::IndexRoot root;
  *root.mutable_base() = resumed_correction_;
  root.mutable_base()->MergeFrom(tier);
  co_return root;
}

Task<Status> FsckPass::SubmitCorrection() {
  DEED_CO_ASSIGN_OR_RETURN(const pb::IndexRoot root, co_await FlushCorrection());
  if (root.base().runs().empty()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const pb::CollectorObject name,
      co_await WriteIndexRoot(context_.pool, index_.state.committed_round() + 1, root,
                              context_.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_submitted,
                           co_await lease_.SubmitCorrection(name, index_.state));
  is_correction_refused_ = !is_submitted;
  context_.pool.runtime.Count<"fsck.corrections">(is_submitted ? 1 : 0);
  co_return Status();
}

// The comparison ends at the first run that the merger has skipped.
Status FsckPass::CheckIndexWasRead() {
  return !merger_.skipped_error().ok() && std::exchange(is_comparable_, false)
             ? AddIndexDamage(merger_.skipped_error())
             : Status();
}

Status FsckPass::AddIndexDamage(const Status& error) {
  progress_.set_is_unsafe(true);
  return context_.AddDamage(error, {.kind = FsckProblemKind::kUnreadableIndex});
}

}  // namespace deed
