#include "migration/import.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "migration/part_importer.h"
#include "migration/source_parts.h"
#include "migration/source_reader.h"

namespace deed {
namespace {

// So many failures have a common cause, such as a missing permission.
constexpr uint64_t kMaxFailedPartCount = 1000;
// More large parts at once would only wait for the node's buffers.
constexpr uint64_t kMinLargePartMemoryBytes = uint64_t{32} << 20;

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
    if (!has_source_parts_) {
      DEED_CO_RETURN_IF_ERROR(co_await importer_.CommitProperties());
    }
    co_return pipeline_.report();
  }

 private:
  Task<Status> AddPart(PlainPart part, Status error) {
    has_source_parts_ = true;
    std::string name = part.name;
    const uint64_t memory_bytes = std::max(GetSourceBufferBytes(source_, part.GetSize()),
                                           std::min(part.GetSize(), kMinLargePartMemoryBytes));
    auto import_part = [this, part = std::move(part),
                        error = std::move(error)]() -> Task<Result<PartResult>> {
      if (!error.ok()) {
        co_return error.WithDetail(SourceFailure{});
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
