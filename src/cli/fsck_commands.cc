// fsck and inspect.
#include <fmt/core.h>

#include <memory>
#include <optional>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/fsck_output.h"

namespace deed {
namespace {

Json EncodeReport(const FsckReport& report) {
  return {{"namespace_count", report.namespace_count},
          {"part_count", report.part_count},
          {"logical_bytes", report.logical_bytes},
          {"object_count", report.object_count},
          {"verified_bytes", report.verified_bytes},
          {"compared_round", report.compared_round ? Json(*report.compared_round) : Json()},
          {"index_rebuilt", report.is_index_rebuilt},
          {"resumed", report.is_resumed},
          {"collector_stopped", report.is_collector_stopped},
          {"problem_count", report.problem_count},
          {"problems", EncodeProblems(report.problems)}};
}

std::string FormatReport(const FsckReport& report, const FsckOptions& options) {
  Json summary = {
      {"namespaces", report.namespace_count},
      {"parts", fmt::format("{} ({})", report.part_count, FormatBytes(report.logical_bytes))},
      {"objects", report.object_count}};
  if (options.verify_data) {
    summary["verified"] = FormatBytes(report.verified_bytes);
  }
  summary["index"] =
      (report.is_index_rebuilt ? "rebuilt, then " : "") +
      (report.compared_round ? fmt::format("compared at round {}", *report.compared_round)
                             : "not compared");
  if (report.is_resumed) {
    summary["resumed"] = "from a checkpoint";
  }
  summary["problems"] =
      report.problem_count > report.problems.size()
          ? fmt::format("{} ({} listed)", report.problem_count, report.problems.size())
          : std::to_string(report.problem_count);
  if (report.is_collector_stopped) {
    summary["collector"] = "stopped; nothing is deleted until `deed repair` succeeds";
  }
  return FormatProblems(report.problems) + FormatFields(summary);
}

Result<FsckReport> CheckPoolWithProgress(Admin& admin, FsckOptions options) {
  ProgressLine line;
  options.on_progress = CreateProgressCallback(line);
  return admin.CheckPool(options);
}

Result<ExitCode> RunFsck(const CommonOptions& options, const FsckOptions& fsck_options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_ASSIGN_OR_RETURN(const FsckReport report, CheckPoolWithProgress(*admin, fsck_options));
  PrintResult(options, EncodeReport(report), FormatReport(report, fsck_options));
  return report.problem_count == 0 ? ExitCode::kSuccess : ExitCode::kFailure;
}

struct InspectArguments {
  std::optional<std::string> key;
  std::optional<std::string> namespace_name;
};

Result<ExitCode> Inspect(const CommonOptions& options, const InspectArguments& arguments) {
  if (arguments.key.has_value() == arguments.namespace_name.has_value()) {
    return MakeError(StatusCode::kInvalidArgument, "give either KEY or --namespace (see --help)");
  }
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_ASSIGN_OR_RETURN(const std::string text,
                        arguments.key
                            ? admin->InspectObject(*arguments.key)
                            : admin->InspectBinding(arguments.namespace_name.value_or("")));
  const Json json = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  PrintResult(options, json, json.dump(2) + '\n');
  return ExitCode::kSuccess;
}

}  // namespace

void AddFsckCommands(Program& program) {
  const auto fsck_options = std::make_shared<FsckOptions>();
  CLI::App& fsck = program.AddCommand(
      "fsck", "Check the pool's parts and the collector's index, while nodes run",
      [fsck_options](const CommonOptions& options) { return RunFsck(options, *fsck_options); });
  fsck.add_flag("--verify-data", fsck_options->verify_data,
                "Also read every file, and check its checksums, its SHA-256 and the manifest id");
  fsck.add_flag("--rebuild-index", fsck_options->rebuild_index,
                "Correct or replace the collector's index, which restarts a stopped collector");
  fsck.add_flag("--resume", fsck_options->resume,
                "Continue a run that was interrupted in the last 30 minutes, if there is one");
  fsck.add_option("--max-objects-per-pass", fsck_options->max_objects_per_pass,
                  "Bounds memory; further references and keys are sorted in temporary objects")
      ->transform(RequireInteger(1, uint64_t{1} << 40))
      ->capture_default_str();

  const auto arguments = std::make_shared<InspectArguments>();
  CLI::App& inspect = program.AddCommand(
      "inspect", "Print a stored object as JSON",
      [arguments](const CommonOptions& options) { return Inspect(options, *arguments); });
  inspect.add_option("KEY", arguments->key, "A key relative to the pool, such as gc/state");
  inspect.add_option("--namespace", arguments->namespace_name, "Print this namespace's binding");
}

}  // namespace deed
