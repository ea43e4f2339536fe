// gc run, erase, status, pause and resume.
#include <fmt/core.h>

#include <functional>
#include <future>
#include <memory>

#include "base/errors.h"
#include "cli/commands.h"
#include "cli/progress.h"
#include "server/json_encoding.h"

namespace deed {
namespace {

constexpr uint64_t kMaxRoundCount = 1'000'000;

struct RunArguments {
  CollectRequest request;
  std::chrono::milliseconds retention{};
  const CLI::Option* retention_option = nullptr;
};

double ToSeconds(uint64_t duration_ms) { return static_cast<double>(duration_ms) / 1000; }

Result<CollectorRunReport> RunWithProgress(Admin& admin,
                                           const std::function<Result<CollectorRunReport>()>& run) {
  constexpr std::chrono::seconds kPollInterval{1};
  auto report = std::async(std::launch::async, run);
  ProgressLine line;
  do {
    line.Update([&admin] {
      const Result<CollectorStatus> status = admin.GetCollectorStatus();
      return status.ok()
                 ? fmt::format("collecting: round {} of {} is committed, backlog of {} objects",
                               status->committed_round, status->announced_round,
                               status->backlog_object_count)
                 : "collecting";
    });
  } while (report.wait_for(kPollInterval) != std::future_status::ready);
  return report.get();
}

Json EncodeRunReport(const CollectorRunReport& report, bool is_dry_run) {
  return {{"dry_run", is_dry_run},
          {"round", report.round},
          {"authored_round_count", report.authored_round_count},
          {"contested_marker_count", report.contested_marker_count},
          {"deleted_object_count", report.deleted_object_count},
          {"deleted_bytes", report.deleted_bytes},
          {"reclaimable_object_count", report.reclaimable_object_count},
          {"reclaimable_bytes", report.reclaimable_bytes}};
}

Json SummarizeRunReport(const CollectorRunReport& report, bool is_dry_run) {
  const std::string reclaimable = fmt::format("{} objects, {}", report.reclaimable_object_count,
                                              FormatBytes(report.reclaimable_bytes));
  if (is_dry_run) {
    return {{"dry run", "nothing was written or deleted"}, {"reclaimable", reclaimable}};
  }
  return {{"round", report.round},
          {"rounds committed by this run", report.authored_round_count},
          {"deleted", fmt::format("{} objects, {}", report.deleted_object_count,
                                  FormatBytes(report.deleted_bytes))},
          {"reclaimable later", reclaimable}};
}

Result<ExitCode> RunCollector(const CommonOptions& options, const RunArguments& arguments) {
  CollectRequest request = arguments.request;
  if (arguments.retention_option->count() > 0) {
    request.retention = arguments.retention;
  }
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_ASSIGN_OR_RETURN(const CollectorRunReport report,
                        RunWithProgress(*admin, [&] { return admin->RunCollector(request); }));
  PrintResult(options, EncodeRunReport(report, request.is_dry_run),
              FormatFields(SummarizeRunReport(report, request.is_dry_run)));
  return ExitCode::kSuccess;
}

Result<ExitCode> EraseGarbage(const CommonOptions& options, const EraseRequest& request) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_ASSIGN_OR_RETURN(const CollectorRunReport report,
                        RunWithProgress(*admin, [&] { return admin->EraseGarbage(request); }));
  Json json = EncodeRunReport(report, /*is_dry_run=*/false);
  json["staged_chunk_count"] = report.staged_chunk_count;
  json["multipart_upload_count"] = report.multipart_upload_count;
  Json summary = SummarizeRunReport(report, /*is_dry_run=*/false);
  summary["kept"] = fmt::format("{} chunks of staged uploads, {} multipart uploads",
                                report.staged_chunk_count, report.multipart_upload_count);
  PrintResult(options, json, FormatFields(summary));
  return ExitCode::kSuccess;
}

Result<ExitCode> PrintCollectorStatus(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_ASSIGN_OR_RETURN(const CollectorStatus status, admin->GetCollectorStatus());
  Json summary = {
      {"round",
       fmt::format("{} (took {} s)", status.committed_round, ToSeconds(status.round_duration_ms))},
      {"retention", fmt::format("{} s", ToSeconds(status.retention_ms))},
      {"logical", FormatBytes(status.logical_bytes)},
      {"physical", fmt::format("{} in {} objects", FormatBytes(status.physical_bytes),
                               status.live_object_count + status.backlog_object_count)},
      {"reclaimable", fmt::format("{} in {} objects", FormatBytes(status.reclaimable_bytes),
                                  status.backlog_object_count)},
      {"unerased", FormatBytes(status.unerased_bytes)},
      {"sealed logs", status.unretired_log_count},
      {"blocker", status.blocker.empty() ? "none" : status.blocker}};
  if (!status.last_error.empty()) {
    summary["last error"] = status.last_error;
  }
  PrintResult(options, EncodeResult(status),
              status.announced_round == 0 && status.blocker.empty()
                  ? "the collector has not run a round yet\n"
                  : FormatFields(summary));
  return ExitCode::kSuccess;
}

Result<ExitCode> SetPaused(bool is_paused, const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto admin, OpenAdmin(options));
  DEED_RETURN_IF_ERROR(is_paused ? admin->PauseCollector() : admin->ResumeCollector());
  PrintResult(options, {{"paused", is_paused}},
              is_paused ? "the collector is paused\n" : "the collector is not paused\n");
  return ExitCode::kSuccess;
}

}  // namespace

