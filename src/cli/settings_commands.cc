// settings show and set.
#include <fmt/core.h>

#include <memory>

#include "base/errors.h"
#include "cli/commands.h"

namespace deed {
namespace {

struct SetArguments {
  std::chrono::milliseconds retention{};
  std::chrono::milliseconds undo_period{};
  const CLI::Option* retention_option = nullptr;
  const CLI::Option* undo_period_option = nullptr;
};

std::string FormatSeconds(std::chrono::milliseconds duration) {
  return fmt::format("{} s", std::chrono::duration<double>(duration).count());
}

Result<ExitCode> PrintSettings(const CommonOptions& options, Admin& admin) {
  DEED_ASSIGN_OR_RETURN(const StoredSettings stored, admin.GetSettings());
  const PoolSettings& fixed = stored.fixed;
  const Json result = {{"gc_retention_ms", stored.retention.count()},
                       {"earlier_gc_retention_ms", stored.earlier_retention.count()},
                       {"gc_undo_period_ms", stored.undo_period.count()},
                       {"receipt_retention_ms", fixed.receipt_retention.count()},
                       {"pack_threshold_bytes", fixed.pack_threshold_bytes},
                       {"chunk_bytes", fixed.chunk_bytes},
                       {"member_shard_count", fixed.member_shard_count}};
  std::string retention = FormatSeconds(stored.retention);
  if (stored.earlier_retention > stored.retention) {
    retention += fmt::format(" ({} for the garbage from before its last change)",
                             FormatSeconds(stored.earlier_retention));
  }
  PrintResult(options, result,
              FormatFields({{"gc-retention", retention},
                            {"gc-undo-period", FormatSeconds(stored.undo_period)},
                            {"receipt-retention", FormatSeconds(fixed.receipt_retention)},
                            {"pack-threshold", FormatBytes(fixed.pack_threshold_bytes)},
                            {"chunk-size", FormatBytes(fixed.chunk_bytes)},
                            {"member-shards", fixed.member_shard_count}}));
  return ExitCode::kSuccess;
}

Result<ExitCode> ShowSettings(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  return PrintSettings(options, *admin);
}

Result<ExitCode> ChangeSettings(const CommonOptions& options, const SetArguments& arguments) {
  SettingsChange change;
  if (arguments.retention_option->count() > 0) {
    change.retention = arguments.retention;
  }
  if (arguments.undo_period_option->count() > 0) {
    change.undo_period = arguments.undo_period;
  }
  if (!change.retention && !change.undo_period) {
    return MakeError(StatusCode::kInvalidArgument, "pass --gc-retention or --gc-undo-period");
  }
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_RETURN_IF_ERROR(admin->ChangeSettings(change));
  return PrintSettings(options, *admin);
}

}  // namespace

void AddSettingsCommands(Program& program) {
  CLI::App& group =
      program.AddGroup("settings", "Show or change the settings that the pool stores");
  program.AddCommand("show", "Show the pool's settings", ShowSettings, &group);
  const auto arguments = std::make_shared<SetArguments>();
  CLI::App& set = program.AddCommand(
      "set", "Change the retention period or the undo period for all nodes",
      [arguments](const CommonOptions& options) { return ChangeSettings(options, *arguments); },
      &group);
  arguments->retention_option = AddSecondsOption(set, "--gc-retention", arguments->retention,
                                                 "Time for which a replaced version stays readable")
                                    ->default_str("");
  arguments->undo_period_option = AddSecondsOption(set, "--gc-undo-period", arguments->undo_period,
                                                   "Time for which a later drop can be undone")
                                      ->default_str("");
}

}  // namespace deed
