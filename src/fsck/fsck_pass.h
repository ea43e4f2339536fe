#pragma once

#include <optional>
#include <string>
#include <vector>

#include "fsck/fsck_index.h"
#include "fsck/fsck_lease.h"
#include "gc/index_rebuild.h"

namespace deed {

// One listing, trace and merge, which checks, corrects or replaces the pinned index.
class FsckPass {
 public:
  // `start` is a stored checkpoint, or has only `state` and `mode`. Unless `is_pinned`, the
  // pass writes no temporary run and no checkpoint.
  FsckPass(FsckContext& context, FsckLease& lease, pb::FsckCheckpoint start, bool is_pinned);

  // After a transient error, the lease keeps its checkpoint.
  Task<Status> Run();

  pb::FsckCheckpoint::Mode mode() const { return progress_.mode(); }
  // After a pass that corrects: returns true if it has found damage that no correction removes.
  bool needs_replacement() const {
    return !is_comparable_ || progress_.is_unsafe() || progress_.has_deficit();
  }
  // Returns true if the pin was lost, or another run submitted its correction first.
  bool is_correction_refused() const { return is_correction_refused_; }
  // Returns true if the collector could delete a reachable object.
  bool is_unsafe() const { return counts_.progress().is_unsafe(); }
  // Returns true if another run may have continued this pass, and deleted its temporary runs.
  bool has_used_checkpoint() const { return has_used_checkpoint_; }
  const pb::CollectorObject& index_name() const { return index_.state.index(); }
  std::vector<std::string> TakeNamespaceNames() { return std::move(summary_.namespace_names); }

 private:
  Task<> SaveCheckpoints();
  Task<Status> SaveCheckpoint();
  Task<Status> Trace(const Cut& cut);
  Task<Result<IndexRootPointer>> ReadRoot();

  Task<Status> Replace();
  Task<Result<Cut>> PrepareReplacement();

  Task<Status> Check();
  Task<Result<Cut>> PrepareComparison();
  Task<Status> ReadIndex();
  Task<Status> CompleteReport();
  Task<Status> CheckBatch(std::vector<MergedEntry> batch, const Cut& cut);
  Task<Status> AddToCorrection(const std::vector<MergedEntry>& batch, const Cut& cut);
  Task<Result<pb::IndexRoot>> FlushCorrection();
  Task<Status> SubmitCorrection();
  Status CheckIndexWasRead();
  Status AddIndexDamage(const Status& error);

  FsckContext& context_;
  FsckLease& lease_;
  const bool is_pinned_;
  CommittedIndex index_;
  TracedCounts counts_;
  pb::FsckCheckpoint& progress_ = counts_.progress();
  ObjectProblems problems_{context_, *progress_.mutable_problems()};
  TierMerger merger_{context_.runs, kMergeBufferBytes};
  std::optional<IndexRebuild> rebuild_;
  std::vector<pb::Tier> pending_corrections_;
  std::optional<RunWriter> correction_;
  pb::Tier resumed_correction_ = progress_.rebuilt_index().base();
  bool is_correction_refused_ = false;
  TraceSummary summary_;
  bool is_comparable_ = false;
  bool has_used_checkpoint_ = false;
  uint64_t saved_step_count_ = 0;
  // The problems that precede the pass, and that a resumed run finds again.
  uint64_t initial_problem_count_ = 0;
};

}  // namespace deed
