#include "migration/export.h"

#include <algorithm>
#include <functional>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "copy/verifying_sink.h"
#include "migration/export_index.h"
#include "migration/export_locations.h"
#include "runtime/combinators.h"
#include "runtime/hash.h"
#include "server/property_json.h"

namespace deed {
namespace {

constexpr Duration kSyncInterval = 1s;
constexpr std::chrono::milliseconds kMaxRenewalInterval = 60s;

// Every run and every share of one export has these settings.
Json EncodeSettings(const ExportOptions& options, const std::string& view_id,
                    const std::string& export_id) {
  Json settings = {
      {"namespace", options.namespace_name},          {"view", view_id},
      {"owns_view", options.view_id.empty()},         {"prefix", options.selection.prefix},
      {"share_count", options.selection.share.count}, {"objects", options.has_objects}};
  if (!export_id.empty()) {
    settings[kExportIdField] = export_id;
  }
  return settings;
}

Result<Sha256Digest> HashExportedVersions(const std::shared_ptr<ExportTarget>& target) {
  Sha256 hash;
  DEED_RETURN_IF_ERROR(target->VisitFinishedIndex([&](const PlainPart& part) {
    hash.Update(part.name + '\0' + part.version + '\0');
    return Status();
  }));
  return hash.Finish();
}

class ExportRun {
 public:
  ExportRun(const NodeClient& node, std::shared_ptr<ExportTarget> target, ExportOptions options)
      : node_(node), target_(std::move(target)), options_(std::move(options)) {}

  Task<Result<CopyReport>> ExportParts() {
    DEED_CO_ASSIGN_OR_RETURN(const Json settings, co_await SelectSettings());
    view_id_ = GetString(settings, "view");
    DEED_CO_ASSIGN_OR_RETURN(
        index_, co_await CallTarget(&ExportTarget::LoadIndex, GetString(settings, kExportIdField)));
    DEED_CO_RETURN_IF_ERROR(co_await (index_.is_finished ? CheckFinishedExport() : WriteParts()));
    if (options_.view_id.empty()) {  // After a failure, its lease ends the view.
      std::ignore = co_await node_.ReleaseView(options_.namespace_name, view_id_);
    }
    co_return index_.is_finished ? CopyReport{.skipped_part_count = index_.part_count}
                                 : pipeline_.report();
  }

 private:
  // Calls `function` with the target and `arguments` on a worker.
  template <typename Function, typename... Arguments>
  Task<std::invoke_result_t<Function, std::shared_ptr<ExportTarget>, Arguments...>> CallTarget(
      Function function, Arguments... arguments) const {
    return RunOnWorker(node_.runtime(),
                       [target = target_, function, ... values = std::move(arguments)]() mutable {
                         return std::invoke(function, target, std::move(values)...);
                       });
  }

  Task<Result<Json>> SelectSettings() {
    DEED_CO_ASSIGN_OR_RETURN(std::optional<Json> settings,
                             co_await CallTarget(&ExportTarget::FindSettings));
    if (!settings) {
      DEED_CO_ASSIGN_OR_RETURN(settings.emplace(), co_await StartExport());
    }
    const std::string view_id =
        options_.view_id.empty() ? GetString(*settings, "view") : options_.view_id;
    DEED_CO_RETURN_IF_ERROR(VerifySettingsChecksum(*settings));
    exported_properties_ = settings->value(kExportPropertiesField, Json());
    settings->erase(kExportPropertiesField);
    settings->erase(kExportChecksumField);
    settings->erase(kExportPoolField);
    if (*settings != EncodeSettings(options_, view_id, GetString(*settings, kExportIdField))) {
      co_return MakeError(StatusCode::kInvalidArgument, "{} has an export with other settings: {}",
                          QuoteText(options_.output_directory), FormatCompactJson(*settings));
    }
    co_return *std::move(settings);
  }

