#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "format/serialized_part.h"
#include "format/shards.pb.h"
#include "pool/shard_id.h"

namespace deed {

// The share of one shard in one try, at the coordinator. Each step sets one group of fields.
struct ShardShare {
  bool is_lock_deferred() const { return !expected_versions.empty(); }

  uint32_t generation = 0;
  pb::ShardRequest::Lock lock;
  std::vector<std::string> expected_versions;  // Of the names of `lock`. See DeferLocks.

  pb::ShardReply locked;
  std::vector<PartPointer> read_parts;
  std::vector<PartPointer> proven_parts;  // Of an earlier lock, if `lock.skips_proof` is set.

  pb::Intent intent;
  std::vector<PartPointer> staged_parts;

  pb::Version first_version;
};

using ShareMap = std::map<ShardId, ShardShare>;
using NamespaceMaps = std::map<std::string, pb::ShardMap>;

}  // namespace deed
