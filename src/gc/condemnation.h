// The rules that decide which objects a round condemns (S18, S24). Performs no I/O.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "format/control.pb.h"
#include "gc/index_root.h"
#include "gc/object_change.h"

namespace deed {

// The slots of the seals of retired logs.
using RetiredLogs = std::map<LogId, std::set<uint64_t>>;

// Returns the entry of RetiredLogs for a retired head.
std::set<uint64_t> GetSealSlots(const pb::Head& head);

struct RoundInput {
  IndexRootPointer parent;
  // Combined, and with their values in the parent. Candidates are included only if the cut is past
  // the announcement in every log.
  std::vector<ObjectChange> changes;
  // Those that `changes` refers to.
  RetiredLogs retired_logs;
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
                const RetiredLogs& retired_logs);

RoundResult EvaluateRound(const RoundInput& input);

}  // namespace deed
