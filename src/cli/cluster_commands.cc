// cluster up and cluster down.
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <filesystem>
#include <memory>

#include "base/errors.h"
#include "base/names.h"
#include "cli/cluster_launcher.h"
#include "cli/cluster_process.h"
#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/node_settings.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxNodeCount = 2000;
constexpr size_t kMaxEmulatorThreadCount = 1024;

struct UpArguments {
  size_t node_count = 3;
  std::optional<std::string> latency_model;
  std::optional<size_t> emulator_thread_count;
  bool is_in_memory = false;
  bool has_zonal_logs = false;
  NodeSettings settings;
};

Status CheckClusterOptions(const CommonOptions& options) {
  if (options.cluster_directory.empty() || !options.node_url.empty() ||
      !options.server_id.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cluster requires --dir, and takes neither --node nor --server-id");
  }
  return {};
}

// Excludes other `cluster` commands on the directory while the handle is open.
Result<FileHandle> LockDirectory(const fs::path& directory) {
  DEED_ASSIGN_OR_RETURN(FileHandle handle, OpenFile(directory, "re"));
  if (flock(fileno(handle.get()), LOCK_EX | LOCK_NB) != 0) {
    return MakeError(StatusCode::kUnavailable, "another cluster command is using {}",
                     QuoteText(directory.native()));
  }
  return handle;
}

Status CheckNoClusterRuns(const fs::path& directory) {
  if (std::error_code ignored; !fs::exists(GetClusterFilePath(directory), ignored)) {
    return {};
  }
  DEED_ASSIGN_OR_RETURN(const ClusterFile cluster, ReadClusterFile(directory));
  if (std::ranges::any_of(cluster.nodes, IsRunning) ||
      (cluster.emulator && IsRunning(*cluster.emulator))) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a cluster is running in {}; end it with `deed cluster down`",
                     QuoteText(directory.native()));
  }
  return {};
}

Result<ClusterPlan> CreatePlan(const CommonOptions& options, const UpArguments& arguments,
                               const fs::path& directory) {
  if (!options.store.endpoint.empty() &&
      (arguments.latency_model || arguments.emulator_thread_count || arguments.is_in_memory ||
       arguments.has_zonal_logs)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "--latency, --emulator-threads, --in-memory and --zonal-logs configure the emulator, which "
        "--endpoint replaces");
  }
  ClusterPlan plan{.node_count = arguments.node_count,
                   .emulator_arguments = {"--latency", arguments.latency_model.value_or("s3")},
                   .node_arguments = arguments.settings.GetGivenArguments(),
                   .has_zonal_logs = arguments.has_zonal_logs,
                   .pool_settings = arguments.settings.pool};
  const auto add_option = [](std::vector<std::string>& command, const char* name,
                             const auto& value) {
    command.insert(command.end(), {name, fmt::to_string(value)});
  };
  if (!arguments.is_in_memory) {
    add_option(plan.emulator_arguments, "--data-dir", (directory / "store").native());
  }
  if (arguments.emulator_thread_count) {
    add_option(plan.emulator_arguments, "--threads", *arguments.emulator_thread_count);
  }
  plan.node_arguments.insert(
      plan.node_arguments.begin(),
      {"--timeout", fmt::to_string(std::chrono::duration<double>(options.timeout).count())});
  if (options.store.addressing_style != AddressingStyle::kAutomatic) {
    add_option(plan.node_arguments, "--addressing-style",
               options.store.addressing_style == AddressingStyle::kPath ? "path" : "virtual");
  }
  if (std::error_code ignored; !options.token_file.empty()) {
    add_option(plan.node_arguments, "--token-file",
               fs::absolute(options.token_file, ignored).native());
  }
  return plan;
}

Result<ExitCode> RunUp(const CommonOptions& options, const UpArguments& arguments) {
  DEED_RETURN_IF_ERROR(CheckClusterOptions(options));
  std::error_code error;
  const fs::path directory = fs::absolute(options.cluster_directory, error);
  DEED_ASSIGN_OR_RETURN(ClusterPlan plan, CreatePlan(options, arguments, directory));
  if (fs::create_directories(directory / "logs", error); error) {
    return MakeFileError("create", directory / "logs", error.value());
  }
  DEED_ASSIGN_OR_RETURN(const FileHandle lock, LockDirectory(directory));
  DEED_RETURN_IF_ERROR(CheckNoClusterRuns(directory));
  DEED_ASSIGN_OR_RETURN(const ClusterFile cluster,
                        ClusterLauncher(options, directory, std::move(plan)).Launch());
  // The credentials stay in the file.
  Json result = {{"cluster_file", GetClusterFilePath(directory).native()},
                 {"pool", cluster.pool},
                 {"endpoint", cluster.endpoint}};
  for (const ClusterProcess& node : cluster.nodes) {
    result["nodes"].push_back(
        {{"server_id", node.server_id}, {"url", node.url}, {"pid", node.pid}});
  }
  PrintResult(options, result, FormatFields(result));
  return ExitCode::kSuccess;
}

Result<ExitCode> RunDown(const CommonOptions& options) {
  DEED_RETURN_IF_ERROR(CheckClusterOptions(options));
  DEED_ASSIGN_OR_RETURN(const FileHandle lock, LockDirectory(options.cluster_directory));
  DEED_ASSIGN_OR_RETURN(const ClusterFile cluster, ReadClusterFile(options.cluster_directory));
  DEED_ASSIGN_OR_RETURN(const size_t process_count, StopCluster(cluster));
  PrintResult(options, {{"stopped_process_count", process_count}},
              fmt::format("stopped {} processes\n", process_count));
  return ExitCode::kSuccess;
}

}  // namespace

void AddClusterCommands(Program& program) {
  CLI::App& group = program.AddGroup("cluster", "Run a cluster on this machine");
  const auto arguments = std::make_shared<UpArguments>();
  CLI::App& up = program.AddCommand(
      "up", "Start an emulator (unless --endpoint names a store) and nodes in --dir",
      [arguments](const CommonOptions& options) { return RunUp(options, *arguments); }, &group);
  up.add_option("--nodes", arguments->node_count, "Number of nodes")
      ->transform(RequireInteger(1, kMaxNodeCount))
      ->capture_default_str();
  up.add_option("--latency", arguments->latency_model, "The emulator's latency model (default: s3)")
      ->check(CLI::IsMember({"s3", "short-tail", "express", "none"}));
  up.add_flag("--in-memory", arguments->is_in_memory, "Keep the pool in memory, not in DIR/store");
  up.add_flag("--zonal-logs", arguments->has_zonal_logs,
              "Keep the logs in three emulated zonal buckets");
  up.add_option("--emulator-threads", arguments->emulator_thread_count, "The emulator's threads")
      ->transform(RequireInteger(1, kMaxEmulatorThreadCount));
  arguments->settings.AddOptions(up);
  program.AddCommand("down", "End the processes of the cluster in --dir", RunDown, &group);
}

}  // namespace deed
