#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "catalog/planner.h"
#include "leader/epoch_tracker.h"
#include "routing/namespace_reader.h"

namespace deed {

// What an operation acquires before it can be planned: the parts that it copies from other leaders
// under an epoch pin, and locks on the namespaces that it mutates.
class Preparation {
 public:
  Preparation(LogSession& session, const pb::Operation& operation);
  Preparation(const Preparation&) = delete;
  Preparation& operator=(const Preparation&) = delete;
  ~Preparation();

  // Keeps the log's min_epoch at or below `epoch` (S16).
  void Pin(Epoch epoch);

  void Lock(ShardLeaderPointer shard);
  void UnlockAll();

  // Sets `input.namespaces`, which the caller must release before it suspends or appends. Returns
  // false, and leaves it empty, if a namespace is not led here.
  bool CollectNamespaces(const pb::Operation& operation);
  // Loads what CollectNamespaces needs of the partial shards that the session leads (S38).
  Task<Status> LoadUsedNames(const pb::Operation& operation, TimePoint deadline);

  LogSession& session;
  const std::set<std::string> mutated_names;
  PlannerInput input;

 private:
  std::optional<Epoch> pin_;
  std::vector<ShardLeaderPointer> locks_;
};

// The steps of a Preparation that involve other nodes.
class OperationPreparer {
 public:
  OperationPreparer(Runtime& runtime, EpochTracker& epochs, PeerClient& peers,
                    LeaderDirectory& directory, NamespaceReader& reader);

  // Reads the copy sources that this node does not lead into `preparation.input`.
  Task<Status> ReadCopiedParts(Preparation& preparation, const pb::Operation& operation,
                               TimePoint deadline);

  // Takes over and locks the namespaces that the operation mutates. Also returns OK if this node no
  // longer leads the home, which it passes to a leader of a higher rank.
  Task<Status> ColocateNamespaces(Preparation& preparation, TimePoint deadline);

 private:
  // Asks the node at `address` to take `name` over. Returns false if that node failed to decide.
  Task<bool> OfferNamespace(const std::string& name, const std::string& address,
                            TimePoint deadline);

  Runtime& runtime_;
  EpochTracker& epochs_;
  PeerClient& peers_;
  LeaderDirectory& directory_;
  NamespaceReader& reader_;
};

}  // namespace deed