  // Opens the view, unless the user has, and returns the stored settings.
  Task<Result<Json>> StartExport() {
    View view;
    if (!options_.view_id.empty()) {
      DEED_CO_ASSIGN_OR_RETURN(view,
                               co_await node_.RenewView(options_.namespace_name, options_.view_id));
    }
    // The check precedes the opening, which would create a misspelled namespace.
    DEED_CO_RETURN_IF_ERROR(co_await CheckSelection(view.revision));
    if (options_.view_id.empty()) {
      DEED_CO_ASSIGN_OR_RETURN(view,
                               co_await node_.OpenView(options_.namespace_name, options_.lease));
    }
    // Shares on separate disks get the same id.
    const std::string export_id = EncodeHex(
        ViewBytes(ComputeSha256(FormatJson(EncodeSettings(options_, view.id, "")))).substr(0, 8));
    Json settings = EncodeSettings(options_, view.id, export_id);
    if (view.properties) {
      settings[kExportPropertiesField] = EncodePropertyFields(view.properties->properties);
    }
    settings[kExportPoolField] = (co_await node_.DescribePool()).id;
    AddSettingsChecksum(settings);
    co_return co_await CallTarget(&ExportTarget::CreateSettings, std::move(settings));
  }

  // An empty `revision` selects the current instant.
  Task<Status> CheckSelection(std::string revision) const {
    const std::string& prefix = options_.selection.prefix;
    DEED_CO_ASSIGN_OR_RETURN(
        const auto part, co_await node_.FindFirstPart(options_.namespace_name,
                                                      {.prefix = prefix, .revision = revision}));
    if (part || options_.selection.allows_empty) {
      co_return Status();
    }
    co_return MakeError(StatusCode::kInvalidArgument,
                        "namespace {} has no part{}; --allow-empty writes an empty export",
                        QuoteText(options_.namespace_name),
                        prefix.empty() ? "" : " with the prefix " + QuoteText(prefix));
  }

  // A finished export is the result of this command only if its view is still open, as after a
  // kill, or if the namespace has exactly its properties and versions. Those match no version of
  // another pool.
  Task<Status> CheckFinishedExport() {
    const Status status = (co_await node_.RenewView(options_.namespace_name, view_id_)).status();
    if (status.code() != StatusCode::kExpired) {
      co_return status;
    }
    DEED_CO_ASSIGN_OR_RETURN(const Sha256Digest exported_digest,
                             co_await CallTarget(&HashExportedVersions));
    Sha256 current_hash;
    const auto hash_version = [&](const PartInfo& info) {
      if (options_.selection.Contains(info.name)) {
        current_hash.Update(info.name + '\0' + info.version + '\0');
      }
      return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await node_.VisitParts(
        options_.namespace_name, {.prefix = options_.selection.prefix}, hash_version));
    DEED_CO_ASSIGN_OR_RETURN(const auto current,
                             co_await node_.FindProperties(options_.namespace_name));
    if (exported_digest != current_hash.Finish() ||
        exported_properties_ != (current ? EncodePropertyFields(current->properties) : Json())) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "output directory {} must be absent, empty or an unfinished export; it "
                          "has a finished export of an earlier instant or of another pool",
                          QuoteText(options_.output_directory));
    }
    co_return Status();
  }

