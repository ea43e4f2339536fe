#include "cli/cluster_process.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "cli/file_io.h"
#include "runtime/spawn.h"

namespace deed {
namespace {

constexpr size_t kMaxTextBytes = size_t{16} << 20;

std::vector<std::string> MergeEnvironment(const Environment& overrides) {
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (!overrides.contains(std::string(text.substr(0, text.find('='))))) {
      entries.emplace_back(text);
    }
  }
  for (const auto& [name, value] : overrides) {
    entries.push_back(fmt::format("{}={}", name, value));
  }
  return entries;
}

// Returns an empty string if the process has ended.
std::string ReadProcessFile(int pid, std::string_view name) {
  Result<std::string> text = ReadTextFile(fmt::format("/proc/{}/{}", pid, name), kMaxTextBytes);
  return text.ok() ? *std::move(text) : "";
}

// A process loses its environment before it closes its sockets, so the end shows only here: it is
// gone, or a zombie whose other threads have ended.
bool HasExited(int pid) {
  const std::string status = ReadProcessFile(pid, "status");
  return status.empty() || (status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
}

void SignalAndWait(std::vector<const ClusterProcess*>& processes, int signal_number,
                   std::chrono::seconds timeout) {
  for (const ClusterProcess* process : processes) {
    if (IsRunning(*process)) {
      kill(process->pid, signal_number);
      kill(process->pid, SIGCONT);
    }
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!processes.empty() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
    std::erase_if(processes, [](const ClusterProcess* process) { return HasExited(process->pid); });
  }
}

}  // namespace

Status StartProcess(ClusterProcess& process, const std::filesystem::path& log_path) {
  // Appends, because whoever restarts the process may open the log too.
  const int log = open(log_path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND | O_CLOEXEC, 0644);
  if (log < 0) {
    return MakeFileError("create", log_path, errno);
  }
  std::vector<std::string> environment = MergeEnvironment(process.env);
  const int error_number = SpawnProcess({.command = process.command,
                                         .environment = GetPointers(environment).data(),
                                         .output_descriptor = log,
                                         .redirects_standard_error = true},
                                        process.pid);
  close(log);
  return error_number == 0 ? Status() : MakeFileError("run", process.command.front(), error_number);
}

Result<std::optional<Json>> PollReadyLine(const ClusterProcess& process,
                                          const std::filesystem::path& log_path) {
  constexpr size_t kMaxQuotedBytes = 1000;
  const bool has_exited = waitpid(process.pid, nullptr, WNOHANG) != 0;
  DEED_ASSIGN_OR_RETURN(std::string log, ReadTextFile(log_path, kMaxTextBytes));
  if (has_exited) {
    absl::StripAsciiWhitespace(&log);
    return MakeError(StatusCode::kMisconfigured, "{} exited during its start; {} ends with:\n{}",
                     log_path.stem().native(), log_path.native(),
                     log.substr(log.size() - std::min(log.size(), kMaxQuotedBytes)));
  }
  for (const absl::string_view line : absl::StrSplit(log, '\n')) {
    if (Json ready = Json::parse(line, nullptr, /*allow_exceptions=*/false); ready.is_object()) {
      return std::optional<Json>(std::move(ready));
    }
  }
  return std::optional<Json>();
}

bool IsRunning(const ClusterProcess& process) {
  const auto cluster_id = process.env.find(kClusterIdVariable);
  if (process.pid <= 0 || process.command.empty() || cluster_id == process.env.end()) {
    return false;
  }
  return ReadProcessFile(process.pid, "environ")
             .contains(fmt::format("{}={}", kClusterIdVariable, cluster_id->second)) &&
         ReadProcessFile(process.pid, "cmdline").starts_with(process.command.front() + '\0');
}

Result<size_t> StopProcesses(std::span<const ClusterProcess> processes) {
  std::vector<const ClusterProcess*> running;
  for (const ClusterProcess& process : processes) {
    if (IsRunning(process)) {
      running.push_back(&process);
    }
  }
  const size_t running_count = running.size();
  SignalAndWait(running, SIGTERM, std::chrono::seconds(20));
  SignalAndWait(running, SIGKILL, std::chrono::seconds(20));
  if (!running.empty()) {
    return MakeError(StatusCode::kUnavailable, "process {} did not end after SIGKILL",
                     running.front()->pid);
  }
  return running_count;
}

}  // namespace deed
