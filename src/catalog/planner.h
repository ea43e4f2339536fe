// Evaluation of a transaction against the states of its namespaces (S12).
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/draft.h"
#include "catalog/mutated_namespaces.h"
#include "format/change.h"
#include "format/peer.pb.h"

namespace deed {

// Owns all that planning reads, so it may move to a worker thread.
struct PlannerInput {
  std::string home;
  // The home, every mutated namespace, and the source of each copy that `copied_parts` lacks.
  std::map<std::string, NamespaceView> namespaces;
  // By mutation index: the source parts of a copy whose source has another leader.
  std::map<int, std::vector<PartPointer>> copied_parts;
  // The sources of the snapshots in `copied_parts` that were never written, or are deleted.
  std::set<std::string> absent_sources;
  bool exceeds_index_limit = false;  // The offset of a transfer would be too large (S153).
  // The manifests need too much memory. `namespaces` then has only the home.
  bool exceeds_memory_limit = false;
  // Of the parts that it removes, renames, clones or concatenates by name.
  uint64_t max_source_bytes = UINT64_MAX;
  uint64_t time_ms = 0;
  int max_parts_per_change = 0;
  uint64_t max_resolved_bytes = UINT64_MAX;  // Of a part whose files the planner joins.
  std::optional<uint64_t> prior_index = {};  // For the receipt.
  // Shared with a worker thread, which requires that it has no cache.
  std::shared_ptr<BlockSet> blocks = std::make_shared<BlockSet>();
};

// Returns the changes of the record that executes `operation`. The last one holds the receipt, and
// is the only one if the operation is refused. Returns none if `input.blocks` is incomplete.
std::vector<Change> PlanOperation(const pb::Operation& operation, const PlannerInput& input);

// The same for the node's thread. Stops and returns nullopt if planning and appending the record
// would take more than a few milliseconds, or if `input.blocks` is incomplete.
std::optional<std::vector<Change>> PlanSmallOperation(const pb::Operation& operation,
                                                      const PlannerInput& input);

}  // namespace deed
