// The record that ends an intent (S40). Nothing here performs I/O.
#pragma once

#include <cstddef>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/namespace_state.h"
#include "format/change.h"
#include "format/shards.pb.h"

namespace deed {

// Owns all that planning reads, so it may move to a worker thread.
struct ResolutionInput {
  pb::Change header;  // With the shard, its term and the time.
  PartTable parts;
  uint64_t last_index = 0;
  pb::Intent intent;
  bool is_committed = false;
  size_t max_parts_per_change = 0;
  PartnerTable partners = {};  // Needed only if the intent has partners.
                               // Shared with a worker thread, which requires that it has no cache.
  std::shared_ptr<BlockSet> blocks = std::make_shared<BlockSet>();
};

// Returns true if planning and appending the record takes at most a few milliseconds.
bool IsSmallResolution(const ResolutionInput& input);

// The last change removes the intent. Returns none if `input.blocks` is incomplete.
std::vector<Change> PlanResolution(const ResolutionInput& input);

struct ResolvedState {
  NamespaceState state;
  pb::MemoryResolution resolution = {};
};

// Returns a copy of `state` in which the committed `try_ids` are resolved, or nullopt if
// it has none of their intents. No leader has the positions that this adds, nor their history.
// With `keeps_key_order`, it omits a try that must follow an intent outside `try_ids` (S142).
Result<std::optional<ResolvedState>> ResolveInMemory(const std::string& shard_name,
                                                     const NamespaceState& state,
                                                     const std::set<uint64_t>& try_ids,
                                                     bool keeps_key_order,
                                                     const std::shared_ptr<BlockSet>& blocks);

}  // namespace deed
