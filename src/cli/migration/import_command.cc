// import.
#include <algorithm>
#include <map>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/migration/migration_command.h"
#include "cli/migration/part_importer.h"
#include "cli/migration/retries.h"
#include "cli/migration/source_parts.h"

namespace deed {
namespace {

// So many failures have a common cause, such as a missing permission.
constexpr uint64_t kMaxFailedPartCount = 1000;
constexpr uint64_t kMaxPartDepth = 512;
// More large parts at once would only wait for the node's buffers.
constexpr uint64_t kMinLargePartMemoryBytes = uint64_t{32} << 20;

struct ImportArguments {
  MigrationArguments migration;
  SecondStoreArguments source;
  size_t part_depth = 1;
  bool has_objects = false;
  bool overwrites = false;
  bool verifies = false;
  bool skips_md5 = false;
  RemovedPartPolicy removed_part_policy = RemovedPartPolicy::kFail;
};

Result<std::unique_ptr<Source>> OpenSource(const ImportArguments& arguments,
                                           const NodeOptions& node) {
  if (!arguments.source.url.starts_with("s3://")) {
    return OpenLocalSource(arguments.source.url);
  }
  const StoreOptions options = GetSecondStoreOptions(arguments.source, "DEED_SOURCE_", node.store);
  DEED_RETURN_IF_ERROR(
      CheckNoOverlap(node.store, options, "the source", arguments.migration.selection.prefix));
  return OpenS3Source(options, node.open_timeout);
}

// Returns true if the source answers a listing.
bool IsSourceAvailable(Source& source, const std::string& prefix) {
  bool has_answered = false;
  const Status status = source.ListFiles(prefix, [&](const SourceEntry&) {
    has_answered = true;
    return Status(StatusCode::kPreconditionFailed, "the first entry ends the listing");
  });
  return has_answered || status.ok();
}

// One part's own defect does not keep the others from being imported. An outage ends the run.
Status HandleResult(PartPipeline& pipeline, Source& source, const std::string& prefix,
                    const Result<PartResult>& result) {
  const bool is_outage =
      IsTransient(result.code()) &&
      (result.status().GetDetail<SourceFailure>() == nullptr || !IsSourceAvailable(source, prefix));
  if (result.ok() || is_outage || pipeline.report().failed_part_count >= kMaxFailedPartCount) {
    return result.status();
  }
  pipeline.PrintMessage(result.status().message());
  return {};
}

Result<MigrationReport> ImportParts(Node& node, Source& source, const ImportArguments& arguments,
                                    std::chrono::milliseconds timeout) {
  const MigrationArguments& migration = arguments.migration;
  PartPipeline pipeline("importing", migration.pipeline, timeout,
                        {[&](const Result<PartResult>& result) {
                          return HandleResult(pipeline, source, migration.selection.prefix, result);
                        }});
  const SourceReadOptions reads{migration.pipeline.buffer_limit_bytes, !arguments.skips_md5,
                                [&](uint64_t size) { return pipeline.RecordBytes(size); }};
  // The jobs share the importer, since they run until the pipeline is destroyed.
  const auto importer = std::make_shared<PartImporter>(
      node, source,
      ImportOptions{migration.namespace_name, arguments.overwrites, arguments.verifies,
                    arguments.removed_part_policy, timeout, reads});
  DEED_RETURN_IF_ERROR(RunWithRetries([&] { return importer->Start(); }, timeout));
  const auto add_part = [&](PlainPart part, Status error) {
    std::string name = part.name;
    const uint64_t memory_bytes = std::max(GetSourceBufferBytes(source, part.GetSize()),
                                           std::min(part.GetSize(), kMinLargePartMemoryBytes));
    return pipeline.AddJob(std::move(name), memory_bytes,
                           [importer, part = std::move(part), error = std::move(error)] {
                             return error.ok() ? importer->ImportPart(part)
                                               : error.WithDetail(SourceFailure{});
                           });
  };
  DEED_RETURN_IF_ERROR(VisitSourceParts(source,
                                        arguments.has_objects ? kObjectDepth : arguments.part_depth,
                                        migration.selection, reads.checks_md5, add_part));
  DEED_RETURN_IF_ERROR(pipeline.Finish());
  return pipeline.report();
}

Result<ExitCode> RunImport(const CommonOptions& options, const ImportArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(NodeOptions node_options,
                        GetMigrationNodeOptions(options, arguments.migration));
  node_options.creates_missing_pool = true;
  DEED_ASSIGN_OR_RETURN(const auto source, OpenSource(arguments, node_options));
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open(node_options));
  DEED_ASSIGN_OR_RETURN(const MigrationReport report,
                        ImportParts(*node, *source, arguments, options.timeout));
  const Json result = EncodeMigrationReport(arguments.migration, report);
  PrintResult(options, result, FormatFields(result));
  return report.failed_part_count == 0 ? ExitCode::kSuccess : ExitCode::kFailure;
}

}  // namespace

void AddImportCommand(Program& program) {
  const auto arguments = std::make_shared<ImportArguments>();
  CLI::App& command = program.AddCommand(
      "import", "Copy a directory tree or an S3 prefix of parts into a namespace",
      [arguments](const CommonOptions& options) { return RunImport(options, *arguments); });
  AddMigrationOptions(command, arguments->migration);
  AddTextOption(command, "SOURCE", arguments->source.url, "PATH|URL",
                "A directory, or s3://BUCKET/PREFIX")
      ->required();
  CLI::Option* depth_option =
      command
          .add_option("--part-depth", arguments->part_depth,
                      "Each directory at this depth is a part, and so is each file above it")
          ->transform(RequireInteger(1, kMaxPartDepth))
          ->capture_default_str();
  command
      .add_flag("--objects", arguments->has_objects, "Each file is a part, as in the S3 gateway")
      ->excludes(depth_option);
  command.add_flag("--overwrite", arguments->overwrites, "Replace parts that have other content");
  command.add_flag("--verify", arguments->verifies,
                   "Read the source again, and compare each part's SHA-256 digests with it");
  const std::map<std::string, RemovedPartPolicy> policies = {
      {"fail", RemovedPartPolicy::kFail},
      {"skip", RemovedPartPolicy::kSkip},
      {"import", RemovedPartPolicy::kImport}};
  command
      .add_option_function<std::string>(
          "--if-removed",
          [arguments, policies](const std::string& name) {
            arguments->removed_part_policy = policies.at(name);
          },
          "For a part that was removed after an earlier import, as by a merge")
      ->check(CLI::IsMember(policies))
      ->default_str("fail");
  command.add_flag("--skip-md5", arguments->skips_md5, "Do not compare objects with their ETags");
  AddTextOption(command, "--source-endpoint", arguments->source.endpoint, "URL",
                "Store of the source (default: that of the pool)");
  AddTextOption(command, "--source-region", arguments->source.region, "REGION",
                "Signing region of the source (default: that of the pool)");
}

}  // namespace deed
