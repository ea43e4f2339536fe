// import.
#include <map>
#include <memory>
#include <utility>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/migration/migration_command.h"
#include "cli/migration/sources.h"
#include "migration/import.h"
#include "migration/source_parts.h"

namespace deed {
namespace {

constexpr uint64_t kMaxPartDepth = 512;

struct ImportArguments {
  bool has_s3_source() const { return source.url.starts_with("s3://"); }

  MigrationArguments migration;
  SecondStoreArguments source;
  ImportOptions options;  // Without the fields that the other members determine.
  bool has_objects = false;
  bool skips_md5 = false;
};

Result<std::unique_ptr<Source>> OpenSource(CopyLoop& loop, const ImportArguments& arguments,
                                           const NodeOptions& node) {
  if (!arguments.has_s3_source()) {
    return OpenLocalSource(loop, arguments.source.url);
  }
  const StoreOptions options = GetSecondStoreOptions(arguments.source, "DEED_SOURCE_", node.store);
  DEED_RETURN_IF_ERROR(
      CheckNoOverlap(node.store, options, "the source", arguments.migration.selection.prefix));
  return OpenS3Source(loop, options, node.open_timeout);
}

ImportOptions GetImportOptions(const ImportArguments& arguments, CopyDisplay& display) {
  ImportOptions options = arguments.options;
  options.namespace_name = arguments.migration.namespace_name;
  options.selection = arguments.migration.selection;
  options.part_depth = arguments.has_objects ? kObjectDepth : options.part_depth;
  options.checks_md5 = arguments.has_s3_source() && !arguments.skips_md5;
  options.pipeline = arguments.migration.pipeline;
  options.pipeline.on_progress = display.GetCallback();
  options.on_failed_part = [&display](const Status& error) {
    display.PrintMessage(error.message());
  };
  return options;
}

Result<ExitCode> RunImport(const CommonOptions& options, const ImportArguments& arguments) {
  DEED_ASSIGN_OR_RETURN(NodeOptions node_options,
                        GetMigrationNodeOptions(options, arguments.migration));
  node_options.creates_missing_pool = true;
  DEED_ASSIGN_OR_RETURN(const auto loop,
                        CopyLoop::Create(arguments.migration.pipeline.concurrency));
  DEED_ASSIGN_OR_RETURN(const auto source, OpenSource(*loop, arguments, node_options));
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open(node_options));
  const NodeClient client = loop->CreateClient(*node, options.timeout);
  CopyDisplay display("importing");
  const auto import_parts = [&] {
    return ImportParts(client, *source, GetImportOptions(arguments, display));
  };
  DEED_ASSIGN_OR_RETURN(const CopyReport report, loop->loop().RunBlocking(import_parts));
  display.Erase();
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
          .add_option("--part-depth", arguments->options.part_depth,
                      "Each directory at this depth is a part, and so is each file above it")
          ->transform(RequireInteger(1, kMaxPartDepth))
          ->capture_default_str();
  command
      .add_flag("--objects", arguments->has_objects, "Each file is a part, as in the S3 gateway")
      ->excludes(depth_option);
  command.add_flag("--overwrite", arguments->options.overwrites,
                   "Replace parts that have other content");
  command.add_flag("--verify", arguments->options.verifies,
                   "Read the source again, and compare each part's SHA-256 digests with it");
  const std::map<std::string, RemovedPartPolicy> policies = {
      {"fail", RemovedPartPolicy::kFail},
      {"skip", RemovedPartPolicy::kSkip},
      {"import-once", RemovedPartPolicy::kImportOnce},
      {"import", RemovedPartPolicy::kImport}};
  command
      .add_option_function<std::string>(
          "--if-removed",
          [arguments, policies](const std::string& name) {
            arguments->options.removed_part_policy = policies.at(name);
          },
          "For a part that was removed after an earlier import, as by a merge")
      ->check(CLI::IsMember(policies))
      ->default_str("fail");
  command.add_flag("--first-import", arguments->options.is_first_import,
                   "The namespace has parts, but no import has written to it");
  command.add_flag("--restart", arguments->options.restarts,
                   "If the namespace is empty, forget the earlier imports of the source's names");
  command.add_flag("--allow-reorder", arguments->options.allows_reorder,
                   "Accept another sequence offset than that of earlier imports from the table");
  command.add_flag("--skip-md5", arguments->skips_md5, "Do not compare objects with their ETags");
  AddTextOption(command, "--source-endpoint", arguments->source.endpoint, "URL",
                "Store of the source (default: that of the pool)");
  AddTextOption(command, "--source-region", arguments->source.region, "REGION",
                "Signing region of the source (default: that of the pool)");
}

}  // namespace deed
