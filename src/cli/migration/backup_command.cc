// backup and recover.
#include <chrono>
#include <cstdio>
#include <filesystem>
#include <memory>
#include <thread>
#include <utility>

#include "backup/backup.h"
#include "backup/backup_worker.h"
#include "backup/destination.h"
#include "base/errors.h"
#include "cli/commands.h"
#include "cli/migration/backup_metrics.h"
#include "cli/migration/copy_loop.h"
#include "cli/migration/migration_command.h"
#include "store/store_config.h"

namespace deed {
namespace {

struct BackupArguments {
  SecondStoreArguments destination;
  BackupOptions options;
  bool allows_empty = false;
  bool is_shared = false;
  bool follows = false;
  std::chrono::milliseconds interval = std::chrono::seconds(10);
  std::string metrics_address;
};

// With the source's settings, the copy of a part has the same manifest id.
Result<PoolSettings> ReadPoolSettings(const NodeOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, Admin::Open(options));
  DEED_ASSIGN_OR_RETURN(const std::string text, admin->InspectObject("pool"));
  DEED_ASSIGN_OR_RETURN(const Json object, ParseJsonObject(text));
  const Json pool = object.value("metadata", Json::object());
  return PoolSettings{pool.value("pack_threshold_bytes", uint64_t{0}),
                      pool.value("chunk_bytes", uint64_t{0}),
                      pool.value("member_shard_count", uint32_t{0}),
                      std::chrono::milliseconds(pool.value("receipt_retention_ms", int64_t{0}))};
}

Result<SourceLocation> GetSourceLocation(const CommonOptions& common, const NodeOptions& options) {
  DEED_ASSIGN_OR_RETURN(const StoreConfig store, ResolveStoreConfig(options.store));
  SourceLocation location{store.GetPoolUrl(), store.endpoint};
  if (!common.cluster_directory.empty() && common.store.endpoint.empty()) {
    std::error_code error;  // The path is then empty, and only the endpoint identifies the store.
    location.cluster_directory = std::filesystem::canonical(common.cluster_directory, error);
  }
  return location;
}

Result<NodeOptions> GetDestinationOptions(const BackupArguments& arguments,
                                          const NodeOptions& source_options) {
  NodeOptions options = source_options;
  options.store = GetSecondStoreOptions(arguments.destination, "DEED_TO_", source_options.store);
  DEED_RETURN_IF_ERROR(CheckNoOverlap(source_options.store, options.store, "the destination"));
  DEED_ASSIGN_OR_RETURN(options.pool_settings, ReadPoolSettings(source_options));
  options.server_id = kBackupOwnerPrefix + options.server_id;
  options.creates_missing_pool = true;
  options.upgrades_pool = false;  // See OpenDestination.
  return options;
}

// Returns the claim of the destination, without writing to it.
Result<Part> ReadClaim(NodeOptions options) {
  options.mode = NodeMode::kReadOnly;
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open(options));
  return node->Resolve({kBackupNamespace, kClaimName, std::nullopt, options.open_timeout});
}

// An upgrade stops the nodes of a pool. So it upgrades a pool of an older format only if that is a
// backup of this source.
Result<std::unique_ptr<Node>> OpenDestination(NodeOptions options, Node& source,
                                              const BackupOptions& backup) {
  Result<std::unique_ptr<Node>> node = Node::Open(options);
  if (node.code() == StatusCode::kMisconfigured) {
    if (const Result<Part> claim = ReadClaim(options); claim.ok()) {
      DEED_ASSIGN_OR_RETURN(const NodeStatus status, source.GetStatus());
      DEED_RETURN_IF_ERROR(CheckClaimedSource(claim->attributes, status.pool_id,
                                              backup.source_location, backup.adopts));
      options.upgrades_pool = true;
      node = Node::Open(options);
    } else if (IsTransient(claim.code())) {
      node = claim.status();
    }
  }
  if (!node.ok()) {
    return AddContext(node.status(), "the destination");
  }
  return node;
}

