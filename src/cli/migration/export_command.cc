// export.
#include <algorithm>
#include <chrono>
#include <memory>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "cli/backup/pool_reader.h"
#include "cli/commands.h"
#include "cli/migration/export_directory.h"
#include "cli/migration/export_index.h"
#include "cli/migration/migration_command.h"
#include "cli/migration/verifying_sink.h"
#include "cli/part_stream.h"
#include "deed/limits.h"
#include "runtime/hash.h"

namespace deed {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kSyncInterval{1};
constexpr std::chrono::milliseconds kMaxRenewalInterval{60'000};

struct ExportArguments {
  MigrationArguments migration;
  std::string output_directory;
  std::string view_id;
  std::chrono::milliseconds lease{kMaxViewLeaseMs};
  bool has_objects = false;
};

// Every run and every share of one export has these settings.
Json EncodeSettings(const ExportArguments& arguments, const std::string& view_id,
                    const std::string& export_id) {
  Json settings = {{"namespace", arguments.migration.namespace_name},
                   {"view", view_id},
                   {"owns_view", arguments.view_id.empty()},
                   {"prefix", arguments.migration.selection.prefix},
                   {"share_count", arguments.migration.selection.share.count},
                   {"objects", arguments.has_objects}};
  if (!export_id.empty()) {
    settings[kExportIdField] = export_id;
  }
  return settings;
}

// Returns the settings of the export. The first run opens its view, unless the user has.
Result<Json> SelectSettings(Node& node, const ExportDirectory& directory,
                            const ExportArguments& arguments, std::chrono::milliseconds timeout) {
  const std::string& namespace_name = arguments.migration.namespace_name;
  DEED_ASSIGN_OR_RETURN(std::optional<Json> settings, directory.FindSettings());
  if (!settings) {
    DEED_ASSIGN_OR_RETURN(const View view,
                          arguments.view_id.empty()
                              ? node.OpenView({namespace_name, arguments.lease, timeout})
                              : node.RenewView({namespace_name, arguments.view_id, timeout}));
    // Shares on separate disks get the same id.
    const std::string export_id = EncodeHex(
        ViewBytes(ComputeSha256(FormatJson(EncodeSettings(arguments, view.id, "")))).substr(0, 8));
    DEED_ASSIGN_OR_RETURN(const Json stored,
                          directory.CreateSettings(EncodeSettings(arguments, view.id, export_id)));
    settings.emplace(stored);
  }
  const std::string view_id =
      arguments.view_id.empty() ? GetString(*settings, "view") : arguments.view_id;
  if (*settings != EncodeSettings(arguments, view_id, GetString(*settings, kExportIdField))) {
    return MakeError(StatusCode::kInvalidArgument, "{} has an export with other settings: {}",
                     QuoteText(arguments.output_directory), FormatCompactJson(*settings));
  }
  return *std::move(settings);
}

// A finished export is the result of this command only if its view is still open, as after a kill,
// or if the namespace has exactly its versions. Those match no version of another pool.
Status CheckFinishedExport(Node& node, const ExportDirectory& directory,
                           const ExportArguments& arguments, const ViewRequest& view) {
  if (const Status status = node.RenewView(view).status(); status.code() != StatusCode::kExpired) {
    return status;
  }
  Sha256 exported_hash;
  DEED_RETURN_IF_ERROR(directory.VisitFinishedIndex([&](const PlainPart& part) {
    exported_hash.Update(part.name + '\0' + part.version + '\0');
    return Status();
  }));
  Sha256 current_hash;
  const Selection& selection = arguments.migration.selection;
  const PoolReader pool{node, view.timeout};
  DEED_RETURN_IF_ERROR(
      pool.VisitParts(view.namespace_name, {.prefix = selection.prefix}, [&](const PartInfo& info) {
        if (selection.Contains(info.name)) {
          current_hash.Update(info.name + '\0' + info.version + '\0');
        }
        return Status();
      }));
  if (exported_hash.Finish() != current_hash.Finish()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "output directory {} must be absent, empty or an unfinished export; it has a "
                     "finished export of an earlier instant or of another pool",
                     QuoteText(arguments.output_directory));
  }
  return {};
}

// Writes the parts of a view that the directory's index lacks.
class Exporter {
 public:
  Exporter(Node& node, ExportDirectory& directory, const ExportArguments& arguments,
           ViewRequest view)
      : node_(node),
        directory_(directory),
        arguments_(arguments),
        view_(std::move(view)),
        pipeline_("exporting", arguments.migration.pipeline, view_.timeout,
                  {[this](const Result<PartResult>& result) { return IndexPart(result); },
                   [this] { return RunPeriodicWork(); }}) {}

  Result<MigrationReport> ExportParts() {
    const Selection& selection = arguments_.migration.selection;
    ListOptions options{.prefix = selection.prefix, .limit = kMaxListLimit};
    DEED_ASSIGN_OR_RETURN(options.revision, RenewView());
    // The listing is whole in every run and share, since a location depends on the earlier names.
    for (bool is_truncated = true; is_truncated;) {
      DEED_ASSIGN_OR_RETURN(const PartPage page,
                            node_.ListParts(view_.namespace_name, options, view_.timeout));
      for (const PartInfo& info : page.parts) {
        DEED_RETURN_IF_ERROR(AddPart(info));
        options.start_after = info.name;
      }
      DEED_RETURN_IF_ERROR(pipeline_.Poll());
      is_truncated = page.is_truncated;
    }
    DEED_RETURN_IF_ERROR(pipeline_.Finish());
    DEED_RETURN_IF_ERROR(directory_.FinishIndex());
    return pipeline_.report();
  }