  // Writes the parts of the view that the index lacks.
  Task<Status> WriteParts() {
    ListOptions listing{.prefix = options_.selection.prefix, .limit = kMaxListLimit};
    DEED_CO_ASSIGN_OR_RETURN(listing.revision, co_await RenewView());
    // The listing is whole in every run and share, since a location depends on the earlier names.
    for (bool is_truncated = true; is_truncated;) {
      DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                               co_await node_.ListParts(options_.namespace_name, listing));
      for (const PartInfo& info : page.parts) {
        DEED_CO_RETURN_IF_ERROR(co_await AddPart(info));
        listing.start_after = info.name;
      }
      DEED_CO_RETURN_IF_ERROR(co_await pipeline_.Poll());
      is_truncated = page.is_truncated;
    }
    DEED_CO_RETURN_IF_ERROR(co_await pipeline_.Finish());
    DEED_CO_RETURN_IF_ERROR(co_await ExtendIndex());
    co_return co_await CallTarget(&ExportTarget::FinishIndex);
  }

  Task<Status> AddPart(const PartInfo& info) {
    const bool is_plain = !plain_names_.HasAncestor(info.name) && IsValidLocation(info.name);
    if (is_plain) {
      plain_names_.AddName(info.name);
    }
    if (!options_.selection.share.Contains(info.name)) {
      co_return Status();
    }
    if (info.name <= index_.last_name) {
      pipeline_.AddSkippedPart();
      co_return Status();
    }
    co_return co_await pipeline_.AddJob(
        info.name, std::min(info.size, kMaxPartMemoryBytes),
        [this, info, is_plain] { return ExportPart(info, is_plain); });
  }

  Task<Result<PartResult>> ExportPart(const PartInfo& info, bool is_plain) {
    DEED_CO_ASSIGN_OR_RETURN(
        const Part part, co_await node_.Resolve(options_.namespace_name, info.name, info.version));
    PlainPart plain = DescribePlainPart(part);
    plain.is_file =
        plain.files.size() == 1 &&
        (options_.has_objects || plain.files.front().path == GetOnlyFilePath(info.name));
    AssignLocations(is_plain, plain);
    if (co_await CallTarget(&ExportTarget::HasPart, plain)) {
      co_return PartResult{/*is_copied=*/false, info.size, std::move(plain)};
    }
    const auto window_share = co_await pipeline_.EnterWindow(info.size);
    DEED_CO_ASSIGN_OR_RETURN(const auto writer,
                             co_await CallTarget(&ExportTarget::CreatePartWriter, plain));
    Runtime& runtime = node_.runtime();
    const auto verifier = std::make_shared<VerifyingSink>(plain.files);
    DEED_CO_RETURN_IF_ERROR(co_await node_.StreamPart(
        part, {CreateSinkConsumer(runtime, writer, /*may_block=*/true),
               CreateSinkConsumer(runtime, verifier), pipeline_.GetByteCounter()}));
    DEED_CO_RETURN_IF_ERROR(co_await RunOnWorker(runtime, [writer] { return writer->Finish(); }));
    DEED_CO_RETURN_IF_ERROR(verifier->Finish());
    co_return PartResult{/*is_copied=*/true, info.size, std::move(plain)};
  }

  Task<Status> HandleResult(Result<PartResult> result) {
    if (result.ok()) {
      unindexed_parts_.push_back({std::move(result->exported_part), result->is_copied});
    }
    co_return result.status();
  }

  Task<Status> RunPeriodicWork() {
    Runtime& runtime = node_.runtime();
    if (runtime.GetTime() >= next_renewal_time_) {
      const Status status = (co_await RenewView()).status();
      DEED_CO_RETURN_IF_ERROR(IsTransient(status.code()) ? Status() : status);
    }
    if (runtime.GetTime() >= next_sync_time_) {
      DEED_CO_RETURN_IF_ERROR(co_await ExtendIndex());
      next_sync_time_ = runtime.GetTime() + kSyncInterval;
    }
    co_return Status();
  }

  Task<Status> ExtendIndex() {
    return CallTarget(&ExportTarget::ExtendIndex, std::exchange(unindexed_parts_, {}));
  }

  // Returns the revision.
  Task<Result<std::string>> RenewView() {
    const Result<View> view = co_await node_.RenewView(options_.namespace_name, view_id_);
    if (view.code() == StatusCode::kExpired) {
      co_return AddContext(view.status(),
                           "the export cannot continue; start one in an empty directory");
    }
    next_renewal_time_ =
        node_.runtime().GetTime() +
        (view.ok() ? std::min(view->lease / 4, kMaxRenewalInterval) : kSyncInterval);
    DEED_CO_RETURN_IF_ERROR(view.status());
    co_return view->revision;
  }

  const NodeClient& node_;
  const std::shared_ptr<ExportTarget> target_;
  const ExportOptions options_;
  std::string view_id_;
  Json exported_properties_;  // Null if the namespace had none.
  ExportIndexState index_;
  AncestorFinder plain_names_;  // The parts whose locations are their names.
  std::vector<ExportedPart> unindexed_parts_;
  TimePoint next_renewal_time_;
  TimePoint next_sync_time_;
  // Last, since its jobs use the other members.
  PartPipeline pipeline_{node_.runtime(),
                         options_.pipeline,
                         node_.timeout(),
                         {std::bind_front(&ExportRun::HandleResult, this),
                          std::bind_front(&ExportRun::RunPeriodicWork, this)}};
};

}  // namespace

Task<Result<CopyReport>> ExportParts(const NodeClient& node, std::shared_ptr<ExportTarget> target,
                                     ExportOptions options) {
  ExportRun run(node, std::move(target), std::move(options));
  co_return co_await run.ExportParts();
}

}  // namespace deed
