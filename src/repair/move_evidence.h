// What intact records and states show of moves: splits, joins and transfers (S108). No I/O.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/namespace_state.h"
#include "format/shards.pb.h"

namespace deed {

// One try of a move.
struct MoveTry {
  struct Share {
    pb::Intent intent;
    bool is_pending = false;   // The shard's current state has the intent.
    bool is_resolved = false;  // An intact record has applied it.
  };

  // Returns the intent of any shard of the namespace, or null. These intents have the same map,
  // indexes and transfer.
  const pb::Intent* FindIntent(std::string_view namespace_name) const;
  const pb::Intent& GetFirstIntent() const { return shares.begin()->second.intent; }
  bool IsPendingIn(const std::string& shard) const;

  std::map<std::string, Share> shares;  // By shard. Not empty.
  // These three are by shard, and are set only for the selected tries.
  std::multimap<std::string, PartPointer> staged_parts;  // With their final names.
  std::multimap<std::string, PartPointer> removed_parts;
  std::map<std::string, pb::RunSet> former_runs;
  std::vector<pb::Properties> replaced_properties;
  bool is_aborted = false;  // An intact record has dropped one of its intents.
};

class MoveEvidence {
 public:
  // Does nothing unless `part` is an intent or a decision.
  void AddTransactionPart(const std::string& shard, const SerializedPart& part);
  void AddState(const std::string& shard, const NamespaceState& state);
  void AddSegment(const pb::Segment& segment);

  // Forgets the tries that involve none of `namespace_names`. From now on, it also keeps the parts
  // of the other tries, and the removals in these namespaces.
  void SelectNamespaces(std::set<std::string, std::less<>> namespace_names);

  // Returns true if a record or a state proves that the try has committed.
  bool IsCommitted(uint64_t try_id) const;

  // Returns true if an intact record has removed `part`, or a later part of its name.
  bool IsRemoved(std::string_view namespace_name, const SerializedPart& part) const;

  const std::map<uint64_t, MoveTry>& tries() const { return tries_; }  // By id.

 private:
  struct Removal {
    uint64_t bound_index = 0;
    uint64_t commit_time_ms = 0;
  };

  // Returns null unless `part` is the intent of a move.
  MoveTry::Share* AddIntent(const std::string& shard, const SerializedPart& part);
  void AddStagedPart(const std::string& shard, const SerializedPart& part);
  void AddResolution(const pb::Change& change, const pb::Part& intent_part);
  void AddRemoval(const pb::Change& change, const pb::Part& part);
  bool HasMapOf(const pb::Intent& intent, const std::string& namespace_name) const;

  std::map<uint64_t, MoveTry> tries_;
  std::set<uint64_t> committed_ids_;  // Of all kinds of transactions.
  std::set<std::string, std::less<>> selected_namespaces_;
  // These three are by namespace.
  std::multimap<std::string, pb::ShardMap> maps_;
  std::multimap<std::string, pb::Properties> properties_;
  std::map<std::string, std::map<std::string, Removal, std::less<>>, std::less<>> removals_;
};

}  // namespace deed
