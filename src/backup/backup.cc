#include "backup/backup.h"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>
#include <vector>

#include "backup/content_reuse.h"
#include "backup/destination.h"
#include "backup/namespace_plan.h"
#include "backup/namespace_switch.h"
#include "backup/parallel_jobs.h"
#include "backup/part_staging.h"
#include "backup/pending_switches.h"
#include "backup/source_markers.h"
#include "backup/source_views.h"
#include "backup/task_scheduler.h"
#include "base/errors.h"
#include "base/names.h"
#include "migration/import_record.h"

namespace deed {
namespace {

constexpr Duration kClaimCheckInterval = 2s;

// One run, between the claim of the destination and the switch of its namespaces.
class BackupRun {
 public:
  BackupRun(const NodeClient& source, Destination& destination, const BackupOptions& options,
            bool is_shared)
      : source_(source), destination_(destination), options_(options), is_shared_(is_shared) {}

  // Returns the report.
  Task<Result<Json>> UpdateDestination() {
    DEED_CO_RETURN_IF_ERROR(co_await CompletePendingSwitches(destination_));
    // S103: the views follow the claim, so a later run never stores an earlier state.
    SourceViews views(source_, options_.lease, options_.pipeline.concurrency);
    const Status copy_status = co_await CopySource(views);
    co_await views.ReleaseViews();
    DEED_CO_RETURN_IF_ERROR(copy_status);
    DEED_CO_RETURN_IF_ERROR(co_await AdvanceSourceMarker(source_, destination_));
    DEED_CO_RETURN_IF_ERROR(
        co_await SwitchNamespaces(destination_, plans_, FormatJson(report_), options_));
    DEED_CO_RETURN_IF_ERROR(co_await destination_.CompleteRun(FormatJson(report_)));
    co_return report_;
  }

 private:
  std::string FormatCurrentTime() const {
    const auto time_ms = static_cast<int64_t>(source_.runtime().GetWallTimeMs());
    return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(time_ms),
                            absl::UTCTimeZone());
  }

  Task<Status> CopySource(SourceViews& views) {
    report_ = {{"prefix", options_.prefix}, {"earliest_instant", FormatCurrentTime()}};
    DEED_CO_RETURN_IF_ERROR(co_await views.OpenViews(options_.prefix));
    report_["latest_instant"] = FormatCurrentTime();
    DEED_CO_RETURN_IF_ERROR(co_await CheckNoNamespaceIsMissing(views.views()));
    DEED_CO_ASSIGN_OR_RETURN(
        plans_, co_await PlanNamespaces(source_, views.views(), options_.prefix.empty(),
                                        destination_.pool(), options_.pipeline.concurrency));
    ReportPlans();
    DEED_CO_RETURN_IF_ERROR(co_await SelectBaseParts(source_, destination_, plans_, options_));
    std::erase_if(plans_, [](const NamespacePlan& plan) { return !plan.has_changes(); });
    DEED_CO_RETURN_IF_ERROR(co_await StageParts());
    ReportCopies();
    co_return Status();
  }

  Task<Status> StageParts() {
    // The parts whose bases are added parts follow all others.
    std::array<std::vector<StagingJob>, 2> phases;
    for (NamespacePlan& plan : plans_) {
      if (plan.has_import_markers) {
        DEED_CO_RETURN_IF_ERROR(co_await StageImportMarkers(destination_, plan));
        continue;
      }
      for (AddedPart& part : plan.added_parts) {
        const bool is_dependent = part.base && part.base->namespace_name == kBackupNamespace;
        phases.at(is_dependent ? 1 : 0).push_back({plan.namespace_name, &part});
      }
    }
    next_claim_check_time_ = source_.runtime().GetTime() + kClaimCheckInterval;
    StagingPipeline pipeline(source_, destination_.pool(), destination_.process_id(),
                             options_.pipeline, [this] { return CheckClaimPeriodically(); });
    TaskScheduler scheduler(destination_, pipeline, options_.sharing);
    for (const std::vector<StagingJob>& jobs : phases) {
      DEED_CO_RETURN_IF_ERROR(
          co_await (is_shared_ ? scheduler.StageParts(jobs) : pipeline.AddJobs(jobs)));
      DEED_CO_RETURN_IF_ERROR(co_await pipeline.Finish());
    }
    report_["workers"] = std::max<size_t>(scheduler.GetWorkerCount(), 1);
    co_return Status();
  }

