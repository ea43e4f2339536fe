#include "sim/damage/repair_process.h"

#include <utility>
#include <vector>

#include "repair/repair.h"

namespace deed::sim {
namespace {

SimNode& AddTransientNode(Cluster& cluster, std::string name) {
  NodeConfig config = cluster.default_config();
  config.options.server_id = std::move(name);
  config.options.mode = NodeMode::kTransient;
  return cluster.AddNode(std::move(config));
}

// The steps of deed::RepairPool.
Task<Result<RepairReport>> RepairPool(SimNode& node, RepairOptions options, Duration timeout) {
  std::vector<FsckProblem> lost_data;
  DEED_CO_ASSIGN_OR_RETURN(RepairReport report,
                           co_await RepairStoredObjects(node.pool(), options, timeout, &lost_data));
  if (!NeedsDiscardOfData(options, lost_data)) {
    co_return report;
  }
  DEED_CO_RETURN_IF_ERROR(co_await node.Start());
  Result<RepairReport> result = co_await DiscardLostData(node.core(), options, timeout,
                                                         std::move(report), std::move(lost_data));
  co_await node.core().Close(node.runtime().GetTime() + timeout);
  co_return result;
}

}  // namespace

RepairProcess::RepairProcess(Cluster& cluster, std::string name, RepairOptions options,
                             Duration timeout)
    : cluster_(cluster), node_(AddTransientNode(cluster, std::move(name))) {
  node_.tasks().Spawn(Run(std::move(options), timeout));
}

Task<> RepairProcess::Run(RepairOptions options, Duration timeout) {
  report_ = co_await RepairPool(node_, std::move(options), timeout);
}

void RepairProcess::PauseAt(std::function<bool(const StoreEvent&)> predicate) {
  node_.store().SetInterceptor([this, predicate = std::move(predicate)](const StoreEvent& event) {
    if (!predicate(event)) {
      return Duration::zero();
    }
    node_.runtime().Pause();
    return Duration(1us);  // The request or the reply waits for the end of the pause.
  });
}

bool RepairProcess::RunUntilPaused() {
  node_.runtime().Resume();
  DEED_CHECK(cluster_.scheduler().RunUntil(
      [this] { return report_.has_value() || node_.runtime().is_paused(); }));
  return report_.has_value();
}

const Result<RepairReport>& RepairProcess::Finish() {
  node_.store().SetInterceptor(nullptr);
  DEED_CHECK(RunUntilPaused());
  return *report_;  // NOLINT(bugprone-unchecked-optional-access)
}

}  // namespace deed::sim