Status ValidateBackupArguments(const BackupArguments& arguments) {
  const std::chrono::milliseconds undo_period = arguments.options.undo_period;
  if (std::cmp_greater(undo_period.count(), kMaxViewLeaseMs)) {
    return MakeError(StatusCode::kInvalidArgument, "--undo-period must be at most {} seconds",
                     kMaxViewLeaseMs / 1000);
  }
  constexpr int64_t kMaxRunsPerUndoPeriod = kMaxViewsPerNamespace * 9 / 10;
  if (arguments.follows && undo_period / arguments.interval > kMaxRunsPerUndoPeriod) {
    return MakeError(StatusCode::kInvalidArgument,
                     "each run leaves a view of a namespace, so --undo-period must be at most {} "
                     "times --interval",
                     kMaxRunsPerUndoPeriod);
  }
  return {};
}

// Returns only after an error.
Task<Status> FollowSource(const CommonOptions& options, const BackupArguments& arguments,
                          BackupWorker& worker, const NodeClient& destination,
                          BackupMetrics& metrics, CopyDisplay& display) {
  DEED_CO_ASSIGN_OR_RETURN(const std::string stored_report, co_await ReadStoredReport(destination));
  if (const Result<Json> report = ParseJsonObject(stored_report);
      report.ok() && GetString(*report, "prefix") == arguments.options.prefix) {
    metrics.SetReport(*report);
  }
  co_return co_await worker.FollowSource(arguments.interval, [&](Result<Json> report) {
    metrics.RecordRun(report);
    if (!report.ok()) {
      display.PrintMessage("the run has failed, and is repeated: " + report.status().message());
      return;
    }
    (*report)["lag_seconds"] = metrics.GetLagSeconds();
    display.Erase();
    PrintResult(options, *report, FormatFields(*report) + '\n');
    static_cast<void>(std::fflush(stdout));
  });
}

// Opens both pools, and returns the report of the run.
Result<Json> TryBackup(const CommonOptions& options, const BackupArguments& arguments,
                       BackupMetrics& metrics, CopyDisplay& display) {
  BackupOptions backup = arguments.options;
  DEED_ASSIGN_OR_RETURN(const NodeOptions source_options,
                        GetPipelineNodeOptions(options, backup.pipeline));
  DEED_ASSIGN_OR_RETURN(backup.source_location, GetSourceLocation(options, source_options));
  DEED_ASSIGN_OR_RETURN(const auto loop, CopyLoop::Create(backup.pipeline.concurrency));
  DEED_ASSIGN_OR_RETURN(const auto source_node, Node::Open(source_options));
  const NodeClient source = loop->CreateClient(*source_node, options.timeout);
  // A misspelled prefix neither creates the destination nor supersedes a running backup.
  if (!backup.prefix.empty() && !arguments.allows_empty) {
    DEED_RETURN_IF_ERROR(loop->loop().RunBlocking(
        [&] { return CheckPrefixSelectsNamespace(source, backup.prefix); }));
  }
  DEED_ASSIGN_OR_RETURN(const NodeOptions destination_options,
                        GetDestinationOptions(arguments, source_options));
  DEED_ASSIGN_OR_RETURN(const auto destination_node,
                        OpenDestination(destination_options, *source_node, backup));
  const NodeClient destination = loop->CreateClient(*destination_node, options.timeout);
  backup.pipeline.on_progress = display.GetCallback();
  const auto write_backup = [&]() -> Task<Result<Json>> {
    BackupWorker worker(source, destination, backup);
    if (arguments.follows) {
      co_return co_await FollowSource(options, arguments, worker, destination, metrics, display);
    }
    co_return co_await (arguments.is_shared ? worker.CompleteRun()
                                            : WriteBackup(source, destination, backup));
  };
  return loop->loop().RunBlocking(write_backup);
}

Result<ExitCode> RunBackup(const CommonOptions& options, const BackupArguments& arguments) {
  DEED_RETURN_IF_ERROR(ValidateBackupArguments(arguments));
  CopyDisplay display("backing up");
  BackupMetrics metrics;
  std::unique_ptr<HttpServer> metrics_server;
  if (!arguments.metrics_address.empty()) {
    DEED_ASSIGN_OR_RETURN(metrics_server, metrics.StartServer(arguments.metrics_address));
    display.PrintMessage("the metrics are at " + metrics_server->GetUrl() + "/metrics");
  }
  Result<Json> report = TryBackup(options, arguments, metrics, display);
  while (arguments.follows && IsTransient(report.code())) {  // The worker has not started.
    metrics.RecordRun(report);
    display.PrintMessage("the start has failed, and is repeated: " + report.status().message());
    std::this_thread::sleep_for(std::chrono::seconds(1));
    report = TryBackup(options, arguments, metrics, display);
  }
  DEED_RETURN_IF_ERROR(report.status());
  display.Erase();
  PrintResult(options, *report, FormatFields(*report));
  return ExitCode::kSuccess;
}

