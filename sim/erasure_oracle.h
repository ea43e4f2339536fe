#pragma once

#include <map>
#include <string>
#include <utility>

#include "format/control.pb.h"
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

  // S35: the report of `head`, which has just joined a round, covers each term below its floor.
  void CheckReport(uint64_t log_id, const pb::Head& head);

 private:
  struct Log {
    // The epochs that changes have stated, by slot. A release states UINT64_MAX.
    std::multimap<uint64_t, std::pair<std::string, uint64_t>> tail;
    std::map<std::string, uint64_t> term_epochs;  // Before `tail`, by shard name.
  };

  struct Shard {
    uint64_t erased_epoch = 0;
    // Of the runs with shadows, by tier and first name.
    std::map<std::pair<uint64_t, std::string>, uint64_t> run_generations;
  };

  void CheckPart(const pb::Part& part, uint64_t erased_epoch);
  void CheckCopiedSpans(const pb::Part& part, uint64_t erased_epoch);

  Reporter& reporter_;
  std::map<std::string, Shard> shards_;
  std::map<uint64_t, Log> logs_;
  std::map<std::string, uint64_t> segment_rounds_;  // By encoded id.
};

}  // namespace deed::sim
