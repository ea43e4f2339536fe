// The rules that decide which objects a round condemns (S18, S24). Performs no I/O.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "gc/index_root.h"
#include "gc/object_change.h"

namespace deed {

struct RoundInput {
  IndexRootPointer parent;
  // Combined, and with their values in the parent. Candidates are included only if the cut is past
  // the announcement in every log.
  std::vector<ObjectChange> changes;
  // The slots of the seals of the retired logs that `changes` refers to.
  std::map<LogId, uint64_t> retired_logs;
};

// All lists are in key order.
struct RoundResult {
  std::vector<IndexEntry> index_deltas;
  // In the form of a GarbageList.
  std::vector<IndexEntry> candidates;
  std::vector<IndexEntry> condemned;
  pb::IndexRoot::Totals totals;
  // Not empty if the counts contradict the protocol. Nothing may be committed then.
  std::string inconsistency;
};

// Returns true if, from `round` on, only a counted reference can keep `object` in use (S18).
// `parent` is a committed index.
bool IsEligible(const ObjectId& object, Epoch round, const pb::IndexRoot& parent,
                const std::map<LogId, uint64_t>& retired_logs);

RoundResult EvaluateRound(const RoundInput& input);

}  // namespace deed
