// backup.
#include <chrono>
#include <filesystem>
#include <memory>
#include <utility>

#include "backup/backup.h"
#include "backup/destination.h"
#include "base/errors.h"
#include "cli/commands.h"
#include "cli/migration/copy_loop.h"
#include "cli/migration/migration_command.h"
#include "store/store_config.h"

namespace deed {
namespace {

struct BackupArguments {
  SecondStoreArguments destination;
  BackupOptions options;
  bool allows_empty = false;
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
    }
  }
  if (!node.ok()) {
    return AddContext(node.status(), "the destination");
  }
  return node;
}

Result<ExitCode> RunBackup(const CommonOptions& options, const BackupArguments& arguments) {
  BackupOptions backup = arguments.options;
  if (std::cmp_greater(backup.undo_period.count(), kMaxViewLeaseMs)) {
    return MakeError(StatusCode::kInvalidArgument, "--undo-period must be at most {} seconds",
                     kMaxViewLeaseMs / 1000);
  }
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
  CopyDisplay display("backing up");
  backup.pipeline.on_progress = display.GetCallback();
  const auto write_backup = [&] { return WriteBackup(source, destination, backup); };
  DEED_ASSIGN_OR_RETURN(const Json report, loop->loop().RunBlocking(write_backup));
  display.Erase();
  PrintResult(options, report, FormatFields(report));
  return ExitCode::kSuccess;
}

}  // namespace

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
  AddPipelineOptions(command, arguments->options.pipeline);
}

}  // namespace deed