 private:
  Status AddPart(const PartInfo& info) {
    const bool is_plain = !plain_names_.HasAncestor(info.name) && IsValidLocation(info.name);
    if (is_plain) {
      plain_names_.AddName(info.name);
    }
    if (!arguments_.migration.selection.share.Contains(info.name)) {
      return {};
    }
    if (info.name <= directory_.last_name()) {
      pipeline_.AddSkippedPart();
      return {};
    }
    return pipeline_.AddJob(info.name, std::min(info.size, kMaxPartMemoryBytes),
                            [this, info, is_plain] { return ExportPart(info, is_plain); });
  }

  // Thread-safe.
  Result<PartResult> ExportPart(const PartInfo& info, bool is_plain) {
    DEED_ASSIGN_OR_RETURN(const Part part, node_.Resolve({view_.namespace_name, info.name,
                                                          info.version, view_.timeout}));
    PlainPart plain = DescribePlainPart(part);
    plain.is_file =
        plain.files.size() == 1 &&
        (arguments_.has_objects || plain.files.front().path == GetOnlyFilePath(info.name));
    AssignLocations(is_plain, plain);
    if (directory_.HasPart(plain)) {
      return PartResult{/*is_copied=*/false, info.size, std::move(plain)};
    }
    DEED_RETURN_IF_ERROR(directory_.WritePart(plain, [&](FileSink& writer) {
      VerifyingSink verifier(plain, &writer);
      DEED_RETURN_IF_ERROR(StreamPart(node_, part, verifier, view_.timeout, [this](uint64_t size) {
        return pipeline_.RecordBytes(size);
      }));
      return verifier.Finish();
    }));
    return PartResult{/*is_copied=*/true, info.size, std::move(plain)};
  }

  Status IndexPart(const Result<PartResult>& result) {
    if (result.ok()) {
      directory_.AddPart(result->exported_part, /*is_written=*/result->is_copied);
    }
    return result.status();
  }

  Status RunPeriodicWork() {
    if (Clock::now() >= next_renewal_time_) {
      const Status status = RenewView().status();
      DEED_RETURN_IF_ERROR(IsTransient(status.code()) ? Status() : status);
    }
    if (Clock::now() >= next_sync_time_) {
      DEED_RETURN_IF_ERROR(directory_.SyncIndex());
      next_sync_time_ = Clock::now() + kSyncInterval;
    }
    return {};
  }

  // Returns the revision.
  Result<std::string> RenewView() {
    const Result<View> view = node_.RenewView(view_);
    if (view.code() == StatusCode::kExpired) {
      return AddContext(view.status(),
                        "the export cannot continue; start one in an empty directory");
    }
    next_renewal_time_ =
        Clock::now() + (view.ok() ? std::min(view->lease / 4, kMaxRenewalInterval) : kSyncInterval);
    DEED_RETURN_IF_ERROR(view.status());
    return view->revision;
  }

  Node& node_;
  ExportDirectory& directory_;
  const ExportArguments& arguments_;
  const ViewRequest view_;
  AncestorFinder plain_names_;  // The parts whose locations are their names.
  Clock::time_point next_renewal_time_;
  Clock::time_point next_sync_time_;
  PartPipeline pipeline_;  // Last, since its jobs use the other members.
};

Result<ExitCode> RunExport(const CommonOptions& options, const ExportArguments& arguments) {
  const MigrationArguments& migration = arguments.migration;
  if (migration.selection.share.count > 1 && arguments.view_id.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "--share needs --view, so that all shares are of one instant");
  }
  DEED_ASSIGN_OR_RETURN(const NodeOptions node_options,
                        GetMigrationNodeOptions(options, migration));
  DEED_ASSIGN_OR_RETURN(const auto node, Node::Open(node_options));
  DEED_ASSIGN_OR_RETURN(const auto directory, ExportDirectory::Open(arguments.output_directory,
                                                                    migration.selection.share));
  DEED_ASSIGN_OR_RETURN(const Json settings,
                        SelectSettings(*node, *directory, arguments, options.timeout));
  const ViewRequest view{migration.namespace_name, GetString(settings, "view"), options.timeout};
  DEED_RETURN_IF_ERROR(directory->LoadIndex(GetString(settings, kExportIdField)));
  MigrationReport report{.skipped_part_count = directory->part_count()};
  if (directory->is_finished()) {
    DEED_RETURN_IF_ERROR(CheckFinishedExport(*node, *directory, arguments, view));
  } else {
    DEED_ASSIGN_OR_RETURN(report, Exporter(*node, *directory, arguments, view).ExportParts());
  }
  if (arguments.view_id.empty()) {
    std::ignore = node->ReleaseView(view);  // After a failure, its lease ends it.
  }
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
  AddTextOption(command, "DIRECTORY", arguments->output_directory, "PATH",
                "Absent, empty, or an unfinished export to continue")
      ->required();
  command.add_flag("--objects", arguments->has_objects,
                   "Write each part of one file as a file, not as a directory");
  CLI::Option* view_option =
      AddTextOption(command, "--view", arguments->view_id, "ID", "Export this open view");
  AddSecondsOption(command, "--lease", arguments->lease,
                   "How long an interrupted export can be continued", kMinTimeout)
      ->excludes(view_option);
}

}  // namespace deed
