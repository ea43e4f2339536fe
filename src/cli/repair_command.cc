#include <fmt/core.h>

#include <cstdio>
#include <memory>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/fsck_output.h"

namespace deed {
namespace {

Json EncodeLosses(const std::vector<RepairLoss>& losses) {
  Json array = Json::array();
  for (const RepairLoss& loss : losses) {
    array.push_back({{"namespace", loss.namespace_name},
                     {"part", loss.part_name},
                     {"version", loss.part_version},
                     {"object_key", loss.object_key},
                     {"message", loss.message}});
  }
  return array;
}

Json EncodeReport(const RepairReport& report, const RepairOptions& options) {
  Json actions = Json::array();
  for (const RepairAction& action : report.actions) {
    actions.push_back({{"object_key", action.object_key}, {"description", action.description}});
  }
  return {{"dry_run", options.is_dry_run},
          {"actions", std::move(actions)},
          {"losses", EncodeLosses(report.losses)},
          {"earlier_losses", EncodeLosses(report.earlier_losses)},
          {"losses_discarded", options.discards_lost && !options.is_dry_run},
          {"remaining_problems", EncodeProblems(report.remaining_problems)},
          {"unlisted_problem_count", report.unlisted_problem_count},
          {"collector_stopped", report.is_collector_stopped}};
}

std::string FormatLoss(std::string_view label, const RepairLoss& loss) {
  return fmt::format(
      "{}: {}\n  object: {}\n  namespace: {}\n", label,
      loss.part_name.empty() ? FormatValue(loss.message) : "part " + FormatValue(loss.part_name),
      loss.object_key, FormatValue(loss.namespace_name));
}

std::string FormatReport(const RepairReport& report, const RepairOptions& options) {
  std::string text;
  for (const RepairAction& action : report.actions) {
    text += fmt::format("{}: {}\n  object: {}\n", options.is_dry_run ? "planned" : "done",
                        FormatValue(action.description), action.object_key);
  }
  for (const RepairLoss& loss : report.losses) {
    text += FormatLoss("lost", loss);
  }
  for (const RepairLoss& loss : report.earlier_losses) {
    text += FormatLoss("lost, and perhaps discarded by an interrupted try", loss);
  }
  Json summary = {{"actions", report.actions.size()}, {"losses", report.losses.size()}};
  if (!report.losses.empty() && !options.is_dry_run) {
    summary["discarded"] =
        options.discards_lost ? "yes" : "no; restore the objects, or repeat with --discard-lost";
  }
  if (!options.is_dry_run) {
    summary["remaining problems"] =
        report.remaining_problems.size() + report.unlisted_problem_count;
  }
  if (report.is_collector_stopped) {
    summary["collector"] = "stopped; nothing is deleted until `deed repair` succeeds";
  }
  return text + FormatProblems(report.remaining_problems) + FormatFields(summary);
}

Result<RepairReport> RepairWithProgress(const NodeOptions& node_options, RepairOptions options) {
  ProgressLine line;
  options.on_progress = CreateProgressCallback(line);
  options.on_discard = [&line](const RepairLoss& loss) {
    line.Erase();
    std::fputs(FormatLoss("discarding as lost", loss).c_str(), stderr);
  };
  return RepairPool(node_options, options);
}

Result<ExitCode> RunRepair(const CommonOptions& options, const RepairOptions& repair) {
  DEED_ASSIGN_OR_RETURN(const NodeOptions node_options, GetAdminOptions(options));
  DEED_ASSIGN_OR_RETURN(const RepairReport report, RepairWithProgress(node_options, repair));
  PrintResult(options, EncodeReport(report, repair), FormatReport(report, repair));
  const bool is_intact = repair.is_dry_run ? report.actions.empty() && report.losses.empty()
                                           : report.losses.empty() || repair.discards_lost;
  return is_intact && report.remaining_problems.empty() && report.unlisted_problem_count == 0
             ? ExitCode::kSuccess
             : ExitCode::kFailure;
}

}  // namespace

void AddRepairCommand(Program& program) {
  const auto repair = std::make_shared<RepairOptions>();
  CLI::App& command = program.AddCommand(
      "repair", "Rebuild damaged objects from other objects and leaders, and list what is lost",
      [repair](const CommonOptions& options) { return RunRepair(options, *repair); });
  command.add_flag("--dry-run", repair->is_dry_run, "List the actions and the losses only");
  command.add_flag("--verify-data", repair->verify_data,
                   "Also read every file, to find the parts whose bytes are corrupt");
  command.add_flag("--discard-lost", repair->discards_lost,
                   "Remove the lost parts, and rebuild namespaces without their lost changes");
  command
      .add_flag("--divide-transactions", repair->divides_transactions,
                "Also if a transaction then stays applied in only some shards or namespaces")
      ->needs("--discard-lost");
  command
      .add_flag("--nodes-stopped", repair->are_nodes_stopped,
                "No node is running or paused, so three unreachable zonal buckets may be abandoned")
      ->needs("--discard-lost");
}

}  // namespace deed
