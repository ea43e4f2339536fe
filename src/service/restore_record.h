// The durable progress of the restores into one target (S90). See journal/restore-progress.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "deed/transaction.h"
#include "deed/view.h"
#include "format/restore.pb.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;

// Its parts have no files. Their attributes are the records.
inline constexpr const char* kRestoreNamespace = ".deed-restore";

// Returns the pool id in the form that a TokenCodec takes.
std::string GetPoolIdBytes(const NodeCore& core);

// Returns the `before` or the `time_ms` of `request` as text, which is empty for a revision.
std::string FormatSelector(const RestoreRequest& request);

// The record of a target consists of one run for each call, and of a guard, which changes whenever
// a call registers its run. Each transaction of a restore extends its own run, and requires the
// versions of the guard and of the runs that concern it. So it commits only if its plan is still
// right.
class RestoreRecord {
 public:
  struct NameHistory {
    const pb::RestoreRun* run = nullptr;  // The latest that has processed the name, if any.
    bool is_restarted = false;            // A restart has forgotten all runs for the name.
  };

  // What the target is to the state.
  struct Relation {
    bool may_have_successors = false;  // It is the state's own table, and keeps its other parts.
    bool undoes_drop = false;          // See pb::RestoreRun.
    bool has_transferred_source = false;
  };

  // `core` and `request` must outlive the record.
  RestoreRecord(Runtime& runtime, NodeCore& core, const RestoreRequest& request);

  void set_relation(Relation relation) { relation_ = relation; }

  // Reads the guard and the runs at one instant.
  Task<Status> Load();

  // Returns the `revision` and `expiry_time_ms` that an earlier request has found for the same
  // `before` or `time_ms`, if any. Another search may give another revision.
  std::optional<RestoreReport> FindEarlierPoint() const;

  // Selects the run that the request continues, or prepares a new one, which starts at `fence`.
  // Fails if the key of the request belongs to another state. Required after each Load.
  Task<Status> SelectRun(RestoreReport point, pb::DropFence fence);

  const pb::RestoreRun& run() const { return run_; }
  // Returns true if a request of this call has committed a transaction.
  bool is_run_stored() const { return is_run_stored_; }
  bool HasProcessed(std::string_view name) const {
    return run_.is_finished() || name <= last_name_;
  }

  // Returns what other calls have done with `parts`, which must be the next ones of the run. It is
  // valid until the next Load. Fails if a later call has restarted the restore of one of them.
  Task<Result<std::vector<NameHistory>>> FindHistories(std::span<const PartInfo> parts);

  // S102: if the run is new, or a restore of another state may have bound parts in its range since
  // the previous call, returns the least name from which the caller must check the target.
  Task<Result<std::optional<std::string>>> StartTargetCheck();

  // A *conflicting* run may bind the rows of this run's parts under other names. Returns true if
  // one has begun after the restored state.
  bool HasConflictingRunAfterState() const;
  // The same for the undo of a drop after a transfer, whose state has `revision`. Runs belong to
  // the names of their targets, so this searches all records, and may find the run of another
  // table.
  Task<Result<bool>> HasConflictingRunUnderAnyName(std::string revision);
  // Returns a revision at which the target had no part that the state lacks, unless a conflicting
  // run has advanced since.
  std::optional<std::string> FindCheckedRevision() const;
  // `revision` must be later than the last Load. The next transaction stores it.
  void RecordCheckedRevision(std::string revision);

  // A run must be registered, and the record loaded after that, before its first transaction.
  bool is_registered() const {
    return versions_.contains(run_name_) && versions_.contains(guard_name_);
  }
  std::vector<Mutation> CreateRegistration() const;

  // Returns the first mutations of the transaction that processes the next `parts`. One of them is
  // refused if the record has changed in a way that concerns it.
  std::vector<Mutation> CreateMutations(std::span<const PartInfo> parts, bool is_last) const;
  // `outcome` is the commit of that transaction.
  void RecordCommit(std::span<const PartInfo> parts, bool is_last, const Outcome& outcome);

 private:
  struct StoredRun {
    std::string name;
    pb::RestoreRun run;
  };

  // Clears `undoes_drop` in each run whose rows another restore may have bound since their drop.
  void DemoteSupersededUndos();
  bool IsConflicting(const pb::RestoreRun& run) const;
  uint64_t ComputeConflictingRunsDigest() const;
  Result<pb::RestoreRun> CreateRun(const RestoreReport& point, pb::DropFence fence) const;
  Task<Result<const StoredRun*>> FindContinuedRun();
  Task<Result<bool>> ShouldRequireProcessedNames();
  // Returns those of `parts` that `run` is to process, and the number that it has processed. They
  // must all have its prefix.
  Task<Result<std::pair<std::span<const PartInfo>, size_t>>> LocateRun(
      const pb::RestoreRun& run, std::span<const PartInfo> parts);
  // Returns the name with `digest` in the state of `run`, whose prefix is `prefix`.
  Task<Result<std::string>> FindName(const pb::RestoreRun& run, std::string prefix,
                                     uint64_t digest);
  Task<Result<std::string>> FindLowerBound(const pb::RestoreRun& run, std::string prefix);
  std::string EncodeRevision(const pb::RestoreRun& run, const std::string& prefix) const;

  Runtime& runtime_;
  NodeCore& core_;
  const RestoreRequest& request_;
  const std::string pool_id_;
  const std::string guard_name_;                 // The prefix of the names of the runs.
  std::map<std::string, std::string> versions_;  // Of the guard and the runs, by name.
  std::vector<StoredRun> runs_;                  // Newest first.
  std::vector<StoredRun> unstarted_runs_;  // They are only registered, and have no `sequence`.
  Relation relation_;
  pb::RestoreRun::CheckedTarget checked_target_;  // By this request.
  pb::RestoreRun run_;
  std::string run_name_;
  bool is_run_stored_ = false;
  std::string last_name_;                  // That `run_` has processed.
  std::map<uint64_t, std::string> names_;  // By digest.
};

}  // namespace deed