  // Ends a run that a later one has superseded.
  Task<Status> CheckClaimPeriodically() {
    Runtime& runtime = source_.runtime();
    if (runtime.GetTime() < next_claim_check_time_) {
      co_return Status();
    }
    const Status status = co_await destination_.CheckClaim();
    next_claim_check_time_ = runtime.GetTime() + kClaimCheckInterval;
    co_return IsTransient(status.code()) ? Status() : status;
  }

  void ReportCopies() {
    CopyReport copies;
    uint64_t reused_bytes = 0;
    for (const NamespacePlan& plan : plans_) {
      for (const AddedPart& part : plan.added_parts) {
        DEED_CHECK(part.staged.has_value() != plan.has_import_markers);
        if (part.staged) {
          ++(part.staged->is_resumed ? copies.skipped_part_count : copies.copied_part_count);
          copies.copied_bytes += part.staged->is_resumed ? 0 : part.size;
          reused_bytes += part.staged->reused_bytes;
        }
      }
    }
    report_.update({{"copied_parts", copies.copied_part_count},
                    {"copied_bytes", copies.copied_bytes},
                    {"reused_bytes", reused_bytes},
                    {"resumed_parts", copies.skipped_part_count}});
  }

  // A pool keeps listing a namespace that it has dropped. One that is missing indicates a damaged
  // or restored source, so the backup may have its only copy.
  Task<Status> CheckNoNamespaceIsMissing(const std::vector<View>& views) const {
    std::set<std::string_view> source_names;
    for (const View& view : views) {
      source_names.insert(view.namespace_name);
    }
    const NodeClient& pool = destination_.pool();
    DEED_CO_ASSIGN_OR_RETURN(const auto names, co_await pool.ListNamespaces(options_.prefix));
    for (const std::string& name : names) {
      if (!IsUserNamespace(name) || source_names.contains(name)) {
        continue;
      }
      DEED_CO_RETURN_IF_ERROR(co_await pool.VisitParts(name, {}, [&](const PartInfo& info) {
        return CheckBackupOwner(info).ok()
                   ? MakeError(StatusCode::kPreconditionFailed,
                               "the backup has the namespace {}, which the source does not list; "
                               "recover it, or drop it in the backup",
                               QuoteText(name))
                   : Status();
      }));
    }
    co_return Status();
  }

  void ReportPlans() {
    uint64_t namespace_count = 0;
    uint64_t part_count = 0;
    uint64_t size_bytes = 0;
    uint64_t removed_part_count = 0;
    for (const NamespacePlan& plan : plans_) {
      if (!plan.has_import_markers) {
        ++namespace_count;
        part_count += plan.kept_parts.size() + plan.added_parts.size();
        size_bytes += plan.size_bytes;
        removed_part_count += plan.removed_parts.size();
      }
    }
    report_.update({{"namespaces", namespace_count},
                    {"parts", part_count},
                    {"bytes", size_bytes},
                    {"removed_parts", removed_part_count}});
  }

