// The servers of a damage scenario, and one client that checks each answer against a model.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "sim/cluster/cluster.h"
#include "sim/damage/injector.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {

using PartName = std::pair<std::string, std::string>;  // A namespace, and a name in it.

// Calls do not overlap, so the model is exact. Each method runs the simulation until it ends.
class DamageWorkload {
 public:
  DamageWorkload(Cluster& cluster, RandomSource& random, Reporter& reporter);

  // Starts the servers that do not run. Returns false if one fails to start.
  bool StartNodes();
  void StopNodes(bool is_graceful);

  // Any call may fail, but no answer may be false.
  void RunOperations(uint64_t count, bool may_crash_nodes);

  // Reads every name from the store alone, or through a server. Returns those whose read fails.
  std::set<PartName> ReadAllParts(bool uses_server = false);

  // Publishes the files of `source` under a new name. Returns true if that is committed.
  bool PublishAgain(const PartName& source);

  // Returns true if a new part is committed in every namespace.
  bool PublishToAllNamespaces();

  // Also covers the names that ForgetParts has excluded. Requires readable namespaces.
  void CheckListingsAndOutcomes();

  bool IsLogOpen(LogId log) const;
  // Returns true if a server has stopped because it missed `key`, as it must after a restore (S27).
  bool HasServerStoppedFor(const std::string& key) const;
  bool HasPart(const PartName& name) const { return parts_.contains(name); }

  // Returns true if a rename has tried to move a part between `name` and `other_namespace`.
  bool HasSharedTransaction(const PartName& name, const std::string& other_namespace) const {
    return renamed_names_.contains({name, other_namespace});
  }

  // Stops checking `names`. An empty name stands for those of its namespace that `damage` may lose.
  void ForgetParts(const std::vector<PartName>& names, const Damage& damage);
  // Checks those names again. No operation has used them meanwhile.
  void RecallForgottenParts();

 private:
  bool StartNode(size_t index);
  void StopNode(size_t index, bool is_graceful);
  SimNode* DrawNode();
  PartName CreateName();
  FileMap DrawFiles();
  void RunOperation(SimNode& node);
  bool Publish(SimNode& node, const PartName& name, FileMap files);
  // Their files share an object.
  void PublishSmallParts(SimNode& node, const std::string& namespace_name);
  bool ReadPart(SimNode& node, const PartName& name);
  void CheckNamespaceListing(SimNode& node);
  void AbortCommittedOperation(SimNode& node, const PartName& name);

  // Checks `outcome` of an operation that must commit, and applies `changes` to the model.
  bool ApplyOutcome(const Result<Outcome>& outcome,
                    const std::map<PartName, std::optional<FileMap>>& changes);

  Cluster& cluster_;
  RandomSource& random_;
  Reporter& reporter_;
  std::vector<SimNode*> nodes_;  // Null for a server that does not run.
  // A name whose last operation is unresolved is in neither.
  std::map<PartName, FileMap> parts_;
  std::set<PartName> removed_names_;
  std::map<PartName, FileMap> forgotten_parts_;
  std::set<PartName> forgotten_removed_names_;
  std::set<std::pair<PartName, std::string>> renamed_names_;  // With the other namespace.
  std::map<PartName, OperationId> committed_publishes_;
  std::vector<std::string> stop_reasons_;  // Of the servers that have exited.
  uint64_t name_count_ = 0;
};

}  // namespace deed::sim
