#pragma once

#include <chrono>
#include <vector>

#include "sim/context.h"

namespace deed::sim {

// The calls of one node that concern operations. Each is recorded in the history, and its result is
// checked against the oracle.
class CheckedWriter {
 public:
  CheckedWriter(Context& context, SimNode& node) : context_(context), node_(node) {}

  // Adds an operation with a new id to the context.
  PlannedOperation& CreateOperation(std::vector<PlannedMutation> mutations);

  // Returns one upload for each mutation; null if it has no files.
  Task<std::vector<Upload>> StageUploads(const PlannedOperation& operation,
                                         Duration file_delay = {});

  // With no `uploads`, they count as lost.
  Task<Outcome> Submit(PlannedOperation& operation, std::vector<Upload> uploads,
                       std::chrono::milliseconds timeout);
  Task<Outcome> Wait(PlannedOperation& operation, std::chrono::milliseconds timeout);
  Task<Outcome> Abort(PlannedOperation& operation, std::chrono::milliseconds timeout);

  // Submits other mutations under the id of a final operation. They must not take effect.
  Task<> ReuseOperationId(const PlannedOperation& operation, std::chrono::milliseconds timeout);

  // Lets the node choose the operation id, which it may replace. The operation changes no part.
  Task<> CommitWithoutId(std::string namespace_name, std::chrono::milliseconds timeout);

 private:
  Task<Outcome> RunTry(PlannedOperation& operation, history::TryKind kind,
                       Task<Result<Outcome>> call);
  OperationRequest CreateRequest(PlannedOperation& operation, std::chrono::milliseconds timeout);
  void CheckHorizon(const PlannedOperation& operation, const Outcome& outcome);

  Context& context_;
  SimNode& node_;
};

}  // namespace deed::sim
