#include "backup/part_staging.h"

#include <algorithm>
#include <memory>
#include <optional>
#include <utility>
#include <variant>

#include "base/errors.h"
#include "base/names.h"
#include "copy/part_uploader.h"
#include "copy/verifying_sink.h"
#include "data/part_locations.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

uint64_t SumFileSizes(const Part& part) {
  uint64_t size_bytes = 0;
  for (const FileInfo& file : part.files) {
    size_bytes += file.size;
  }
  return size_bytes;
}

// `first` must have a file at `path`.
bool HaveEqualFile(const Part& first, const Part& second, const std::string& path) {
  const auto are_equal = [](const pb::Extent& left, const pb::Extent& right) {
    return left.size() == right.size() && left.hash() == right.hash();
  };
  const pb::File* file = FindFile(*second.locations, path);
  return file != nullptr && std::ranges::equal(FindFile(*first.locations, path)->extents(),
                                               file->extents(), are_equal);
}

bool HasFile(const Part& part, const std::string& path) {
  return std::ranges::binary_search(part.files, path, {}, &FileInfo::path);
}

}  // namespace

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

StagingPipeline::StagingPipeline(const NodeClient& source, const NodeClient& destination,
                                 std::string process_id, PipelineOptions options,
                                 std::function<Task<Status>()> on_tick)
    : source_(source),
      pool_(destination),
      process_id_(std::move(process_id)),
      pipeline_(runtime_, std::move(options), source.timeout(), {.on_tick = std::move(on_tick)}) {}

Task<Status> StagingPipeline::AddJobs(std::span<const StagingJob> jobs) {
  for (const StagingJob& job : jobs) {
    const auto stage_part = [this, &job]() -> Task<Result<PartResult>> {
      const Result<StagedCopy> copy = co_await StagePart(job);
      if (!copy.ok()) {
        co_return AddContext(copy.status(), "namespace " + QuoteText(job.namespace_name));
      }
      job.part->staged = *copy;
      co_return PartResult{!copy->is_resumed, job.part->size};
    };
    DEED_CO_RETURN_IF_ERROR(co_await pipeline_.AddJob(
        job.part->name, std::min(job.part->size, kMaxPartMemoryBytes), stage_part));
  }
  co_return Status();
}

Task<Result<StagedCopy>> StagingPipeline::StagePart(const StagingJob& job) {
  const AddedPart& added = *job.part;
  const std::string name = GetStagedName(added.version_digest);
  TaskScope lookups(runtime_);
  const Future<Result<Part>> source_lookup =
      SpawnFuture(lookups, source_.Resolve(job.namespace_name, added.name, added.version));
  // Each try makes this read. With one listing in its place, runs fail on a slow link; see
  // journal/backup.md.
  DEED_CO_ASSIGN_OR_RETURN(const auto staged, co_await pool_.FindPart(kBackupNamespace, name));
  if (staged) {
    co_return StagedCopy{.manifest_bytes = CountManifestBytes(*staged), .is_resumed = true};
  }
  DEED_CO_ASSIGN_OR_RETURN(Part uploaded, co_await source_lookup.Take());
  // S160: the source of a worker may be a copy of the pool, in which an old version is another one.
  if (ComputeVersionDigest(job.namespace_name, uploaded.info) != added.version_digest) {
    co_return Status(StatusCode::kPreconditionFailed,
                     "the source has other files in this version than the run has listed");
  }
  // Another process has another id, and so cannot replace this copy.
  const std::string unverified_name = fmt::format("{}.{}.unverified", name, process_id_);
  DEED_CO_ASSIGN_OR_RETURN(Mutation mutation, co_await PlanCopy(added, unverified_name, uploaded));
  const auto window_share = co_await pipeline_.EnterWindow(SumFileSizes(uploaded));
  DEED_CO_ASSIGN_OR_RETURN(const Part copy,
                           co_await WriteCopy(std::move(mutation), uploaded, unverified_name));
  DEED_CO_RETURN_IF_ERROR(co_await VerifyCopy(uploaded, copy));
  const Rename rename{kBackupNamespace, unverified_name, name, {}, copy.info.version};
  const Result<Outcome> outcome = co_await pool_.TryCommit({rename});
  if (!outcome.ok() || outcome->reason != Reason::kAlreadyExists) {
    DEED_CO_RETURN_IF_ERROR(GetBoundVersion(outcome).status());
  }
  co_return StagedCopy{.manifest_bytes = CountManifestBytes(copy),
                       .reused_bytes = added.size - SumFileSizes(uploaded)};
}

