// Finds the other namespaces that a loss of records touches (S74).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/shards.pb.h"
#include "repair/salvage.h"

namespace deed {

// Collects what intact records and states show of the transactions across shards. It does no I/O.
class SharedTransactions {
 public:
  void AddSalvage(const Salvage& salvage);
  // `part` is an intent or a decision in the current state of `shard`.
  void AddPendingPart(const std::string& shard, const SerializedPart& part);
  void AddSegment(const pb::Segment& segment);

  bool has_losses() const { return !damaged_shards_.empty(); }

  // Returns a loss for each other namespace of each transaction that may have been acknowledged,
  // and that will not take effect in all of its shards. The key is the damaged shard.
  std::multimap<std::string, RepairLoss> ListLosses() const;

 private:
  struct DamagedShard {
    std::string object_key;
    uint64_t exact_time_ms = 0;
  };
  struct Share {
    std::optional<pb::Intent> intent;
    bool is_pending = false;
    bool is_resolved = false;
  };
  struct Try {
    std::string home;
    std::map<std::string, Share> shares;  // By shard.
    bool is_committed = false;
    bool is_decision_pending = false;
    uint64_t time_ms = 0;  // Of its newest record; the maximum while it is pending.
  };

  // Returns null unless `part` is an intent or a decision.
  Try* AddPart(const std::string& shard, const pb::Part& part);
  // Returns the damaged shard that keeps `transaction` from taking effect whole, if there is one.
  std::optional<std::string> FindCause(const Try& transaction) const;

  std::map<std::string, DamagedShard> damaged_shards_;
  std::map<uint64_t, Try> tries_;  // By id.
};

}  // namespace deed
