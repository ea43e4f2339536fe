#pragma once

#include <functional>
#include <optional>
#include <string>

#include "deed/admin.h"
#include "sim/cluster/cluster.h"

namespace deed::sim {

// One simulated `deed repair`, which runs while the simulation does. Destroying it is a crash.
class RepairProcess {
 public:
  // `name` is its server id, its address and its client name in the store.
  RepairProcess(Cluster& cluster, std::string name, RepairOptions options, Duration timeout);
  ~RepairProcess() { cluster_.CrashNode(node_); }

  // The process pauses at each store request and reply for which `predicate` holds.
  void PauseAt(std::function<bool(const StoreEvent&)> predicate);

  // Resumes the process, and runs the simulation until it has ended or paused again. Returns true
  // if it has ended.
  bool RunUntilPaused();

  // Runs the process to its end without further pauses.
  const Result<RepairReport>& Finish();

 private:
  Task<> Run(RepairOptions options, Duration timeout);

  Cluster& cluster_;
  SimNode& node_;
  std::optional<Result<RepairReport>> report_;
};

}  // namespace deed::sim
