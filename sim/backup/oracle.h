#pragma once

#include <string>

#include "sim/backup/workload.h"

namespace deed::sim {

// Checks the results of backups (S103) and imports (S104) against the history of the workload.
class BackupOracle {
 public:
  BackupOracle(BackupWorkload& workload, Reporter& reporter)
      : workload_(workload), reporter_(reporter) {}

  // A run with `prefix` has succeeded. The source had acknowledged `start_positions` before it.
  void RecordCompletedBackup(const std::string& prefix, const TablePositions& start_positions);

  // Runs may change the backup meanwhile. An error only means that it could not be read.
  Task<Status> CheckBackup(const NodeClient& destination);

  // Requires that `pool` has each importable file at most once, or exactly once if `is_complete`.
  void CheckImportedFiles(PoolContent pool, bool is_complete);

 private:
  Task<Status> CheckImportMarkers(const NodeClient& destination, PoolContent backup);
  Task<Status> CheckStateIsRetained(const NodeClient& destination,
                                    const std::string& namespace_name,
                                    const NamespaceContent& expected);

  BackupWorkload& workload_;
  Reporter& reporter_;
  // The backup must never be older than these.
  TablePositions min_positions_ = workload_.history().acknowledged_positions();
  PoolContent previous_backup_;
};

}  // namespace deed::sim
