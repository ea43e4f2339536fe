// The plan by which a split, a join or a transfer passes runs between its shares (S116). No I/O.
#pragma once

#include <string_view>

#include "deed/status.h"
#include "sharding/share.h"

namespace deed {

// The shards of the current generation of `map`.
struct RunTargets {
  std::string_view namespace_name;
  const pb::ShardMap& map;
};

// Adds the runs that the share of `source` has read to the intents of `targets`. `delimiter` gives
// the shard keys of both maps. Fails with kUnavailable if background work must finish first.
Status PassRuns(const ShardId& source, const pb::ShardMap& source_map, RunTargets targets,
                std::string_view delimiter, ShareMap& shares);

}  // namespace deed