Result<ExitCode> RunRecover(const CommonOptions& options, bool keeps_backup) {
  DEED_ASSIGN_OR_RETURN(NodeOptions node_options, GetAdminOptions(options));
  node_options.server_id = kBackupOwnerPrefix + node_options.server_id;
  DEED_ASSIGN_OR_RETURN(const auto loop, CopyLoop::Create(/*concurrency=*/1));
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open(node_options));
  const NodeClient pool = loop->CreateClient(*node, options.timeout);
  DEED_ASSIGN_OR_RETURN(const Json report, loop->loop().RunBlocking(
                                               [&] { return RecoverBackup(pool, keeps_backup); }));
  PrintResult(options, report,
              report.empty() ? "no run of the backup has completed\n" : FormatFields(report));
  return ExitCode::kSuccess;
}

void AddSharingOptions(CLI::App& command, BackupArguments& arguments) {
  command.add_flag("--shared", arguments.is_shared,
                   "Share the run with the other processes that have this flag or --follow");
  CLI::Option* follow =
      command.add_flag("--follow", arguments.follows, "Keep updating the backup; implies --shared");
  AddSecondsOption(command, "--interval", arguments.interval,
                   "Least time between the starts of two runs", std::chrono::milliseconds(100))
      ->needs(follow);
  AddTextOption(command, "--metrics-listen", arguments.metrics_address, "HOST:PORT",
                "Serve the lag at /metrics")
      ->needs(follow);
  AddSecondsOption(command, "--worker-timeout", arguments.options.sharing.worker_timeout,
                   "Time after which the others take over from a silent worker",
                   std::chrono::seconds(2));
}

}  // namespace

void AddRecoverCommand(Program& program) {
  const auto keeps_backup = std::make_shared<bool>(false);
  program
      .AddCommand("recover", "Complete the last update of a backup, and make it a pool of its own",
                  [keeps_backup](const CommonOptions& options) {
                    return RunRecover(options, *keeps_backup);
                  })
      .add_flag("--keep-backup", *keeps_backup,
                "Only complete the update; the pool stays a backup");
}

void AddBackupCommand(Program& program) {
  const auto arguments = std::make_shared<BackupArguments>();
  CLI::App& command = program.AddCommand(
      "backup", "Write or update a verified copy of the live pool, which opens as a pool",
      [arguments](const CommonOptions& options) { return RunBackup(options, *arguments); });
  AddTextOption(command, "--to", arguments->destination.url, "URL",
                "s3://BUCKET/PREFIX: unused, or an earlier backup of this pool")
      ->required();
  AddTextOption(command, "--to-endpoint", arguments->destination.endpoint, "URL",
                "Store of the destination (default: that of the pool)");
  AddTextOption(command, "--to-region", arguments->destination.region, "REGION",
                "Signing region of the destination (default: that of the pool)");
  command.add_option("--prefix", arguments->options.prefix, "Only namespaces with this prefix");
  AddSecondsOption(command, "--lease", arguments->options.lease,
                   "How long the source keeps the views of a killed run", std::chrono::seconds(1));
  AddSecondsOption(command, "--undo-period", arguments->options.undo_period,
                   "How long the backup keeps the states that this run replaces",
                   std::chrono::seconds(0));
  command.add_flag("--allow-empty", arguments->allows_empty,
                   "Succeed even if no namespace has the prefix");
  command.add_flag("--adopt", arguments->options.adopts,
                   "Accept a backup from another location of this pool, or one without a claim");
  AddSharingOptions(command, *arguments);
  AddPipelineOptions(command, arguments->options.pipeline);
}

}  // namespace deed
