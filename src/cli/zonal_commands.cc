// zonal enable, disable, forget and status.
#include <fmt/core.h>

#include <memory>
#include <string>
#include <vector>

#include "base/errors.h"
#include "cli/commands.h"

namespace deed {
namespace {

std::string DescribeBucket(const ZonalBucketStatus& bucket) {
  std::string state = bucket.holds_segments ? "holds segments" : "holds no segments";
  if (bucket.log_count > 0) {
    state = fmt::format("is needed by {} log{}", bucket.log_count, bucket.log_count > 1 ? "s" : "");
  }
  return fmt::format("set {}{}: {}{}: {}{}\n", bucket.set_number,
                     bucket.is_active ? " (active)" : "", bucket.name,
                     bucket.is_forgotten ? " (forgotten)" : "",
                     bucket.error.empty() ? state : FormatValue(bucket.error),
                     bucket.has_pending_cleanups ? "; has missed deletions" : "");
}

Result<ExitCode> PrintZonalStatus(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_ASSIGN_OR_RETURN(const ZonalStatus status, admin->GetZonalStatus());
  Json json = {{"enabled", status.is_enabled}, {"buckets", Json::array()}};
  std::string text = fmt::format("zonal logs are {}\n", status.is_enabled ? "on" : "off");
  for (const ZonalBucketStatus& bucket : status.buckets) {
    json["buckets"].push_back({{"name", bucket.name},
                               {"set_number", bucket.set_number},
                               {"active", bucket.is_active},
                               {"forgotten", bucket.is_forgotten},
                               {"error", bucket.error},
                               {"holds_segments", bucket.holds_segments},
                               {"log_count", bucket.log_count},
                               {"has_pending_cleanups", bucket.has_pending_cleanups}});
    text += DescribeBucket(bucket);
  }
  PrintResult(options, json, text);
  return ExitCode::kSuccess;
}

Result<ExitCode> EnableLogs(const CommonOptions& options, const std::vector<std::string>& names) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_RETURN_IF_ERROR(admin->EnableZonalLogs(names));
  PrintResult(options, {{"enabled", true}},
              "zonal logs are on; the servers replace their logs within about 15 s\n");
  return ExitCode::kSuccess;
}

Result<ExitCode> DisableLogs(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_RETURN_IF_ERROR(admin->DisableZonalLogs());
  PrintResult(options, {{"enabled", false}},
              "zonal logs are off; keep the buckets until `deed zonal status` shows no segments\n");
  return ExitCode::kSuccess;
}

Result<ExitCode> ForgetBucket(const CommonOptions& options, const std::string& name) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_RETURN_IF_ERROR(admin->ForgetZonalBucket(name));
  PrintResult(options, {{"forgotten", name}},
              fmt::format("nothing is deleted in {} any more\n", name));
  return ExitCode::kSuccess;
}

}  // namespace

void AddZonalCommands(Program& program) {
  CLI::App& group = program.AddGroup("zonal", "Keep the logs in three S3 Express One Zone buckets");
  const auto names = std::make_shared<std::vector<std::string>>();
  program
      .AddCommand(
          "enable", "Write new logs to these buckets",
          [names](const CommonOptions& options) { return EnableLogs(options, *names); }, &group)
      .add_option("buckets", *names, "Three directory buckets in different zones")
      ->required();
  program.AddCommand("disable", "Write new logs to the standard bucket", DisableLogs, &group);
  const auto name = std::make_shared<std::string>();
  program
      .AddCommand(
          "forget", "Give up deleting in a bucket that is lost for good",
          [name](const CommonOptions& options) { return ForgetBucket(options, *name); }, &group)
      .add_option("bucket", *name, "A bucket that new logs no longer use")
      ->required();
  program.AddCommand("status", "Show the state of each zonal bucket", PrintZonalStatus, &group);
}

}  // namespace deed
