// The durable progress of the restores into one target (S90). See journal/restore-progress.md.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "deed/transaction.h"
#include "deed/view.h"
#include "format/restore.pb.h"
#include "format/shards.pb.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

class NodeCore;
struct ShardDrops;

// Its parts have no files. Their attributes are the records.
inline constexpr const char* kRestoreNamespace = ".deed-restore";

// Returns the pool id in the form that a TokenCodec takes.
std::string GetPoolIdBytes(const NodeCore& core);

// Returns the `before` or the `time_ms` of `request` as text, which is empty for a revision.
std::string FormatSelector(const RestoreRequest& request);

// `drops` are those of kRestoreNamespace. The result changes when a repair discards its records.
uint64_t GetRestoreRecordGeneration(const ShardDrops& drops);
// Returns the prefix of the names of all parts of the record of `target_namespace`.
std::string GetRestoreGuardName(const std::string& pool_id_bytes, uint64_t generation,
                                const std::string& target_namespace);
// `part` must have its attributes. Any other part of a record than a run gives an empty run.
Result<pb::RestoreRun> ParseRestoreRun(const PartInfo& part);
// S151: returns the transaction after which each restart that has not stored its offset compares
// its sequences again.
std::vector<Mutation> CreateImportNotice(const std::string& guard_name);

// The record of a target consists of one run for each call, and of a guard, which changes whenever
// a call registers its run. Each transaction of a restore extends its own run, and requires the
// versions of the guard and of the runs that concern it. So it commits only if its plan is still
// right. An *independent* undo replaces undo guards instead, so that those of different drops do
// not refuse each other. A further part never changes, so its version tells the record from one
// that was freed.
class RestoreRecord {
 public:
  struct NameHistory {
    const pb::RestoreRun* run = nullptr;      // The latest that has processed the name, if any.
    const pb::RestoreRun* restart = nullptr;  // Instead: it has forgotten all runs for the name.
  };

  // `core` and `request` must outlive the record.
  RestoreRecord(Runtime& runtime, NodeCore& core, const RestoreRequest& request);

  // Reads the guard and the runs at one instant. It ignores those from before a repair that may
  // have discarded a part of their progress.
  Task<Status> Load();

  // Returns the `revision` and the times that an earlier request has found for the same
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
  Task<Result<std::vector<NameHistory>>> FindHistories(std::span<const PartInfo> parts,
                                                       bool is_last_page);

  // S102: if the run is new, or a restore of another state may have bound parts in its range since
  // the previous call, returns the least name from which the caller must check the target.
  Task<Result<std::optional<std::string>>> StartTargetCheck();

  // Identifies the restored state in the restore history of the target (S175).
  uint64_t ComputeStateDigest() const;
  // Identifies the record in the restore history of the target. Requires is_registered().
  uint64_t ComputeId() const;
  // Returns that id for the current record of `target_namespace`, or 0 if there is none.
  Task<Result<uint64_t>> ReadId(std::string target_namespace) const;
  // Returns true if the record of another target has a run of this state that may overlap this one.
  Task<Result<bool>> HasRunOfState(std::string target_namespace) const;
  // Returns a check that has found no part in the target that the state lacks, unless a run of
  // another state has advanced since.
  std::optional<pb::RestoreRun::CheckedTarget> FindCheckedTarget() const;
  // `revision` must be later than the last Load. The next transaction stores it.
  void RecordCheckedTarget(std::string revision, bool was_empty);
  // Discards the check of this request. Returns true if there was one.
  bool ForgetCheckedTarget() { return !std::exchange(checked_target_, {}).revision().empty(); }
  // For the registration and the next transaction. Required after each SelectRun.
  void set_undoes_drop(bool undoes_drop) { run_.set_undoes_drop(undoes_drop); }

  // Returns the latest other restart of this state that has processed a part, or null. It is valid
  // until the next Load.
  const pb::RestoreRun* FindEarlierRestart() const;
  // Returns the `prefix_digest` of each other restart of this state that has processed a part.
  std::vector<uint64_t> FindRestartedPrefixes() const;
  // Returns true if the next transaction is the first of a restart that adds no sequence offset.
  bool FixesZeroOffset() const {
    return run_.restarts() && run_.part_count() == 0 && run_.sequence_offset() == 0;
  }
  // Changes whenever a run of another state is extended.
  uint64_t ComputeConflictingRunsDigest() const;
  // Changes with each commit of CreateImportNotice.
  std::string GetImportNoticeVersion() const;
  // Returns true if a restart of another state of the source namespace is registered.
  bool HasOtherRestartFromSource() const;
  // The states of the source namespace up to `index` may be those of other tables, and 0 means
  // none. The former names in `target_properties` show which of them are those of the target's
  // table. Required after each Load that gives such a restart, if this run has processed no part.
  void SetSourceHistory(uint64_t index, pb::Properties target_properties) {
    max_index_of_earlier_table_ = index;
    target_properties_ = std::move(target_properties);
  }
  // Returns the restarts that have processed a part of a state that may be of another table.
  std::vector<pb::RestoreRun> FindRestartsOfOtherTables() const;
  // For a run that has processed no part. Required after each SelectRun.
  void set_sequence_offset(uint64_t offset) { run_.set_sequence_offset(offset); }
  void set_comparison_index(uint64_t index) { run_.set_comparison_index(index); }

