// Reading the parts and the catalog runs of a shard, while its leader keeps replacing those runs.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "fsck/fsck_context.h"
#include "replica/replica_loader.h"

namespace deed {

// Returns the table to scan after the name `last_name`, given the loader's current state.
using TableSelector = std::function<Result<PartTable>(const std::string& last_name)>;

// Visits the bound and the internal parts of the shard that `loader` has loaded, in name order. If
// a run is missing, it refreshes `loader`, and continues after the last visited name. Fails with
// kCorrupt if the new state needs that run too (S114). With `includes_dropped`, the parts of the
// detached drops of the last state follow, in batches that may be empty.
Task<Status> ScanShardParts(FsckContext& context, ReplicaLoader& loader, bool includes_dropped,
                            CatalogReader::BatchVisitor visit, TableSelector select_table = nullptr,
                            std::function<void(std::string_view)> on_shadow = nullptr);

// Refreshes `loader`. Returns null for an absent name.
Task<Result<PartPointer>> ReadCurrentPart(FsckContext& context, ReplicaLoader& loader,
                                          std::string name);

// Returns the runs of `state`, including those that its control parts list.
std::vector<CatalogRunPointer> ListReferencedRuns(const NamespaceState& state);

// Reads one copy whole. Fails with kCorrupt or kMissingObject if it is damaged.
Task<Status> VerifyRunCopy(FsckContext& context, const pb::CatalogRun& run, int copy_index);

FsckProblem DescribeDamagedCopy(const std::string& namespace_name, const std::string& object_key,
                                const std::string& cause);

// Returns the corrupt copies of `runs`. The trace reports those that are missing.
Task<Result<std::vector<FsckProblem>>> VerifyCatalogRuns(FsckContext& context,
                                                         std::vector<CatalogRunPointer> runs,
                                                         std::string namespace_name);

}  // namespace deed