  const NodeClient& source_;
  Destination& destination_;
  const BackupOptions& options_;
  const bool is_shared_;
  std::vector<NamespacePlan> plans_;
  TimePoint next_claim_check_time_;
  Json report_;
};

// S104. An update has always changed a table together with its markers, so they are complete if
// they were so in the source.
Task<Status> AssignImportMarkers(const NodeClient& pool) {
  DEED_CO_ASSIGN_OR_RETURN(const auto all_names, co_await pool.ListNamespaces(""));
  for (const std::string& marker_namespace : all_names) {
    if (!IsMarkerNamespace(marker_namespace)) {
      continue;
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const auto marked,
        co_await ListMarkedNamespaces(pool, all_names, marker_namespace, /*revision=*/""));
    DEED_CO_RETURN_IF_ERROR(co_await RunParallelJobs(
        pool.runtime(), marked.size(), PipelineOptions().concurrency, [&](size_t index) {
          return ConvertCopiedTableMarker(pool, marker_namespace, marked[index]);
        }));
  }
  co_return Status();
}

// The recovery would remove the staged parts, which may be the only copies that remain.
Task<Status> CheckFirstRunHasSwitched(const NodeClient& pool) {
  DEED_CO_ASSIGN_OR_RETURN(const std::string report, co_await ReadReportOfContent(pool));
  DEED_CO_ASSIGN_OR_RETURN(const auto names, co_await pool.ListNamespaces(""));
  DEED_CO_ASSIGN_OR_RETURN(const auto claim, co_await pool.FindPart(kBackupNamespace, kClaimName));
  if (!claim || !report.empty() || std::ranges::any_of(names, IsUserNamespace)) {
    co_return Status();
  }
  co_return Status(StatusCode::kPreconditionFailed,
                   "no run of the backup has completed, so it has no state to recover; repeat the "
                   "backup, which continues with the parts that it has copied");
}

}  // namespace

Task<Status> CheckPrefixSelectsNamespace(const NodeClient& source, std::string prefix) {
  DEED_CO_ASSIGN_OR_RETURN(const auto names, co_await source.ListNamespaces(prefix));
  if (std::ranges::any_of(names, IsUserNamespace)) {
    co_return Status();
  }
  co_return MakeError(StatusCode::kInvalidArgument,
                      "the pool has no namespace with the prefix {}; --allow-empty accepts that",
                      QuoteText(prefix));
}

Task<Result<Json>> WriteBackup(const NodeClient& source, const NodeClient& destination,
                               BackupOptions options) {
  Destination target(destination, options.undo_period);
  DEED_CO_RETURN_IF_ERROR(co_await target.Claim(source, options.source_location, options.adopts));
  Result<Json> report = co_await UpdateDestination(source, target, options, /*is_shared=*/false);
  if (report.ok() || IsTransient(report.code())) {
    co_return report;
  }
  // The changes of a later run can cause any error in this one.
  const Status claim_status = co_await target.CheckClaim();
  co_return claim_status.code() == StatusCode::kPreconditionFailed ? claim_status : report.status();
}

Task<Result<Json>> UpdateDestination(const NodeClient& source, Destination& destination,
                                     const BackupOptions& options, bool is_shared) {
  co_return co_await BackupRun(source, destination, options, is_shared).UpdateDestination();
}

Task<Result<Json>> RecoverBackup(const NodeClient& pool, bool keeps_backup) {
  Destination destination(pool, BackupOptions().undo_period);
  if (!keeps_backup) {
    DEED_CO_RETURN_IF_ERROR(co_await CheckFirstRunHasSwitched(pool));
  }
  // S161: otherwise a run could enable its transactions after these were read.
  DEED_CO_RETURN_IF_ERROR(co_await destination.ClaimForRecovery(keeps_backup));
  DEED_CO_RETURN_IF_ERROR(co_await CompletePendingSwitches(destination));
  DEED_CO_ASSIGN_OR_RETURN(const std::string report, co_await ReadReportOfContent(pool));
  if (!keeps_backup) {
    DEED_CO_RETURN_IF_ERROR(co_await AssignImportMarkers(pool));
    DEED_CO_RETURN_IF_ERROR(co_await destination.EndBackup());
  }
  co_return ParseJsonObject(report.empty() ? "{}" : report);
}

}  // namespace deed
