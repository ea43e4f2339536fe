#pragma once

#include <map>
#include <string>
#include <utility>

#include "sim/namespace_model.h"
#include "sim/reporter.h"

namespace deed::sim {

// S123: a shard uses no segment from before its erased epoch, and no such run with a shadow.
class ErasureOracle {
 public:
  explicit ErasureOracle(Reporter& reporter) : reporter_(reporter) {}

  // `shard` includes `change`, which takes effect while `announced_round` is the newest.
  void ObserveChange(const pb::Change& change, const pb::Slot& slot, const NamespaceModel& shard,
                     uint64_t announced_round);

 private:
  struct Shard {
    uint64_t erased_epoch = 0;
    // Of the runs with shadows, by tier and first name.
    std::map<std::pair<uint64_t, std::string>, uint64_t> run_generations;
  };

  void CheckPart(const pb::Part& part, uint64_t erased_epoch);

  Reporter& reporter_;
  std::map<std::string, Shard> shards_;
  std::map<std::string, uint64_t> segment_rounds_;  // By encoded id.
};

}  // namespace deed::sim
