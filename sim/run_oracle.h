#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "sim/namespace_model.h"
#include "sim/reporter.h"

namespace deed::sim {

// The specification of catalog runs (S113-S116). It knows which names are stored, but reads no run.
// A split or a join moves the stored parts without a record, so it moves them between the models.
class RunOracle {
 public:
  RunOracle(Reporter& reporter, ModelMap& shards) : reporter_(reporter), shards_(shards) {}

  // Call it before `change` is applied to its shard.
  void ObserveChange(const pb::Change& change);

 private:
  // Returns true if the shard has the intent of a split or a join.
  bool IsResharding(const std::string& shard_name);
  void ObserveEdit(const pb::Change& change);
  void ObserveDecision(const pb::Part& part);
  void MoveStoredParts(const pb::Change& change, std::vector<pb::Part> inherited);

  Reporter& reporter_;
  ModelMap& shards_;
  std::map<std::string, std::set<std::string>> stored_names_;  // By shard name.
  // The parts that a decided try gives to a shard, until that shard has resolved it.
  std::map<std::pair<uint64_t, std::string>, std::vector<pb::Part>> inherited_parts_;
};

}  // namespace deed::sim
