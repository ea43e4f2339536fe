// backup.
#include <absl/time/clock.h>
#include <absl/time/time.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <memory>
#include <set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "cli/backup/destination.h"
#include "cli/backup/namespace_plan.h"
#include "cli/backup/namespace_switch.h"
#include "cli/backup/parallel_jobs.h"
#include "cli/backup/pending_switches.h"
#include "cli/backup/source_markers.h"
#include "cli/backup/source_views.h"
#include "cli/commands.h"
#include "cli/migration/import_record.h"
#include "cli/migration/migration_command.h"
#include "store/store_config.h"

namespace deed {
namespace {

constexpr std::chrono::seconds kClaimCheckInterval{2};

struct BackupArguments {
  SecondStoreArguments destination;
  std::string prefix;
  PipelineOptions pipeline;
  std::chrono::milliseconds lease = std::chrono::minutes(10);
  bool adopts = false;
};

std::string FormatCurrentTime() {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::Now(), absl::UTCTimeZone());
}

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

Result<SourceIdentity> GetSourceIdentity(const CommonOptions& common, const NodeOptions& options,
                                         std::string pool_id) {
  DEED_ASSIGN_OR_RETURN(const StoreConfig store, ResolveStoreConfig(options.store));
  SourceIdentity identity{std::move(pool_id), store.GetPoolUrl(), store.endpoint, ""};
  if (!common.cluster_directory.empty() && common.store.endpoint.empty()) {
    std::error_code error;  // The path is then empty, and only the endpoint identifies the store.
    identity.cluster_directory = std::filesystem::canonical(common.cluster_directory, error);
  }
  return identity;
}

Result<NodeOptions> GetDestinationOptions(const BackupArguments& arguments,
                                          const NodeOptions& source_options) {
  NodeOptions options = source_options;
  options.store = GetSecondStoreOptions(arguments.destination, "DEED_TO_", source_options.store);
  DEED_RETURN_IF_ERROR(CheckNoOverlap(source_options.store, options.store, "the destination"));
  DEED_ASSIGN_OR_RETURN(options.pool_settings, ReadPoolSettings(source_options));
  options.server_id = kBackupOwnerPrefix + options.server_id;
  options.creates_missing_pool = true;
  options.upgrades_pool = false;  // No backup has an older format, so that pool is refused.
  return options;
}

Result<std::unique_ptr<Node>> OpenDestination(const NodeOptions& options) {
  Result<std::unique_ptr<Node>> node = Node::Open(options);
  if (!node.ok()) {
    return AddContext(node.status(), "the destination");
  }
  return node;
}

// A pool that existed before the backup has ignored the settings in `options`.
Status CheckChunkSize(const NodeOptions& options) {
  DEED_ASSIGN_OR_RETURN(const PoolSettings settings, ReadPoolSettings(options));
  if (settings.chunk_bytes != options.pool_settings.chunk_bytes) {
    return MakeError(
        StatusCode::kPreconditionFailed,
        "the destination is a pool with a chunk size of {} bytes instead of {}, so its "
        "parts would have other manifest ids",
        settings.chunk_bytes, options.pool_settings.chunk_bytes);
  }
  return {};
}

// One run, between the claim of the destination and the switch of its namespaces.
class BackupRun {
 public:
  BackupRun(PoolReader source, Destination& destination, const BackupArguments& arguments)
      : source_(source), destination_(destination), arguments_(arguments) {}

  // Returns the report.
  Result<Json> WriteBackup() {
    DEED_RETURN_IF_ERROR(CompletePendingSwitches(destination_));
    DEED_RETURN_IF_ERROR(CopySource());
    DEED_RETURN_IF_ERROR(AdvanceSourceMarker(source_, destination_));
    DEED_RETURN_IF_ERROR(SwitchNamespaces(destination_, plans_, arguments_.pipeline.concurrency));
    DEED_RETURN_IF_ERROR(destination_.CompleteRun(FormatJson(report_)));
    return report_;
  }

 private:
  // The views follow the claim, so a later run never stores an earlier state.
  Status CopySource() {
    SourceViews views(source_, arguments_.lease, arguments_.pipeline.concurrency);
    report_ = {{"prefix", arguments_.prefix}, {"earliest_instant", FormatCurrentTime()}};
    DEED_RETURN_IF_ERROR(views.OpenViews(arguments_.prefix));
    report_["latest_instant"] = FormatCurrentTime();
    DEED_RETURN_IF_ERROR(CheckNoNamespaceIsMissing(views.views()));
    DEED_RETURN_IF_ERROR(PlanNamespaces(views.views()));
    return StageParts();
  }

  // A pool keeps listing a namespace that it has dropped. One that is missing indicates a damaged
  // or restored source, so the backup may have its only copy.
  Status CheckNoNamespaceIsMissing(const std::vector<View>& views) const {
    std::set<std::string_view> source_names;
    for (const View& view : views) {
      source_names.insert(view.namespace_name);
    }
    const PoolReader& pool = destination_.pool();
    DEED_ASSIGN_OR_RETURN(const auto names, pool.ListNamespaces(arguments_.prefix));
    for (const std::string& name : names) {
      // The views exclude the markers of imports, but a backup by release 0.3 has copied them.
      if (IsBackupNamespace(name) || IsMarkerNamespace(name) || source_names.contains(name)) {
        continue;
      }
      DEED_RETURN_IF_ERROR(pool.VisitParts(name, {}, [&](const PartInfo& info) {
        return CheckBackupOwner(info).ok()
                   ? MakeError(StatusCode::kPreconditionFailed,
                               "the backup has the namespace {}, which the source does not list; "
                               "recover it, or drop it in the backup",
                               QuoteText(name))
                   : Status();
      }));
    }
    return {};
  }