  // A run must be registered, and the record loaded after that, before its first transaction.
  bool is_registered() const {
    return versions_.contains(run_name_) && versions_.contains(guard_name_) &&
           versions_.contains(id_name_) && versions_.contains(GetUndoGuardName());
  }
  std::vector<Mutation> CreateRegistration() const;

  // Returns the first mutations of the transaction that processes the next `parts`. One of them is
  // refused if the record has changed in a way that concerns it.
  std::vector<Mutation> CreateMutations(std::span<const PartInfo> parts, bool is_last,
                                        uint64_t attributes_digest) const;
  // `outcome` is the commit of that transaction. Returns the number of its parts that are records.
  size_t RecordCommit(std::span<const PartInfo> parts, bool is_last, uint64_t attributes_digest,
                      const Outcome& outcome);

 private:
  struct StoredRun {
    std::string name;
    pb::RestoreRun run;
  };

  void SelectGeneration(uint64_t generation);
  std::string GetGuardName(const std::string& target_namespace) const;
  // All independent undos replace it, and all other runs require it.
  std::string GetUndoGuardName() const { return guard_name_ + "-undo"; }
  // Returns the guards of this run's state and key if it is an independent undo, and otherwise
  // none. Such an undo shares no row with that of another drop, and does not check the target.
  std::set<std::string> GetOwnGuardNames() const;
  Task<Status> LoadParts();
  bool IsEarlierRestart(const StoredRun& stored) const;
  // Returns true if both runs are restarts whose sequences may be equal.
  bool MayShareSequences(const pb::RestoreRun& run) const;
  // Returns true if `run` may bind the rows of this run's parts under other names.
  bool IsConflicting(const pb::RestoreRun& run) const;
  Result<pb::RestoreRun> CreateRun(const RestoreReport& point, pb::DropFence fence) const;
  Task<Result<const StoredRun*>> FindContinuedRun();
  Task<Result<bool>> ShouldRequireProcessedNames();
  // Returns those of `parts` that `run` is to process, and the number that it has processed. They
  // must all have its prefix.
  Task<Result<std::pair<std::span<const PartInfo>, size_t>>> LocateRun(
      const pb::RestoreRun& run, std::span<const PartInfo> parts, bool is_last_page);
  // Returns the number of `parts` that `run` has processed, if it has the listing of this run. The
  // comparison of their counts saves the search for a name.
  std::optional<size_t> CountProcessedParts(const pb::RestoreRun& run,
                                            std::span<const PartInfo> parts, bool is_last_page);
  // Returns the name with `digest` in the state of `run`, whose prefix is `prefix`.
  Task<Result<std::string>> FindName(const pb::RestoreRun& run, std::string prefix,
                                     uint64_t digest);
  Task<Result<std::string>> FindLowerBound(const pb::RestoreRun& run, std::string prefix);
  std::string EncodeRevision(const pb::RestoreRun& run, const std::string& prefix) const;

  Runtime& runtime_;
  NodeCore& core_;
  const RestoreRequest& request_;
  const std::string pool_id_;
  uint64_t generation_ = 0;  // It changes when a repair discards records of kRestoreNamespace.
  std::string guard_name_;   // The prefix of the names of the runs.
  std::string id_name_;
  std::map<std::string, std::string> versions_;  // Of all its parts, by name.
  std::vector<StoredRun> runs_;                  // Newest first.
  std::vector<StoredRun> unstarted_runs_;  // They are only registered, and have no `sequence`.
  std::set<std::string> undo_run_names_;   // Of the runs that are stored with `undoes_drop`.
  pb::RestoreRun::CheckedTarget checked_target_;  // By this request.
  pb::RestoreRun run_;
  std::string run_name_;
  bool is_run_stored_ = false;
  uint64_t max_index_of_earlier_table_ = 0;
  pb::Properties target_properties_;
  std::string last_name_;                  // That `run_` has processed.
  std::map<uint64_t, std::string> names_;  // By digest.
};

}  // namespace deed
