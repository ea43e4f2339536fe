#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cli/backup/destination.h"
#include "runtime/hash.h"

namespace deed {

// A version of the source that the previous backup lacks.
struct AddedPart {
  std::string name;
  std::string version;
  std::string version_digest;  // Binary. It identifies the version within the source's pool.
  uint64_t size = 0;
  uint64_t manifest_bytes = 0;  // Of its copy. It is set when the part is staged.
  std::optional<std::string> replaced_version = {};  // In the destination.
};

// A part of the previous backup that is the copy of the view's version.
struct KeptPart {
  std::string version_digest;
  OperationId operation_id;  // It has bound the copy.
};

// The difference between a view of the source and its namespace in the destination.
struct NamespacePlan {
  bool has_changes() const { return !added_parts.empty() || !removed_parts.empty(); }

  std::string namespace_name;
  std::vector<AddedPart> added_parts;
  std::vector<RemovedPart> removed_parts;  // With their versions in the destination.
  std::vector<KeptPart> kept_parts;
  uint64_t size_bytes = 0;  // Of all parts of the view.
  uint64_t stored_part_count = 0;
  Sha256Digest stored_digest = {};  // Of the names and versions in the destination.
};

// Fails with kPreconditionFailed if the destination's namespace has a part that no backup bound.
Result<NamespacePlan> PlanNamespace(const PoolReader& source, const View& view,
                                    const PoolReader& destination);

// Fails with kPreconditionFailed if the destination's namespace has changed since `plan` was made.
Status CheckPlanIsCurrent(const PoolReader& destination, const NamespacePlan& plan);

// Fails likewise unless `snapshot_name`, a later snapshot of that namespace, has only those parts.
// The snapshot's own owners cannot show that, since it binds all parts anew.
Status CheckSnapshotOfPlan(const PoolReader& destination, const NamespacePlan& plan,
                           const std::string& snapshot_name);

// Returns the mutation that tells later runs which versions the namespace has. It must commit
// together with the changes of `plan`, as `operation_id`. `rebinds_kept_parts` is set if that
// operation binds all parts anew.
Result<Put> CreateVersionRecord(const Destination& destination, const NamespacePlan& plan,
                                const OperationId& operation_id, bool rebinds_kept_parts);

// Returns, by namespace name, a guard that fails once a run of any version has switched that
// namespace. It stores an empty version record for each of `plans` that has none.
Result<std::map<std::string, Require>> CreateVersionRecordGuards(
    const Destination& destination, const std::vector<NamespacePlan>& plans);

}  // namespace deed
