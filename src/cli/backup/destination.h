// The pool that receives a backup. docs/backup.md describes the state that it keeps there.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/backup/pool_reader.h"

namespace deed {

inline constexpr const char* kBackupNamespace = ".deed-backup";
// The start of the owner of every part that a backup binds.
inline constexpr const char* kBackupOwnerPrefix = "deed-backup-";

bool IsBackupNamespace(std::string_view namespace_name);
// Returns the namespace in which the next state of `namespace_name` can be assembled.
std::string GetAssemblyNamespace(std::string_view namespace_name);
// Returns the name in kBackupNamespace of the verified copy of a source version.
std::string GetStagedName(std::string_view version_digest);

struct StagedCopy {
  bool is_copied = false;       // Otherwise it was staged already.
  uint64_t manifest_bytes = 0;  // With its attributes.
};

// Thread-safe after Claim.
class Destination {
 public:
  explicit Destination(PoolReader pool) : pool_(pool) {}

  // Makes this run the only one whose CommitFenced succeeds. Fails with kPreconditionFailed unless
  // the pool is unused or a backup of `source_pool_id`.
  Status Claim(const std::string& source_pool_id);

  // Copies a version of the source to its staged name, unless an earlier run has. It binds that
  // name only after it has read the copy back and compared it with the source's manifest. It is
  // safe to repeat. An error of `on_bytes` ends it.
  Result<StagedCopy> StagePart(const PoolReader& source, const PartRequest& request,
                               std::string_view version_digest,
                               const std::function<Status(uint64_t)>& on_bytes) const;

  // Returns a mutation that replaces the part `name` of kBackupNamespace with one file.
  Result<Put> CreateRecord(std::string name, std::string_view path, std::string_view content) const;

  // Fails with kPreconditionFailed if it is refused, as it is after a later run's Claim.
  Status CommitFenced(std::vector<Mutation> mutations) const;

  // Stores `report`, and removes the staged parts and the assembled states of all runs.
  Status CompleteRun(std::string_view report) const;

  const PoolReader& pool() const { return pool_; }

 private:
  // An unresolved outcome is a transient error.
  Result<Outcome> TryCommit(Transaction transaction) const;
  // Repeats an unresolved transaction with the same operation id.
  Result<Outcome> Commit(std::vector<Mutation> mutations) const;

  const PoolReader pool_;
  std::string claim_version_;
};

}  // namespace deed
