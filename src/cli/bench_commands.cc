// bench and check-history.
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <memory>
#include <optional>
#include <tuple>

#include "base/errors.h"
#include "bench/bench.h"
#include "bench/report.h"
#include "cli/cluster_launcher.h"
#include "cli/commands.h"
#include "cli/file_io.h"
#include "cli/node_settings.h"
#include "cli/option_validators.h"
#include "history/json_lines.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxSettingsBytes = size_t{1} << 20;

struct BenchArguments {
  bench::BenchOptions options;
  std::string workload_path;
  std::string faults;
  std::string history_path;
  std::string timeline_path;
  std::string publishes_path;
  std::string resolves_path;
  std::vector<std::tuple<double, double, double>> rate_changes;
  std::optional<double> probe_rate;
  bool has_histograms = false;
  // Of a cluster that the command starts itself.
  size_t node_count = 3;
  std::string latency_model = "s3";
  NodeSettings node_settings;
  bool has_cluster_options = false;
};

Status ReadInputFiles(const BenchArguments& arguments, bench::BenchOptions& options) {
  if (!arguments.workload_path.empty()) {
    DEED_ASSIGN_OR_RETURN(const std::string text,
                          ReadTextFile(arguments.workload_path, kMaxSettingsBytes));
    const Result<bench::Workload> workload = bench::ParseWorkload(text);
    if (!workload.ok()) {
      return AddContext(workload.status(), arguments.workload_path);
    }
    options.workload = *workload;
  }
  if (arguments.faults == "brownout") {
    options.faults = bench::kBrownoutFaults;
  } else if (!arguments.faults.empty()) {
    DEED_ASSIGN_OR_RETURN(options.faults, ReadTextFile(arguments.faults, kMaxSettingsBytes));
  }
  return {};
}

// An empty `path` leaves `file` closed.
Status OpenOutput(const std::string& path, std::ofstream& file) {
  if (!path.empty()) {
    file.open(path);
  }
  return file.good() ? Status() : MakeFileError("create", path, errno);
}

Status FlushOutput(const std::string& path, std::ofstream& file) {
  return path.empty() || file.flush().good()
             ? Status()
             : MakeError(StatusCode::kUnavailable, "cannot write {}", path);
}

Result<bench::BenchResult> RunOnCluster(const CommonOptions& common, bench::BenchOptions options) {
  ClusterFile cluster;
  if (!common.cluster_directory.empty()) {
    DEED_ASSIGN_OR_RETURN(cluster, ReadClusterFile(common.cluster_directory));
  }
  if (options.node_urls.empty()) {
    for (const ClusterProcess& node : cluster.nodes) {
      options.node_urls.push_back(node.url);
      options.node_pids.push_back(node.pid);
    }
  }
  DEED_ASSIGN_OR_RETURN(const StoreOptions store, GetStoreOptions(common));
  options.emulator.endpoint = store.endpoint;
  options.emulator.ca_file =
      store.ca_file.empty() ? ReadProcessEnvironment("AWS_CA_BUNDLE") : store.ca_file;
  if (options.probe_puts_per_second > 0) {
    DEED_ASSIGN_OR_RETURN(options.probed_store, ResolveStoreConfig(store));
  }
  const TerminationSignals signals;
  return bench::RunBench(options, [&] { return signals.WaitFor(0ms); });
}

// Keeps the cluster's logs unless the run succeeds.
Result<bench::BenchResult> RunOnOwnCluster(CommonOptions common, const BenchArguments& arguments,
                                           const bench::BenchOptions& options) {
  std::error_code ignored;
  std::string directory = fs::temp_directory_path(ignored) / "deed-bench-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return MakeFileError("create", directory, errno);
  }
  fs::create_directory(fs::path(directory) / "logs", ignored);
  ClusterPlan plan{.node_count = arguments.node_count,
                   .emulator_arguments = {"--latency", arguments.latency_model, "--random-etags"},
                   .node_arguments = arguments.node_settings.GetGivenArguments()};
  DEED_ASSIGN_OR_RETURN(const ClusterFile cluster,
                        ClusterLauncher(common, directory, std::move(plan)).Launch());
  common.cluster_directory = directory;
  Result<bench::BenchResult> result = RunOnCluster(common, options);
  DEED_RETURN_IF_ERROR(StopCluster(cluster).status());
  if (result.ok() && bench::IsSuccessful(*result)) {
    fs::remove_all(directory, ignored);
  } else {
    fmt::print(stderr, "the cluster's logs are in {}/logs\n", directory);
  }
  return result;
}

