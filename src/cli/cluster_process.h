// Starting and ending the processes of a local cluster.
#pragma once

#include <filesystem>
#include <optional>
#include <span>

#include "cli/cluster_file.h"
#include "deed/status.h"
#include "server/json.h"

namespace deed {

// An environment variable with a random value per cluster. A process whose pid is in cluster.json
// belongs to the cluster only if it has that value, because pids are reused.
inline constexpr const char* kClusterIdVariable = "DEED_CLUSTER_ID";

// Starts `process` in a session of its own, with its output in a new `log_path`, and sets its pid.
Status StartProcess(ClusterProcess& process, const std::filesystem::path& log_path);

// Returns the JSON line that a started child prints when it is ready, or nullopt if there is none
// yet. Fails, quoting its log, if it has exited.
Result<std::optional<Json>> PollReadyLine(const ClusterProcess& process,
                                          const std::filesystem::path& log_path);

bool IsRunning(const ClusterProcess& process);

// Sends SIGTERM to those that are running, also if paused, and SIGKILL after a timeout. Returns
// the number that ended.
Result<size_t> StopProcesses(std::span<const ClusterProcess> processes);

}  // namespace deed
