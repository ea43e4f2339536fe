// Checks each committed condemn marker against the records of all logs, earlier and later.
//
// The collector's safety argument implies that no record from the previous cut on refers to a
// condemned object. A violation of that shows long before a deletion happens to hit a bound part.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "emulator/model/store_model.h"
#include "format/collector.pb.h"
#include "format/ids.h"
#include "format/records.pb.h"
#include "gc/index_root.h"
#include "sim/reporter.h"

namespace deed::sim {

class MarkerOracle {
 public:
  explicit MarkerOracle(Reporter& reporter) : reporter_(reporter) {}

  // Keeps the body of an index root or a run.
  void ObserveCollectorObject(const AppliedChange& change) { bodies_[change.key] = change.body; }

  // A record in `slot` that refers to `object` has taken effect.
  void ObserveReference(const ObjectId& object, const pb::Slot& slot);

  // `state` commits a round.
  void ObserveCommit(const pb::CollectorState& state);

 private:
  pb::IndexRoot DecodeRoot(const pb::CollectorObject& name) const;
  std::vector<std::string> DecodeIds(const pb::Tier& tier) const;
  void CheckNotIndexed(const GarbageLists& lists, const pb::IndexRoot& root) const;
  void CheckCondemned(const std::string& object_id, const pb::IndexRoot& parent);

  Reporter& reporter_;
  std::map<std::string, Cord> bodies_;
  // For each encoded object id, the last slot of each log that refers to it.
  std::map<std::string, std::map<LogId, uint64_t>> last_references_;
  std::set<std::string> condemned_ids_;
  std::set<LogId> finally_folded_logs_;
};

}  // namespace deed::sim