Result<bench::BenchResult> SelectClusterAndRun(const CommonOptions& common,
                                               const BenchArguments& arguments,
                                               bench::BenchOptions options) {
  const bool starts_cluster = common.cluster_directory.empty() && options.node_urls.empty();
  // The probe writes outside the pool, so by default only to a store of this command's own.
  options.probe_puts_per_second = arguments.probe_rate.value_or(
      starts_cluster && common.store.endpoint.empty() ? options.probe_puts_per_second : 0);
  if (starts_cluster) {
    return RunOnOwnCluster(common, arguments, options);
  }
  if (arguments.has_cluster_options) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--nodes, --latency and the node settings configure a new cluster, which "
                     "--dir and --node replace");
  }
  return RunOnCluster(common, options);
}

Result<ExitCode> RunBenchCommand(const CommonOptions& common, const BenchArguments& arguments) {
  bench::BenchOptions options = arguments.options;
  if (!common.node_url.empty()) {
    options.node_urls.push_back(common.node_url);
  }
  DEED_ASSIGN_OR_RETURN(options.token, GetToken(common));
  options.node_ca_file = common.node_ca_file;
  for (const auto& [start_s, duration_s, factor] : arguments.rate_changes) {
    options.rate_changes.push_back({start_s, duration_s, factor});
  }
  DEED_RETURN_IF_ERROR(ReadInputFiles(arguments, options));
  std::ofstream history_file;
  std::ofstream timeline_file;
  std::ofstream publishes_file;
  std::ofstream resolves_file;
  DEED_RETURN_IF_ERROR(OpenOutput(arguments.history_path, history_file));
  DEED_RETURN_IF_ERROR(OpenOutput(arguments.timeline_path, timeline_file));
  DEED_RETURN_IF_ERROR(OpenOutput(arguments.publishes_path, publishes_file));
  DEED_RETURN_IF_ERROR(OpenOutput(arguments.resolves_path, resolves_file));
  options.records_calls = publishes_file.is_open() || resolves_file.is_open();
  options.history_file = history_file.is_open() ? &history_file : nullptr;
  DEED_ASSIGN_OR_RETURN(bench::BenchResult result, SelectClusterAndRun(common, arguments, options));
  const Json report = bench::EncodeReport(result, arguments.has_histograms);
  PrintResult(common, report, bench::FormatReport(report));
  if (timeline_file.is_open()) {
    timeline_file << bench::EncodeTimeline(result, arguments.has_histograms);
  }
  if (publishes_file.is_open()) {
    publishes_file << bench::EncodeCalls(result, bench::Latency::kPublish);
  }
  if (resolves_file.is_open()) {
    resolves_file << bench::EncodeCalls(result, bench::Latency::kResolve);
  }
  DEED_RETURN_IF_ERROR(FlushOutput(arguments.resolves_path, resolves_file));
  DEED_RETURN_IF_ERROR(FlushOutput(arguments.publishes_path, publishes_file));
  DEED_RETURN_IF_ERROR(FlushOutput(arguments.history_path, history_file));
  DEED_RETURN_IF_ERROR(FlushOutput(arguments.timeline_path, timeline_file));
  return bench::IsSuccessful(result) ? ExitCode::kSuccess : ExitCode::kFailure;
}

Result<ExitCode> RunCheckHistory(const CommonOptions& common, const std::string& path) {
  std::ifstream file(path);
  if (!file.is_open()) {
    return MakeFileError("open", path, errno);
  }
  history::Checker checker;
  const Status status =
      history::ReadJsonLines(file, [&](const history::Event& event) { checker.Add(event); });
  if (!status.ok()) {
    return AddContext(status, path);
  }
  const history::CheckReport check = checker.Finish();
  const Json report = bench::EncodeCheckReport(check);
  PrintResult(common, report, bench::FormatCheckReport(report));
  return check.violation_count == 0 ? ExitCode::kSuccess : ExitCode::kFailure;
}

