// Visits each part that exists throughout the visit, also if it moves between shards (S155).
//
// Each shard is loaded at its own instant, so a part can leave a shard before its load and enter
// another one after its load. The logs record each such move, so they are read concurrently.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "fsck/fsck_context.h"
#include "replica/replica_loader.h"

namespace deed {

enum class SweepScope : uint8_t {
  kNamedShards,
  kPool,  // Also the shards that were created since the names were found, and the moved parts.
};

struct MovedBatch {
  std::string shard_name;
  std::vector<PartPointer> parts = {};
  std::vector<CatalogRunPointer> runs = {};
};

struct SweepVisitor {
  std::string_view phase = {};  // If it is set, the progress is reported in shards.
  // Adds the problems of a loaded shard to the report.
  std::function<Task<Status>(ReplicaLoader&, const std::string& shard_name)> visit_shard;
  // Returns the problems of `batch`. The sweep reports one for each object that has no other.
  std::function<Task<Result<std::vector<FsckProblem>>>(const MovedBatch& batch)> check_moved;
};

// If the collector deletes a segment or a moved run before it is read, the sweep starts again. It
// fails with kUnavailable after five tries.
Task<Status> SweepShards(FsckContext& context, const std::vector<std::string>& shard_names,
                         SweepScope scope, SweepVisitor visitor);

}  // namespace deed
