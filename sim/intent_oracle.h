// The specification of transactions across shards (S40-S44). It shares no code with src/sharding.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/shards.pb.h"
#include "format/token.pb.h"
#include "history/event.h"
#include "sim/namespace_model.h"
#include "sim/reporter.h"

namespace deed::sim {

class IntentOracle {
 public:
  // `shards` are the stored states, by shard name.
  IntentOracle(Reporter& reporter, ModelMap& shards) : reporter_(reporter), shards_(shards) {}

  // Call it before `change` is applied to its shard. Returns the changes that callers see at this
  // instant, named by namespace: those of a transaction take effect with its decision.
  std::vector<pb::Change> ObserveChange(const pb::Change& change);

  // Returns the parts at `revision`, unless it is no instant of `interval` (S43).
  std::optional<VersionMap> FindCut(const std::string& namespace_name,
                                    const pb::RevisionToken& revision, history::Interval interval);

  // S47: checks an operation that is reported as committed.
  void CheckAcknowledgement(const std::string& operation_id);

  // Returns true if position `index` of the shard applies a try that another shard had not applied
  // at `time_ns`.
  bool IsPartialShare(const std::string& shard_name, uint64_t index, int64_t time_ns) const;

 private:
  struct Share {
    // The versions that its resolution has yet to remove and add, each with its name.
    std::set<std::pair<std::string, std::string>> removed;
    std::set<std::pair<std::string, std::string>> added;
    bool is_changing = false;
    std::optional<uint64_t> resolution_index;
    bool is_resolved = false;
  };
  struct CommittedTry {
    int64_t decision_ns = 0;
    int64_t last_resolution_ns = 0;
    std::map<std::string, Share> shares = {};  // By shard name.
  };

  std::vector<pb::Change> ObserveDecision(uint64_t try_id, const pb::Decision& decision);
  pb::Change ExecuteIntent(const std::string& shard_name, const pb::Intent& intent);
  void ObserveResolution(const pb::Change& change);
  void ObserveInternalRemoval(const std::string& shard_name, const std::string& part_name);

  Reporter& reporter_;
  ModelMap& shards_;
  std::map<uint64_t, CommittedTry> committed_tries_;
  std::map<std::string, uint64_t> try_ids_;  // By the operation id in the intents.
};

}  // namespace deed::sim
