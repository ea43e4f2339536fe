#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "backup/destination.h"
#include "deed/changes.h"
#include "runtime/hash.h"

namespace deed {

struct ListedPart {
  std::string name;
  std::string version;
  std::string manifest_id;
  uint64_t size = 0;
  uint64_t sequence = 0;
};

// A part of the previous backup.
struct StoredPart : ListedPart {
  OperationId operation_id;
};

// A part of the destination; see content_reuse.h.
struct BasePart {
  std::string namespace_name;
  std::string name;
};

struct StagedCopy {
  uint64_t manifest_bytes = 0;
  uint64_t reused_bytes = 0;  // Of the files that it has taken from its base.
  bool is_resumed = false;    // It existed already.
};

// A version of the source that the previous backup lacks.
struct AddedPart : ListedPart {
  std::string version_digest;  // Binary. It identifies the version within the source's pool.
  std::optional<std::string> replaced_version = {};  // In the destination.
  std::optional<BasePart> base = {};
  std::optional<StagedCopy> staged = {};  // A marker of an import has none.
};

// A part of the previous backup that is the copy of the view's version.
struct KeptPart {
  std::string name;
  std::string version_digest;
  OperationId operation_id;  // It has bound the copy.
};

// The difference between a view of the source and its namespace in the destination.
struct NamespacePlan {
  bool has_changes() const {
    return !added_parts.empty() || !removed_parts.empty() || changes_properties();
  }
  bool changes_properties() const { return properties != stored_properties || changes_deletion; }

  std::string namespace_name;
  // The namespace is one of kMarkerNamespaces. Only the names of its parts have a meaning, so they
  // all have one version digest, and it needs no version record.
  bool has_import_markers = false;
  std::vector<AddedPart> added_parts;
  std::vector<RemovedPart> removed_parts;  // With their versions in the destination.
  std::vector<KeptPart> kept_parts;
  std::vector<StoredPart> stored_parts;  // SelectBaseParts frees them.
  uint64_t size_bytes = 0;               // Of all parts of the view.
  uint64_t stored_part_count = 0;
  // Those of the destination's parts with a TTL, which its servers may remove at any time.
  std::set<std::string> expiring_names;
  Sha256Digest stored_digest = {};  // Of the names and versions of its other parts.
  std::optional<NamespaceProperties> properties = {};  // Of the view.
  std::optional<NamespaceProperties> stored_properties = {};
  // Neither side has properties, and the destination must be deleted or created again.
  bool changes_deletion = false;
};

std::string ComputeVersionDigest(const std::string& namespace_name, const PartInfo& info);

// Returns a plan for each view. Fails with kPreconditionFailed if one of these namespaces of the
// destination has a part that no backup bound. `has_all_views` is set for a run without a prefix.
Task<Result<std::vector<NamespacePlan>>> PlanNamespaces(const NodeClient& source,
                                                        const std::vector<View>& views,
                                                        bool has_all_views,
                                                        const NodeClient& destination,
                                                        size_t concurrency);

// Fails with kPreconditionFailed if the destination's namespace has changed since `plan` was made,
// other than by the end of a TTL.
Task<Status> CheckPlanIsCurrent(const NodeClient& destination, const NamespacePlan& plan);

// Fails likewise unless `snapshot_name`, a later snapshot of that namespace, has only those parts.
// The snapshot's own owners cannot show that, since it binds all parts anew.
Task<Status> CheckSnapshotOfPlan(const NodeClient& destination, const NamespacePlan& plan,
                                 const std::string& snapshot_name);

// Returns the mutation that tells later runs which versions the namespace has. It must commit
// together with the changes of `plan`, as `operation_id`. `rebinds_kept_parts` is set if that
// operation binds all parts anew.
Task<Result<Put>> CreateVersionRecord(const Destination& destination, const NamespacePlan& plan,
                                      const OperationId& operation_id, bool rebinds_kept_parts);

// Replaces that record after other operations have made the changes of `plan`.
Task<Status> RewriteVersionRecord(const Destination& destination, const NamespacePlan& plan);

}  // namespace deed
