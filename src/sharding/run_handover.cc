#include "sharding/run_handover.h"

#include <algorithm>

#include "base/errors.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"

namespace deed {

Status PassRuns(const ShardId& source, const pb::ShardMap& source_map, RunTargets targets,
                std::string_view delimiter, ShareMap& shares) {
  const pb::RunSet& runs = shares.at(source).locked.run_set();
  if (runs.runs().empty()) {
    return {};
  }
  if (std::ranges::any_of(runs.runs(), [&](const pb::CatalogRun& run) {
        return run.inheritance().is_narrowed() &&
               run.inheritance().shard_key_delimiter() != delimiter;
      })) {
    return MakeError(StatusCode::kUnavailable,
                     "the runs that the previous delimiter has divided must be rewritten first");
  }
  const HashRange source_range = GetHashRange(source_map, GetShardNumber(source.namespace_name()));
  for (const uint32_t number : GetShardNumbers(targets.map, GetCurrentGeneration(targets.map))) {
    pb::Intent& intent = shares.at(ShardId(GetShardName(targets.namespace_name, number))).intent;
    const int run_count = intent.inherited().runs_size();
    InheritRuns(runs, source_range, GetHashRange(targets.map, number), delimiter,
                *intent.mutable_inherited());
    if (intent.inherited().runs_size() > run_count) {
      intent.add_source_shards(source.namespace_name());
    }
  }
  return {};
}

}  // namespace deed
