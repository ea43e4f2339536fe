// The pool that receives a backup. docs/backup.md describes the state that it keeps there.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/backup/pool_reader.h"

namespace deed {

inline constexpr const char* kBackupNamespace = ".deed-backup";
inline constexpr const char* kClaimName = "claim";  // In kBackupNamespace.
// In kBackupNamespace. A run of any version drops these parts when it completes.
inline constexpr const char* kStagedPrefix = "staged/";
// The start of the owner of every part that a backup binds.
inline constexpr const char* kBackupOwnerPrefix = "deed-backup-";

// Fails with kPreconditionFailed unless a backup has bound the part.
Status CheckBackupOwner(const PartInfo& info);
// Returns a permanent drop of the namespace that is refused unless a backup has bound all its
// parts.
Drop CreateOwnPartsDrop(std::string namespace_name);
bool IsBackupNamespace(std::string_view namespace_name);
// Returns the namespace in which the next state of `namespace_name` can be assembled.
std::string GetAssemblyNamespace(std::string_view namespace_name);
// Returns the name in kBackupNamespace of the verified copy of a source version.
std::string GetStagedName(std::string_view version_digest);

// A copy of a pool's objects has the same id as the pool, and differs in the other fields.
struct SourceIdentity {
  std::string pool_id;
  std::string url;
  std::string endpoint;
  // The canonical path of --dir, if that supplied `endpoint`. Each start of its cluster changes the
  // endpoint.
  std::string cluster_directory;
};

struct StagedCopy {
  bool is_copied = false;       // Otherwise it was staged already.
  uint64_t manifest_bytes = 0;  // With its attributes.
};

// Thread-safe, except for Claim and RecordSourceMarker.
class Destination {
 public:
  explicit Destination(PoolReader pool) : pool_(pool) {}

  // Makes this run the only one whose CommitFenced succeeds. Fails with kPreconditionFailed unless
  // the pool is unused or a backup of `source`. With `adopts`, it also accepts a backup from
  // another location of that pool, and one that has lost its claim. `check_settings` must accept a
  // pool that has no claim, and `check_marker` the result of GetSourceMarker. A refusal changes
  // nothing.
  Status Claim(const SourceIdentity& source, bool adopts,
               const std::function<Status()>& check_settings,
               const std::function<Status()>& check_marker);
  // Fails with kPreconditionFailed after a later run's Claim.
  Status CheckClaim() const;

  // Returns the name of the marker that follows the backup's state in the history of its source;
  // see source_markers.h. It is empty if no run has recorded one.
  std::string GetSourceMarker() const;
  // Replaces that name. Fails like CommitFenced.
  Status RecordSourceMarker(const std::string& marker_name);

  // Copies a version of the source to its staged name, unless an earlier run has. It binds that
  // name only after it has read the copy back and compared it with the source's manifest. It is
  // safe to repeat. An error of `on_bytes` ends it.
  Result<StagedCopy> StagePart(const PoolReader& source, const PartRequest& request,
                               std::string_view version_digest,
                               const std::function<Status(uint64_t)>& on_bytes) const;

  // Returns a mutation that replaces the part `name` of kBackupNamespace with one file.
  Result<Put> CreateRecord(std::string name, std::string_view path, std::string_view content) const;

  // Fails with kPreconditionFailed if it is refused, as it is after a later run's Claim.
  Status CommitFenced(std::vector<Mutation> mutations,
                      std::optional<OperationId> operation_id = std::nullopt) const;

  // Stores `report`, and removes the staged parts and the assembled states of all runs, and the
  // markers of imports that a run of version 0.3 has copied.
  Status CompleteRun(std::string_view report) const;

  const PoolReader& pool() const { return pool_; }

 private:
  Status CheckUnclaimedPool(bool adopts) const;
  Result<Put> CreateClaim(std::optional<std::string> if_version) const;
  Status RemoveImportMarkers() const;
  // An unresolved outcome is a transient error.
  Result<Outcome> TryCommit(Transaction transaction) const;
  // Repeats an unresolved transaction with the same operation id.
  Result<Outcome> Commit(std::vector<Mutation> mutations,
                         std::optional<OperationId> operation_id = std::nullopt) const;

  const PoolReader pool_;
  Attributes claim_attributes_;
  std::string claim_version_;
};

}  // namespace deed