void AddCollectorCommands(Program& program) {
  CLI::App& group = program.AddGroup("gc", "Run or control the pool's garbage collector");
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App& run = program.AddCommand(
      "run", "Run rounds now, and delete the garbage whose retention period has ended",
      [arguments](const CommonOptions& options) { return RunCollector(options, *arguments); },
      &group);
  run.add_flag("--dry-run", arguments->request.is_dry_run,
               "Write and delete nothing, and estimate the reclaimable objects");
  run.add_option("--rounds", arguments->request.max_round_count,
                 "Most rounds to run; the run ends earlier if nothing is left to do")
      ->transform(RequireInteger(1, kMaxRoundCount))
      ->capture_default_str();
  arguments->retention_option =
      AddSecondsOption(run, "--retention", arguments->retention,
                       "Replaces the pool's retention period, so running queries may fail")
          ->default_str("");
  AddSecondsOption(run, "--max-duration", arguments->request.timeout, "Bound on the whole run",
                   kMinTimeout);

  const auto request = std::make_shared<EraseRequest>();
  CLI::App& erase = program.AddCommand(
      "erase", "Erase the bytes and manifests of all removed parts now",
      [request](const CommonOptions& options) { return EraseGarbage(options, *request); }, &group);
  AddSecondsOption(erase, "--retention", *request->retention,
                   "Replaces the pool's retention period, so running queries may fail");
  AddSecondsOption(erase, "--max-duration", request->timeout, "Bound on the whole run",
                   kMinTimeout);
  erase.add_flag("--end-undo", request->ends_undo, "End the undo of all drops in the pool");
  erase.add_flag("--end-views", request->ends_views,
                 "End the views of the namespaces that keep removed parts");
  erase.add_flag("--keep-uploads", request->keeps_uploads,
                 "Succeed although open uploads may hold copies of removed bytes");
  erase.add_flag("--accept-versioning", request->accepts_versioning,
                 "Succeed although the bucket may keep deleted objects as noncurrent versions");
  erase.add_flag("--skip-sweep", request->skips_sweep,
                 "Do not list the whole pool for the uploads of crashed nodes");

  program.AddCommand("status", "Show sizes, and what delays reclamation", PrintCollectorStatus,
                     &group);
  program.AddCommand("pause", "Stop rounds, deletions and repacking on all nodes",
                     std::bind_front(SetPaused, true), &group);
  program.AddCommand("resume", "End a pause", std::bind_front(SetPaused, false), &group);
}

}  // namespace deed
