#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "history/event.h"
#include "sim/context.h"

namespace deed::sim {

history::ContentDigest ComputeDigest(const FileMap& files);

// Draws mutations for one node. It looks at the true state, so that most preconditions hold unless
// another client gets there first.
class OperationPlanner {
 public:
  OperationPlanner(Context& context, size_t node_index);

  // `action` precedes Action::kRetry.
  std::vector<PlannedMutation> PlanMutations(Action action);

  std::string DrawNamespace();
  // Usually returns a name that is bound if `is_bound`, and one that is absent otherwise.
  std::string DrawName(const std::string& namespace_name, bool is_bound);
  FileMap DrawFiles();

 private:
  void AddOptions(std::vector<PlannedMutation>& mutations);
  PlannedMutation PlanMutation(Action action, const std::string& namespace_name);
  PlannedMutation PlanPut(const std::string& namespace_name, bool is_replacement);
  history::Mutation PlanOnSource(history::MutationType type, const std::string& namespace_name);
  PlannedMutation PlanDerive(const std::string& namespace_name);
  std::vector<PlannedMutation> PlanConcatenation(const std::string& namespace_name);
  PlannedMutation PlanRemoval(const std::string& namespace_name, const pb::Part& part);
  // Returns the files of the version that `mutation` names, if it is current and has been read.
  const FileMap* FindKnownFiles(const history::Mutation& mutation);
  PlannedMutation PlanSnapshot(const std::string& namespace_name);
  std::string DrawRelatedNamespace(const std::string& namespace_name);
  std::optional<std::string> DrawVersion(const std::string& namespace_name,
                                         const std::string& name);
  std::string ObserveVersion(const std::string& namespace_name, const pb::Part& part);
  std::string DrawContent();

  Context& context_;
  RandomSource& random_;
  const WorkloadSettings& settings_;
  size_t node_index_;
};

}  // namespace deed::sim
