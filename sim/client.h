#pragma once

#include <chrono>
#include <cstddef>

#include "sim/checked_reader.h"
#include "sim/checked_writer.h"
#include "sim/context.h"
#include "sim/load_check.h"
#include "sim/operation_planner.h"

namespace deed::sim {

// A caller inside a node's process, which runs random actions one after another.
class Client {
 public:
  Client(Context& context, SimNode& node, size_t node_index);

  // Starts no action after `end_time`.
  Task<> Run(TimePoint end_time);
  // Instead pages through namespaces, so slowly that changes and faults fall between the pages.
  Task<> RunPagedListings(TimePoint end_time);
  // Instead follows the change feeds.
  Task<> RunSubscriber(TimePoint end_time);
  // Instead opens and uses views, and restores earlier states.
  Task<> RunViewCalls(TimePoint end_time);

 private:
  Task<> RunAction(Action action);
  Task<> RunNewOperation(Action action);
  void RequestReadsOfChangedName(const PlannedOperation& operation);
  Task<> RunOnEarlierOperation(Action action);
  Task<> RunResolve();
  Task<> RunReadsAfterCommit();
  Task<> RunOnEarlierPart(Action action);
  Task<> RunList();
  std::chrono::milliseconds DrawTimeout();

  Context& context_;
  RandomSource& random_;
  const WorkloadSettings& settings_;
  SimNode& node_;
  OperationPlanner planner_;
  CheckedWriter writer_;
  CheckedReader reader_;
  LoadCheck load_check_;
};

}  // namespace deed::sim
