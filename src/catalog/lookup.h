// A lookup resolves many names of one shard in one request (S64). Nothing here performs I/O.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "catalog/shard_control.h"

namespace deed {

inline constexpr int kMaxLookupNameCount = 256;

// `known_part` is the caller's copy of the part with `name`, or null.
void AddLookupEntry(const std::string& name, const SerializedPart* known_part,
                    pb::LookupRequest& lookup);

// Returns one result for each entry. `control` is that of `state`.
pb::Reply AnswerLookup(const NamespaceState& state, const ShardControl& control,
                       const pb::LookupRequest& lookup, BlockSet& blocks);

}  // namespace deed
