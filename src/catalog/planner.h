// Evaluation of a transaction against the states of its namespaces (S12).
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "catalog/mutated_namespaces.h"
#include "catalog/namespace_state.h"
#include "format/change.h"
#include "format/peer.pb.h"

namespace deed {

struct PlannerInput {
  struct Namespace {
    uint64_t term = 0;
    std::shared_ptr<const NamespaceState> state;
  };

  std::string home;
  // The home, every mutated namespace, and the source of each copy that `copied_parts` lacks.
  std::map<std::string, Namespace> namespaces;
  // By mutation index: the source parts of a copy whose source has another leader.
  std::map<int, std::vector<PartPointer>> copied_parts;
  uint64_t time_ms = 0;
  int max_parts_per_change = 0;
};

// Returns about the number of parts that `operation` adds or removes. It may stop counting above
// `input.max_parts_per_change`.
size_t CountAffectedParts(const pb::Operation& operation, const PlannerInput& input);

// Returns the changes of the record that executes `operation`. The last one holds the receipt, and
// is the only one if the operation is refused.
std::vector<Change> PlanOperation(const pb::Operation& operation, const PlannerInput& input);

}  // namespace deed
