#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "cli/cluster_file.h"
#include "cli/common_options.h"
#include "cli/port_reservation.h"
#include "runtime/termination_signals.h"
#include "server/json.h"

namespace deed {

struct ClusterPlan {
  size_t node_count = 3;
  std::vector<std::string> emulator_arguments;
  std::vector<std::string> node_arguments;
  bool has_zonal_logs = false;
  PoolSettings pool_settings = {};  // Those in `node_arguments`.
};

// Starts the processes of one local cluster.
class ClusterLauncher {
 public:
  // `directory` is absolute and exists.
  ClusterLauncher(CommonOptions options, std::filesystem::path directory, ClusterPlan plan);

  // Returns when all are ready and cluster.json is written. Ends them all if that fails.
  Result<ClusterFile> Launch();

 private:
  Status StartAll();
  Status StartEmulator();
  Status RecordStore();
  Status EnableZonalLogs() const;
  Status AppendListenOption(const std::string& option, ClusterProcess& process);
  Result<ClusterProcess> DescribeNode(size_t index);
  Status StartNodes(std::span<ClusterProcess> nodes);
  Result<Json> WaitUntilReady(const ClusterProcess& process);
  std::filesystem::path GetLogPath(const ClusterProcess& process) const;

  CommonOptions options_;
  std::filesystem::path directory_;
  ClusterPlan plan_;
  std::filesystem::path executable_;
  TerminationSignals signals_;
  ClusterFile cluster_;
  std::vector<PortReservation> ports_;
};

// Ends the nodes, and then the emulator, which they need to hand over their namespaces. Returns the
// number of processes that ended.
Result<size_t> StopCluster(const ClusterFile& cluster);

}  // namespace deed
