// The pool that receives a backup. docs/backup.md describes the state that it keeps there.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "backup/backup_options.h"
#include "copy/node_client.h"

namespace deed {

inline constexpr const char* kBackupNamespace = ".deed-backup";
inline constexpr const char* kClaimName = "claim";           // In kBackupNamespace.
inline constexpr const char* kStagedCopyPrefix = "staged/";  // In kBackupNamespace.
// The start of the owner of every part that a backup binds.
inline constexpr const char* kBackupOwnerPrefix = "deed-backup-";

// Fails with kPreconditionFailed unless a backup has bound the part.
Status CheckBackupOwner(const PartInfo& info);
// Returns a permanent drop of the namespace that is refused unless a backup has bound all its
// parts.
Drop CreateOwnPartsDrop(std::string namespace_name);
// Returns false for the namespaces with the state of backups, imports and restores.
bool IsUserNamespace(std::string_view namespace_name);
// Returns the namespace in which the next state of `namespace_name` can be assembled.
std::string GetAssemblyNamespace(std::string_view namespace_name);
// Returns the name in kBackupNamespace of the verified copy of a source version.
std::string GetStagedName(std::string_view version_digest);

// Returns a random id, which is valid in a name.
std::string CreateProcessId(Runtime& runtime);
Status MakeLostClaimError();

// Returns the JSON of the report of the latest complete run, or no bytes if there is none.
Task<Result<std::string>> ReadStoredReport(const NodeClient& pool);

// Likewise for the run whose state the pool has once its stored transactions are committed.
Task<Result<std::string>> ReadReportOfContent(const NodeClient& pool);

// Fails with kPreconditionFailed if the destination has refused the transaction.
Status RequireCommitted(const Result<Outcome>& outcome);

// Returns the version of the only name that the transaction has bound. A refusal is transient.
Result<std::string> GetBoundVersion(const Result<Outcome>& outcome);

// Fails with kPreconditionFailed unless `claim` has the attributes of a claim for the pool
// `pool_id`, and also for its `location` unless `adopts` is set.
Status CheckClaimedSource(Attributes claim, const std::string& pool_id,
                          const SourceLocation& location, bool adopts);

// The same check for the current claim of `pool`.
Task<Status> CheckBackupOfSource(const NodeClient& pool, const NodeClient& source,
                                 const SourceLocation& location);

// The detail of an error that ends with the lease of a view. A takeover restarts the leases (S66),
// so a follower with a short interval can reach the limit of views despite a valid undo period.
struct ViewLimitReached {};

class Destination {
 public:
  // See BackupOptions for `undo_period`.
  Destination(const NodeClient& pool, std::chrono::milliseconds undo_period)
      : pool_(pool), undo_period_(undo_period) {}

  // Makes this run the only one whose CommitFenced succeeds. Fails unless the pool is unused or a
  // backup of `source`, and `source` has the marker that the backup has recorded. See BackupOptions
  // for `adopts`. A refusal changes nothing.
  Task<Status> Claim(const NodeClient& source, const SourceLocation& location, bool adopts);
  // Like Claim, in one transaction with `election`. Returns false if that is refused, or if another
  // run claims the destination meanwhile.
  Task<Result<bool>> ClaimIfElected(const NodeClient& source, const SourceLocation& location,
                                    bool adopts, std::vector<Mutation> election);
  // Like Claim, without a source. Fails unless the pool has a claim or enabled transactions.
  // Without `keeps_backup`, no run claims the pool afterwards.
  Task<Status> ClaimForRecovery(bool keeps_backup);
  // Fails with kPreconditionFailed after a later run's Claim.
  Task<Status> CheckClaim() const;

  // Returns the name of the marker that follows the backup's state in the history of its source;
  // see source_markers.h. It is empty if no run has recorded one.
  std::string GetSourceMarker() const;
  // Replaces that name. Fails like CommitFenced.
  Task<Status> RecordSourceMarker(std::string marker_name);

  // Returns a mutation that replaces the part `name` of kBackupNamespace with one file.
  Task<Result<Put>> CreateRecord(std::string name, std::string path, std::string content) const;

  // Fails with kPreconditionFailed if it is refused, as it is after a later run's Claim.
  Task<Status> CommitFenced(std::vector<Mutation> mutations,
                            std::optional<OperationId> operation_id = std::nullopt) const;
  // The same, but returns the outcome of a refusal for any other reason than a later claim.
  Task<Result<Outcome>> TryCommitFenced(
      std::vector<Mutation> mutations,
      std::optional<OperationId> operation_id = std::nullopt) const;

  // Drops the parts of a namespace of GetAssemblyNamespace. Fails if an exchange has moved the part
  // of another writer there.
  Task<Status> ClearAssembly(std::string namespace_name) const;

  // Keeps the current state of a user's namespace restorable for the undo period. Call it before
  // the switch of that namespace, which may follow a mistaken drop in the source.
  Task<Status> RetainState(std::string namespace_name) const;

  // Commit the result with the transaction after which a recovery yields the state of this run.
  Task<Result<Put>> CreateSwitchedReport(std::string report) const;

  // Stores `report`, and removes the staged parts and the assembled states of all runs.
  Task<Status> CompleteRun(std::string report) const;

  // Removes the claim and all other state of the backup, which must have no pending transaction.
  Task<Status> EndBackup() const;

  const NodeClient& pool() const { return pool_; }
  const std::string& process_id() const { return process_id_; }

 private:
  // Returns false if `claim`, which is the stored one, has changed, or `mutations` are refused.
  Task<Result<bool>> ReplaceClaim(const std::optional<Part>& claim,
                                  std::vector<Mutation> mutations);
  Task<Status> CheckUnclaimedPool(const PoolDescription& source, bool adopts) const;
  Result<Put> CreateClaim(std::optional<std::string> if_version) const;
  Task<Status> RemoveRestoreRecords() const;
  Task<Status> RemoveAssembledStates() const;

  const NodeClient& pool_;
  const std::chrono::milliseconds undo_period_;
  const std::string process_id_ = CreateProcessId(pool_.runtime());
  Attributes claim_attributes_;
  std::string claim_version_;
};

}  // namespace deed
