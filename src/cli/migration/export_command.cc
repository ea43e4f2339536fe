// export.
#include <chrono>
#include <memory>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/migration/copy_loop.h"
#include "cli/migration/export_directory.h"
#include "cli/migration/migration_command.h"
#include "migration/export.h"

namespace deed {
namespace {

struct ExportArguments {
  MigrationArguments migration;
  ExportOptions options;  // Without the fields that `migration` determines.
};

ExportOptions GetExportOptions(const ExportArguments& arguments, CopyDisplay& display) {
  ExportOptions options = arguments.options;
  options.namespace_name = arguments.migration.namespace_name;
  options.selection = arguments.migration.selection;
  options.pipeline = arguments.migration.pipeline;
  options.pipeline.on_progress = display.GetCallback();
  return options;
}

Result<ExitCode> RunExport(const CommonOptions& options, const ExportArguments& arguments) {
  const MigrationArguments& migration = arguments.migration;
  if (migration.selection.share.count > 1 && arguments.options.view_id.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--share needs --view, so that all shares are of one instant");
  }
  DEED_ASSIGN_OR_RETURN(const NodeOptions node_options,
                        GetMigrationNodeOptions(options, migration));
  DEED_ASSIGN_OR_RETURN(const auto loop, CopyLoop::Create(migration.pipeline.concurrency));
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open(node_options));
  DEED_ASSIGN_OR_RETURN(
      const std::shared_ptr<ExportTarget> directory,
      ExportDirectory::Open(arguments.options.output_directory, migration.selection.share));
  const NodeClient client = loop->CreateClient(*node, options.timeout);
  CopyDisplay display("exporting");
  const auto export_parts = [&] {
    return ExportParts(client, directory, GetExportOptions(arguments, display));
  };
  DEED_ASSIGN_OR_RETURN(const CopyReport report, loop->loop().RunBlocking(export_parts));
  display.Erase();
  const Json result = EncodeMigrationReport(migration, report);
  PrintResult(options, result, FormatFields(result));
  return ExitCode::kSuccess;
}

}  // namespace

void AddExportCommand(Program& program) {
  const auto arguments = std::make_shared<ExportArguments>();
  CLI::App& command = program.AddCommand(
      "export", "Write the parts of one instant as plain files, with their attributes",
      [arguments](const CommonOptions& options) { return RunExport(options, *arguments); });
  AddMigrationOptions(command, arguments->migration);
  AddTextOption(command, "DIRECTORY", arguments->options.output_directory, "PATH",
                "Absent, empty, or an unfinished export to continue")
      ->required();
  command.add_flag("--objects", arguments->options.has_objects,
                   "Write each part of one file as a file, not as a directory");
  CLI::Option* view_option =
      AddTextOption(command, "--view", arguments->options.view_id, "ID", "Export this open view");
  AddSecondsOption(command, "--lease", arguments->options.lease,
                   "How long an interrupted export can be continued", kMinTimeout)
      ->excludes(view_option);
}

}  // namespace deed