Task<Result<Mutation>> StagingPipeline::PlanCopy(const AddedPart& added, const std::string& name,
                                                 Part& uploaded) {
  const Mutation put = Put{.namespace_name = kBackupNamespace,
                           .name = name,
                           .overwrite = true,
                           .attributes = uploaded.attributes,
                           .ttl = std::chrono::milliseconds(uploaded.info.ttl_ms)};
  if (!added.base) {
    co_return put;
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const std::optional<Part> base,
      co_await pool_.TryFindPart(added.base->namespace_name, added.base->name));
  // A clone has the TTL of its source.
  if (!base || !CheckBackupOwner(base->info).ok() || base->info.ttl_ms != uploaded.info.ttl_ms ||
      std::erase_if(uploaded.files, [&](const FileInfo& file) {
        return HaveEqualFile(uploaded, *base, file.path);
      }) == 0) {
    co_return put;
  }
  runtime_.Count<"backup.derived_copies">();
  Clone clone{.namespace_name = base->namespace_name,
              .name = base->info.name,
              .to_name = name,
              .to_namespace = kBackupNamespace,
              .overwrite = true,
              .attributes = uploaded.attributes,
              .version = base->info.version};
  for (const FileInfo& file : base->files) {
    if (FindFile(*uploaded.locations, file.path) == nullptr) {
      clone.remove_paths.push_back(file.path);
    }
  }
  co_return Mutation(std::move(clone));
}

Task<Result<Part>> StagingPipeline::WriteCopy(Mutation mutation, const Part& uploaded,
                                              const std::string& name) {
  // Only the transaction refers to the upload, so its memory is freed with the commit.
  std::vector<Mutation> mutations;
  mutations.push_back(std::move(mutation));
  // S161: a recovery removes the claim together with the copies. That of any run suffices.
  mutations.emplace_back(Require{kBackupNamespace, kClaimName});
  Put* put = std::get_if<Put>(&mutations.front());
  if (put != nullptr || !uploaded.files.empty()) {
    PartUploader uploader(pool_);
    DEED_CO_RETURN_IF_ERROR(co_await source_.StreamPart(
        uploaded, {uploader.GetConsumer(), pipeline_.GetByteCounter()}));
    Upload& upload =
        put != nullptr ? put->upload : std::get<Clone>(mutations.front()).upload.emplace();
    DEED_CO_ASSIGN_OR_RETURN(upload, co_await uploader.Finish());
  }
  const Result<Outcome> outcome = co_await pool_.TryCommit(std::move(mutations));
  if (outcome.ok() && outcome->mutation_index == 1 && outcome->reason == Reason::kNotFound) {
    co_return MakeLostClaimError();
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::string version, GetBoundVersion(outcome));
  co_return co_await pool_.Resolve(kBackupNamespace, name, version);
}

// The manifest of `uploaded` has all files of the source's version.
Task<Status> StagingPipeline::VerifyCopy(const Part& uploaded, Part copy) {
  std::erase_if(copy.files, [&](const FileInfo& file) {
    return !HasFile(uploaded, file.path) && HaveEqualFile(copy, uploaded, file.path);
  });
  std::vector<PlainFile> expected = DescribePlainPart(uploaded).files;
  std::erase_if(expected, [&](const PlainFile& file) {
    return !HasFile(uploaded, file.path) && HaveEqualFile(uploaded, copy, file.path);
  });
  const auto verifier = std::make_shared<VerifyingSink>(std::move(expected));
  if (!copy.files.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await pool_.StreamPart(
        copy, {CreateSinkConsumer(runtime_, verifier), pipeline_.GetByteCounter()}));
  }
  co_return verifier->Finish();
}

bool AreAllStaged(std::span<const StagingJob> jobs) {
  return std::ranges::all_of(jobs,
                             [](const StagingJob& job) { return job.part->staged.has_value(); });
}

Task<Status> StageImportMarkers(const Destination& destination, const NamespacePlan& plan) {
  if (plan.added_parts.empty()) {
    co_return Status();
  }
  const Put put{.namespace_name = kBackupNamespace,
                .name = GetStagedName(plan.added_parts.front().version_digest),
                .ignore_existing = true,
                .is_empty = true};
  co_return co_await destination.CommitFenced({put});
}

}  // namespace deed
