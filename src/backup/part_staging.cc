#include "backup/part_staging.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "copy/part_uploader.h"
#include "copy/verifying_sink.h"
#include "data/part_locations.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kClaimCheckInterval = 2s;

uint64_t CountManifestBytes(const Part& part) {
  uint64_t size_bytes = part.locations->files.ByteSizeLong();
  for (const pb::Span& span : part.locations->spans) {
    size_bytes += span.ByteSizeLong();
  }
  for (const auto& [key, value] : part.attributes) {
    size_bytes += key.size() + value.size();
  }
  return size_bytes;
}

class StagingRun {
 public:
  StagingRun(const NodeClient& source, const Destination& destination, PipelineOptions options)
      : source_(source),
        destination_(destination),
        pipeline_(runtime_, std::move(options), source.timeout(),
                  {.on_tick = [this] { return CheckClaimPeriodically(); }}) {}

  Task<Result<CopyReport>> StagePlans(std::vector<NamespacePlan>& plans) {
    for (NamespacePlan& plan : plans) {
      DEED_CO_RETURN_IF_ERROR(
          co_await (plan.has_import_markers ? StageImportMarkers(plan) : AddJobs(plan)));
    }
    DEED_CO_RETURN_IF_ERROR(co_await pipeline_.Finish());
    co_return pipeline_.report();
  }

 private:
  Task<Status> AddJobs(NamespacePlan& plan) {
    for (AddedPart& part : plan.added_parts) {
      const auto stage_part = [this, &plan, &part]() -> Task<Result<PartResult>> {
        const Result<bool> is_copied = co_await StagePart(plan.namespace_name, part);
        if (!is_copied.ok()) {
          co_return AddContext(is_copied.status(), "namespace " + QuoteText(plan.namespace_name));
        }
        co_return PartResult{*is_copied, part.size};
      };
      DEED_CO_RETURN_IF_ERROR(co_await pipeline_.AddJob(
          part.name, std::min(part.size, kMaxPartMemoryBytes), stage_part));
    }
    co_return Status();
  }

  // A marker has no content, so the switch clones all of them from one staged part.
  Task<Status> StageImportMarkers(const NamespacePlan& plan) const {
    if (plan.added_parts.empty()) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(Upload upload, PartUploader::CreateEmptyUpload(pool_));
    const Put put{.namespace_name = kBackupNamespace,
                  .name = GetStagedName(plan.added_parts.front().version_digest),
                  .upload = std::move(upload),
                  .ignore_existing = true};
    co_return co_await destination_.CommitFenced({put});
  }

  // Returns false if the part was staged already. It is safe to repeat.
  Task<Result<bool>> StagePart(const std::string& namespace_name, AddedPart& added) {
    const std::string name = GetStagedName(added.version_digest);
    TaskScope lookups(runtime_);
    const Future<Result<Part>> source_lookup =
        SpawnFuture(lookups, source_.Resolve(namespace_name, added.name, added.version));
    // Each try makes this read. With one listing in its place, runs fail on a slow link; see
    // journal/backup.md.
    DEED_CO_ASSIGN_OR_RETURN(const auto staged, co_await pool_.FindPart(kBackupNamespace, name));
    if (staged) {
      added.manifest_bytes = CountManifestBytes(*staged);
      co_return false;
    }
    DEED_CO_ASSIGN_OR_RETURN(const Part part, co_await source_lookup.Take());
    // An overlapping run has another claim, and so cannot replace this copy.
    const std::string unverified_name =
        fmt::format("{}.{}.unverified", name, destination_.claim_version());
    DEED_CO_ASSIGN_OR_RETURN(const Part copy, co_await WriteCopy(part, unverified_name));
    DEED_CO_RETURN_IF_ERROR(co_await VerifyCopy(part, copy));
    const Rename rename{kBackupNamespace, unverified_name, name, {}, copy.info.version};
    const Result<Outcome> outcome = co_await pool_.TryCommit({rename});
    if (!outcome.ok() || outcome->reason != Reason::kAlreadyExists) {
      DEED_CO_RETURN_IF_ERROR(GetBoundVersion(outcome).status());
    }
    added.manifest_bytes = CountManifestBytes(copy);
    co_return true;
  }

  Task<Result<Part>> WriteCopy(const Part& part, const std::string& name) {
    PartUploader uploader(pool_);
    DEED_CO_RETURN_IF_ERROR(
        co_await source_.StreamPart(part, {uploader.GetConsumer(), pipeline_.GetByteCounter()}));
    // Only the transaction refers to the upload, so its memory is freed with the commit.
    std::vector<Mutation> mutations = {Put{.namespace_name = kBackupNamespace,
                                           .name = name,
                                           .overwrite = true,
                                           .attributes = part.attributes,
                                           .ttl = std::chrono::milliseconds(part.info.ttl_ms)}};
    DEED_CO_ASSIGN_OR_RETURN(std::get<Put>(mutations.front()).upload, co_await uploader.Finish());
    DEED_CO_ASSIGN_OR_RETURN(const std::string version,
                             GetBoundVersion(co_await pool_.TryCommit(std::move(mutations))));
    co_return co_await pool_.Resolve(kBackupNamespace, name, version);
  }

  Task<Status> VerifyCopy(const Part& part, const Part& copy) {
    const auto verifier = std::make_shared<VerifyingSink>(DescribePlainPart(part).files);
    DEED_CO_RETURN_IF_ERROR(co_await pool_.StreamPart(
        copy, {CreateSinkConsumer(runtime_, verifier), pipeline_.GetByteCounter()}));
    co_return verifier->Finish();
  }

  // Ends a run that a later one has superseded.
  Task<Status> CheckClaimPeriodically() {
    if (runtime_.GetTime() < next_claim_check_time_) {
      co_return Status();
    }
    const Status status = co_await destination_.CheckClaim();
    next_claim_check_time_ = runtime_.GetTime() + kClaimCheckInterval;
    co_return IsTransient(status.code()) ? Status() : status;
  }

  const NodeClient& source_;
  const Destination& destination_;
  const NodeClient& pool_ = destination_.pool();
  Runtime& runtime_ = source_.runtime();
  TimePoint next_claim_check_time_ = runtime_.GetTime() + kClaimCheckInterval;
  PartPipeline pipeline_;  // Last, since its jobs use the other members.
};

}  // namespace

Task<Result<CopyReport>> StageParts(const NodeClient& source, const Destination& destination,
                                    std::vector<NamespacePlan>& plans, PipelineOptions options) {
  StagingRun run(source, destination, std::move(options));
  co_return co_await run.StagePlans(plans);
}

}  // namespace deed