void AddLoadOptions(CLI::App& command, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  command
      .add_option("--rate", options.parts_per_second, "Parts per second (default: 133 per node)")
      ->check(RequireDecimal(0.001, 1e7));
  command
      .add_option("--rate-change", arguments.rate_changes,
                  "Multiply the rate during a period of the measurement; repeatable")
      ->type_name("START_S DURATION_S FACTOR")
      ->check(RequireDecimal(0.0, 86400.0));
  AddSecondsOption(command, "--duration", options.duration, "Length of the measurement");
  AddSecondsOption(command, "--warmup", options.warmup, "Load before the measurement");
  command.add_option("--workload", arguments.workload_path,
                     "JSON file of changes to the reference workload");
  command.add_option("--faults", arguments.faults,
                     "The emulator's faults during the load: a JSON file, or `brownout`");
  command.add_option("--seed", options.seed, "Seeds tables, arrival times and sizes")
      ->transform(RequireInteger())
      ->capture_default_str();
  command.add_option("--threads", options.thread_count, "Default: one per 2,500 parts/s")
      ->transform(RequireInteger(1, 256));
  command.add_option("--max-pending", options.max_pending_count, "Arrivals beyond it are shed")
      ->transform(RequireInteger(1, 10'000'000))
      ->capture_default_str();
  AddBytesOption(command, "--max-pending-bytes", options.max_pending_bytes,
                 "Arrivals beyond it are shed");
  AddSecondsOption(command, "--request-timeout", options.request_timeout, "Bound on each try");
  AddSecondsOption(command, "--settle-timeout", options.settle_timeout,
                   "Time after the load for open operations: retries, then aborts");
  command
      .add_option("--verify-parts", options.max_verified_part_count,
                  "Read at most this many surviving parts (default: all)")
      ->transform(RequireInteger());
  AddSecondsOption(command, "--verify-timeout", options.verify_timeout,
                   "Bound on the verification");
}

void AddReportOptions(CLI::App& command, BenchArguments& arguments) {
  command
      .add_option("--probe-rate", arguments.probe_rate,
                  "Bare PUTs per second beside the load (default: 20 on a new emulator, else 0)")
      ->check(RequireDecimal(0.0, 1000));
  command
      .add_option("--affected-node", arguments.options.affected_nodes,
                  "Report the publishes at the node with this index separately; repeatable")
      ->transform(RequireInteger());
  command.add_option("--history", arguments.history_path, "Write the history to this file");
  command.add_option("--timeline", arguments.timeline_path, "Write one JSON line per second");
  command.add_option("--publishes", arguments.publishes_path, "Write one CSV row per publish");
  command.add_option("--resolves", arguments.resolves_path, "Write one CSV row per resolve");
}

void AddShardOptions(CLI::App& command, BenchArguments& arguments) {
  bench::BenchOptions& options = arguments.options;
  CLI::App& group = *command.add_option_group("Several generators");
  group
      .add_option("--first-loaded-node", options.first_loaded_node,
                  "Index of the first node whose arrivals this process generates")
      ->transform(RequireInteger());
  group.add_option("--loaded-nodes", options.loaded_node_count, "Number of such nodes")
      ->transform(RequireInteger(1));
  group.add_option("--run-name", options.run_name, "Prefix of the namespaces; new in each run");
  group.add_option("--start-time-ms", options.start_time_ms, "Unix time at which the load starts")
      ->transform(RequireInteger(uint64_t{1}, uint64_t{1} << 42));
  group.add_flag("--histograms", arguments.has_histograms, "Add mergeable latency histograms");
  group.add_option("--emulator-token", options.emulator.token, "The emulator's secret access key")
      ->envname("DEED_EMULATOR_TOKEN");
}

void AddClusterOptions(CLI::App& command, BenchArguments& arguments) {
  command.remove_option(command.get_option("--node"));
  command.add_option("--node", arguments.options.node_urls, "A node to load; repeatable")
      ->type_name("URL");
  CLI::App& group = *command.add_option_group("New cluster", "Used without --dir and --node");
  group.add_option("--nodes", arguments.node_count, "Number of nodes")
      ->transform(RequireInteger(1, 2000))
      ->capture_default_str();
  group.add_option("--latency", arguments.latency_model, "The emulator's latency model")
      ->check(CLI::IsMember({"s3", "short-tail", "express", "none"}))
      ->capture_default_str();
  arguments.node_settings.AddOptions(group);
  group.callback([&] { arguments.has_cluster_options = group.count_all() > 0; });
}

}  // namespace

void AddBenchCommands(Program& program) {
  const auto arguments = std::make_shared<BenchArguments>();
  CLI::App& bench = program.AddCommand(
      "bench", "Generate load, measure latency and cost, and check every answer",
      [arguments](const CommonOptions& common) { return RunBenchCommand(common, *arguments); });
  AddLoadOptions(bench, *arguments);
  AddReportOptions(bench, *arguments);
  AddShardOptions(bench, *arguments);
  AddClusterOptions(bench, *arguments);

  const auto path = std::make_shared<std::string>();
  program
      .AddCommand("check-history", "Check a recorded history against the five promises",
                  [path](const CommonOptions& common) { return RunCheckHistory(common, *path); })
      .add_option("FILE", *path, "JSON Lines, as `deed bench --history` writes them")
      ->required();
}

}  // namespace deed
