#include "migration/import.h"

#include <algorithm>
#include <set>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "migration/part_importer.h"
#include "migration/source_parts.h"
#include "migration/source_reader.h"
#include "service/identity_parts.h"

namespace deed {
namespace {

// So many failures have a common cause, such as a missing permission.
constexpr uint64_t kMaxFailedPartCount = 1000;
// More large parts at once would only wait for the node's buffers.
constexpr uint64_t kMinLargePartMemoryBytes = uint64_t{32} << 20;

bool IsIdentityPart(const PlainPart& part) {
  return IsIdentityPartName(part.name) && part.files.empty();
}

class ImportRun {
 public:
  ImportRun(const NodeClient& node, Source& source, ImportOptions options)
      : node_(node), source_(source), options_(std::move(options)) {}

  Task<Result<CopyReport>> ImportParts() {
    DEED_CO_RETURN_IF_ERROR(co_await importer_.Start());
    DEED_CO_RETURN_IF_ERROR(
        co_await VisitSourceParts(node_.runtime(), source_, options_.part_depth, options_.selection,
                                  options_.checks_md5, std::bind_front(&ImportRun::AddPart, this),
                                  std::bind_front(&PartImporter::PlanProperties, &importer_)));
    DEED_CO_RETURN_IF_ERROR(co_await pipeline_.Finish());
    DEED_CO_RETURN_IF_ERROR(co_await ImportIdentityParts());
    if (!has_source_parts_) {
      DEED_CO_RETURN_IF_ERROR(co_await importer_.CommitProperties());
    }
    DEED_CO_RETURN_IF_ERROR(co_await importer_.ReleaseSequences());
    co_return pipeline_.report();
  }

 private:
  Task<Status> AddPart(PlainPart part, Status error) {
    has_source_parts_ = true;
    if (error.ok() && IsIdentityPart(part)) {
      identity_parts_.push_back(std::move(part));
      co_return Status();
    }
    co_return co_await AddJob(std::move(part),
                              error.ok() ? error : error.WithDetail(SourceFailure{}));
  }

  Task<Status> ImportIdentityParts() {
    if (identity_parts_.empty()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(const bool is_complete, co_await AreOtherPartsImported());
    for (PlainPart& part : identity_parts_) {
      Status error;
      if (!is_complete && part.name != options_.selection.prefix) {
        DEED_CO_ASSIGN_OR_RETURN(const auto stored,
                                 co_await node_.FindPart(options_.namespace_name, part.name));
        error =
            stored ? Status()
                   : MakeError(StatusCode::kPreconditionFailed,
                               "it makes the table readable, which may still lack other parts; "
                               "once all shares and prefixes have imported those, repeat this run, "
                               "or import it in any case with --prefix {}",
                               QuoteText(part.name));
      }
      DEED_CO_RETURN_IF_ERROR(co_await AddJob(std::move(part), std::move(error)));
    }
    co_return co_await pipeline_.Finish();
  }

  Task<Result<bool>> AreOtherPartsImported() {
    const ExportSummary& summary = importer_.export_summary();
    if (pipeline_.report().failed_part_count > 0 || summary.lacks_indexes || summary.has_prefix) {
      co_return false;
    }
    if (options_.selection.share.count == 1 && options_.selection.prefix.empty()) {
      co_return true;
    }
    std::set<std::string> names;
    DEED_CO_RETURN_IF_ERROR(
        co_await node_.VisitParts(options_.namespace_name, {}, [&](PartInfo info) {
          names.insert(std::move(info.name));
          return Status();
        }));
    bool has_all_names = true;
    const auto check_part = [&](PlainPart part, Status /*error*/) -> Task<Status> {
      has_all_names = has_all_names && (IsIdentityPart(part) || names.contains(part.name));
      co_return Status();
    };
    // The operator may omit the prefixes that have no rows.
    const Selection required{.prefix = options_.selection.prefix.empty() ? "" : kEngineDataPrefix,
                             .allows_empty = true};
    DEED_CO_RETURN_IF_ERROR(co_await VisitSourceParts(node_.runtime(), source_, options_.part_depth,
                                                      required, options_.checks_md5, check_part));
    co_return has_all_names;
  }

  // The job fails with `error`, unless that is ok.
  Task<Status> AddJob(PlainPart part, Status error) {
    std::string name = part.name;
    const uint64_t memory_bytes = std::max(GetSourceBufferBytes(source_, part.GetSize()),
                                           std::min(part.GetSize(), kMinLargePartMemoryBytes));
    auto import_part = [this, part = std::move(part),
                        error = std::move(error)]() -> Task<Result<PartResult>> {
      if (!error.ok()) {
        co_return error;
      }
      co_return co_await importer_.ImportPart(part);
    };
    return pipeline_.AddJob(std::move(name), memory_bytes, std::move(import_part));
  }

  // Returns true if the source answers a listing.
  Task<bool> IsSourceAvailable() {
    bool has_answered = false;
    const auto end_listing = [&](std::vector<SourceEntry> /*entries*/) -> Task<Status> {
      has_answered = true;
      co_return Status(StatusCode::kPreconditionFailed, "the first page ends the listing");
    };
    const Status status = co_await source_.ListFiles(options_.selection.prefix, end_listing);
    co_return has_answered || status.ok();
  }

  // One part's own defect does not keep the others from being imported. An outage ends the run.
  Task<Status> HandleResult(Result<PartResult> result) {
    const Status status = result.status();
    if (status.ok() || pipeline_.report().failed_part_count >= kMaxFailedPartCount) {
      co_return status;
    }
    if (IsTransient(status.code()) &&
        (status.GetDetail<SourceFailure>() == nullptr || !co_await IsSourceAvailable())) {
      co_return status;
    }
    if (options_.on_failed_part) {
      options_.on_failed_part(status);
    }
    co_return Status();
  }

  const NodeClient& node_;
  Source& source_;
  const ImportOptions options_;
  bool has_source_parts_ = false;
  std::vector<PlainPart> identity_parts_;  // They follow all others.
  PartPipeline pipeline_{node_.runtime(),
                         options_.pipeline,
                         node_.timeout(),
                         {.on_result = std::bind_front(&ImportRun::HandleResult, this)}};
  PartImporter importer_{node_, source_, options_, pipeline_};
};

}  // namespace

Task<Result<CopyReport>> ImportParts(const NodeClient& node, Source& source,
                                     ImportOptions options) {
  ImportRun run(node, source, std::move(options));
  co_return co_await run.ImportParts();
}

}  // namespace deed