  // Ends a run that a later one has superseded.
  Status CheckClaimPeriodically() {
    if (std::chrono::steady_clock::now() < next_claim_check_time_) {
      return {};
    }
    const Status status = destination_.CheckClaim();
    next_claim_check_time_ = std::chrono::steady_clock::now() + kClaimCheckInterval;
    return IsTransient(status.code()) ? Status() : status;
  }

  Status PlanNamespaces(const std::vector<View>& views) {
    plans_.resize(views.size());
    const auto plan_namespace = [&](size_t index) {
      Result<NamespacePlan> plan = PlanNamespace(source_, views[index], destination_.pool());
      if (!plan.ok()) {
        return AddContext(plan.status(), "namespace " + QuoteText(views[index].namespace_name));
      }
      plans_[index] = *std::move(plan);
      return Status();
    };
    DEED_RETURN_IF_ERROR(
        RunParallelJobs(views.size(), arguments_.pipeline.concurrency, plan_namespace));
    uint64_t part_count = 0;
    uint64_t size_bytes = 0;
    uint64_t removed_part_count = 0;
    for (const NamespacePlan& plan : plans_) {
      part_count += plan.kept_parts.size() + plan.added_parts.size();
      size_bytes += plan.size_bytes;
      removed_part_count += plan.removed_parts.size();
    }
    report_.update({{"namespaces", plans_.size()},
                    {"parts", part_count},
                    {"bytes", size_bytes},
                    {"removed_parts", removed_part_count}});
    std::erase_if(plans_, [](const NamespacePlan& plan) { return !plan.has_changes(); });
    return {};
  }

  Status StageParts() {
    PartPipeline pipeline("backing up", arguments_.pipeline, source_.timeout,
                          {[](const Result<PartResult>& result) { return result.status(); },
                           [this] { return CheckClaimPeriodically(); }});
    for (NamespacePlan& plan : plans_) {
      for (AddedPart& part : plan.added_parts) {
        DEED_RETURN_IF_ERROR(
            pipeline.AddJob(part.name, std::min(part.size, kMaxPartMemoryBytes),
                            [&] { return StagePart(plan.namespace_name, part, pipeline); }));
      }
    }
    DEED_RETURN_IF_ERROR(pipeline.Finish());
    report_.update({{"copied_parts", pipeline.report().copied_part_count},
                    {"copied_bytes", pipeline.report().copied_bytes},
                    {"resumed_parts", pipeline.report().skipped_part_count}});
    return {};
  }

  // Thread-safe.
  Result<PartResult> StagePart(const std::string& namespace_name, AddedPart& part,
                               PartPipeline& pipeline) const {
    const Result<StagedCopy> staged = destination_.StagePart(
        source_, {namespace_name, part.name, part.version, source_.timeout}, part.version_digest,
        [&](uint64_t size) { return pipeline.RecordBytes(size); });
    if (!staged.ok()) {
      return AddContext(staged.status(), "namespace " + QuoteText(namespace_name));
    }
    part.manifest_bytes = staged->manifest_bytes;
    return PartResult{staged->is_copied, part.size};
  }

  const PoolReader source_;
  Destination& destination_;
  const BackupArguments& arguments_;
  std::vector<NamespacePlan> plans_;
  Json report_;
  std::chrono::steady_clock::time_point next_claim_check_time_ =
      std::chrono::steady_clock::now() + kClaimCheckInterval;
};

Result<ExitCode> RunBackup(const CommonOptions& options, const BackupArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(const NodeOptions source_options,
                        GetPipelineNodeOptions(options, arguments.pipeline));
  DEED_ASSIGN_OR_RETURN(const auto source_node, Node::Open(source_options));
  DEED_ASSIGN_OR_RETURN(const NodeOptions destination_options,
                        GetDestinationOptions(arguments, source_options));
  DEED_ASSIGN_OR_RETURN(const auto destination_node, OpenDestination(destination_options));
  DEED_ASSIGN_OR_RETURN(const NodeStatus source_status, source_node->GetStatus());
  DEED_ASSIGN_OR_RETURN(const NodeStatus destination_status, destination_node->GetStatus());
  if (source_status.pool_id == destination_status.pool_id) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the destination is pool {} itself, or a copy of its objects",
                     source_status.pool_id);
  }
  Destination destination({*destination_node, options.timeout});
  DEED_ASSIGN_OR_RETURN(const SourceIdentity source,
                        GetSourceIdentity(options, source_options, source_status.pool_id));
  const PoolReader source_pool{*source_node, options.timeout};
  DEED_RETURN_IF_ERROR(destination.Claim(
      source, arguments.adopts, [&] { return CheckChunkSize(destination_options); },
      [&] { return CheckSourceMarker(source_pool, destination); }));
  const Result<Json> report = BackupRun(source_pool, destination, arguments).WriteBackup();
  if (!report.ok()) {
    // The changes of a later run can cause any error in this one.
    const Status claim_status = IsTransient(report.code()) ? Status() : destination.CheckClaim();
    return claim_status.code() == StatusCode::kPreconditionFailed ? claim_status : report.status();
  }
  PrintResult(options, *report, FormatFields(*report));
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
  command.add_option("--prefix", arguments->prefix, "Only namespaces with this prefix");
  AddSecondsOption(command, "--lease", arguments->lease,
                   "How long the source keeps the views of a killed run", std::chrono::seconds(1));
  command.add_flag("--adopt", arguments->adopts,
                   "Accept a backup from another location of this pool, or one without a claim");
  AddPipelineOptions(command, arguments->pipeline);
}

}  // namespace deed
