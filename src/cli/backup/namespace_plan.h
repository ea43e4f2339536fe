#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "cli/backup/destination.h"

namespace deed {

// A version of the source that the previous backup lacks.
struct AddedPart {
  std::string name;
  std::string version;
  std::string version_digest;  // Binary. It identifies the version within the source's pool.
  uint64_t size = 0;
  uint64_t manifest_bytes = 0;  // Of its copy. It is set when the part is staged.
};

// The difference between a view of the source and its namespace in the destination.
struct NamespacePlan {
  bool has_changes() const { return !added_parts.empty() || !removed_names.empty(); }

  std::string namespace_name;
  std::vector<AddedPart> added_parts;
  std::vector<std::string> removed_names;
  uint64_t kept_part_count = 0;
  std::string version_digests;  // Those of all parts of the view, concatenated.
  uint64_t size_bytes = 0;      // Of all parts of the view.
};

// Fails with kPreconditionFailed if the destination's namespace has a part that no backup bound.
Result<NamespacePlan> PlanNamespace(const PoolReader& source, const View& view,
                                    const PoolReader& destination);

// Returns the mutation that tells later runs which versions the namespace has. It must commit
// together with the changes of `plan`.
Result<Put> CreateVersionRecord(const Destination& destination, const NamespacePlan& plan);

}  // namespace deed
