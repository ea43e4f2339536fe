#include "fsck/fsck_data.h"

#include <absl/cleanup/cleanup.h>
#include <absl/container/btree_set.h>

#include <algorithm>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/manifest.h"
#include "catalog/version.h"
#include "data/extent_reader.h"
#include "fsck/dropped_parts.h"
#include "fsck/fsck_catalog.h"
#include "fsck/fsck_objects.h"
#include "fsck/fsck_receipts.h"
#include "replica/replica_loader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentPartCount = 32;
constexpr size_t kConcurrentSpanCount = 8;
// Bounds the bytes and the requests of data verification.
constexpr uint64_t kReadLimitBytes = uint64_t{128} << 20;
constexpr uint64_t kMinReadCostBytes = uint64_t{512} << 10;
constexpr size_t kMaxRememberedSpanCount = size_t{1} << 20;
constexpr size_t kMaxMissingIdCount = size_t{1} << 20;

// Returns the files of `content`. Fails with kCorrupt unless they match its id and its size.
Result<pb::FileList> VerifyManifest(const pb::Content& content) {
  DEED_ASSIGN_OR_RETURN(pb::FileList files, DecodeFiles(content));
  const Result<pb::Content> rebuilt =
      BuildContent(files, {content.spans().begin(), content.spans().end()});
  if (!rebuilt.ok() || rebuilt->size() != content.size() ||
      (rebuilt->manifest_id() != content.manifest_id() &&
       ComputeLegacyManifestId(files) != content.manifest_id())) {
    return MakeError(StatusCode::kCorrupt, "the files do not match the manifest id {}",
                     EncodeHex(content.manifest_id()));
  }
  return files;
}

// Returns the distinct extents of each span.
Result<std::vector<std::vector<LocatedExtent>>> LocateSpans(const pb::Content& content) {
  DEED_ASSIGN_OR_RETURN(const pb::FileList files, VerifyManifest(content));
  std::vector<std::vector<LocatedExtent>> spans(content.spans_size());
  absl::btree_set<std::tuple<uint32_t, uint64_t, std::string_view>> located;
  for (const pb::File& file : files.files()) {
    for (const pb::Extent& extent : file.extents()) {
      if (located.emplace(extent.span_index(), extent.offset(), extent.hash()).second) {
        DEED_ASSIGN_OR_RETURN(LocatedExtent location, LocateExtent(extent, content.spans()));
        spans[extent.span_index()].push_back(std::move(location));
      }
    }
  }
  return spans;
}

class DataVerifier {
 public:
  explicit DataVerifier(FsckContext& context) : context_(context), reader_(context.pool) {
    for (const FsckProblem& problem : context.report.problems) {
      if (problem.kind == FsckProblemKind::kMissingObject ||
          problem.kind == FsckProblemKind::kCorruptData) {
        reported_spans_.insert(GetSpanKey(problem));
      }
    }
  }

  Task<Status> VerifyNamespace(ReplicaLoader& loader, const std::string& name) {
    DEED_CO_RETURN_IF_ERROR(co_await VerifyReceiptRuns(context_, loader, name));
    DEED_CO_ASSIGN_OR_RETURN(
        std::vector<FsckProblem> problems,
        co_await VerifyCatalogRuns(context_, ListReferencedRuns(loader.state()), name));
    ReportProblems(std::move(problems));
    const auto verify_parts =
        [&, table = loader.state().part_table()](std::vector<PartPointer> parts) -> Task<Status> {
      parts = RetainDroppedParts(table, std::move(parts));
      co_return co_await RunInParallel(
          context_.pool.runtime, parts.size(), kConcurrentPartCount,
          [&](size_t index) { return VerifyPart(loader, name, parts[index]); });
    };
    co_return co_await ScanShardParts(context_, loader, /*includes_dropped=*/true, verify_parts);
  }

  Task<Result<std::vector<FsckProblem>>> VerifyMoved(const MovedBatch& batch) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<FsckProblem> problems,
                             co_await VerifyCatalogRuns(context_, batch.runs, batch.shard_name));
    const auto verify_part = [&](size_t index) -> Task<Status> {
      const SerializedPart& part = *batch.parts[index];
      if (const pb::Content content = part.DecodeContent(); IsSelected(content)) {
        DEED_CO_ASSIGN_OR_RETURN(
            const std::set<std::string> missing_ids,
            co_await VerifyContent(content, LocatePart(batch.shard_name, part), problems));
        RecordUnprovenLosses(missing_ids);
      }
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context_.pool.runtime, batch.parts.size(),
                                                   kConcurrentPartCount, verify_part));
    co_return problems;
  }

  // Searches for the parts that still need the missing objects, under whatever name they have now.
  Task<Status> ReportUnprovenLosses(const std::vector<std::string>& namespace_names,
                                    SweepScope scope) {
    std::set<std::string> reported_keys;
    for (const FsckProblem& problem : context_.report.problems) {
      if (problem.kind == FsckProblemKind::kMissingObject) {
        reported_keys.insert(problem.object_key);
      }
    }
    ObjectProblems::StoredProblems stored_problems;
    ObjectProblems problems(context_, stored_problems);
    for (const std::string& object_id : unproven_missing_ids_) {
      if (!reported_keys.contains(GetObjectKey(object_id))) {
        problems.Add(object_id, FsckProblemKind::kMissingObject, "the object does not exist");
      }
    }
    co_return co_await problems.ReportWithParts(namespace_names, scope);
  }

 private:
  using SpanKey = std::tuple<std::string, std::string, std::string, std::string>;

  static SpanKey GetSpanKey(const FsckProblem& problem) {
    return {problem.namespace_name, problem.part_name, problem.part_version, problem.object_key};
  }

  static FsckProblem LocatePart(const std::string& namespace_name, const SerializedPart& part) {
    return {.namespace_name = namespace_name,
            .part_name = std::string(part.name()),
            .part_version = FormatVersion(part.version())};
  }

  void ReportProblems(std::vector<FsckProblem> problems) {
    for (FsckProblem& problem : problems) {
      context_.AddProblem(std::move(problem));
    }
  }

  // The trace has found the objects that were lost before it, so the limit hides none of those.
  void RecordUnprovenLosses(const std::set<std::string>& missing_ids) {
    if (unproven_missing_ids_.size() + missing_ids.size() <= kMaxMissingIdCount) {
      unproven_missing_ids_.insert(missing_ids.begin(), missing_ids.end());
    }
  }

  bool IsSelected(const pb::Content& content) const {
    return context_.options.verify_data || context_.repair_checks.has_suspect_manifests ||
           std::ranges::any_of(content.spans(), [this](const pb::Span& span) {
             return context_.IsVerified(GetObjectKey(span.object_id()));
           });
  }

  // Follows the part's name while its objects are collected.
  Task<Status> VerifyPart(ReplicaLoader& loader, const std::string& namespace_name,
                          PartPointer part) {
    while (part != nullptr && !IsControlName(part->name())) {
      const FsckProblem location = LocatePart(namespace_name, *part);
      const pb::Content content = part->DecodeContent();
      if (!IsSelected(content)) {
        break;
      }
      std::vector<FsckProblem> problems;
      DEED_CO_ASSIGN_OR_RETURN(const std::set<std::string> missing_ids,
                               co_await VerifyContent(content, location, problems));
      ReportProblems(std::move(problems));
      if (missing_ids.empty()) {
        break;
      }
      // A deleted key is never referenced again (S18), so a later reference proves a loss.
      DEED_CO_ASSIGN_OR_RETURN(part, co_await ResolveAgain(loader, location.part_name));
      if (part != nullptr && ReportMissingObjects(part->Decode(), missing_ids, location)) {
        break;
      }
      RecordUnprovenLosses(missing_ids);
      context_.pool.runtime.Count<"fsck.collected_parts">();
    }
    context_.ReportProgress("verifying parts", ++verified_part_count_, context_.report.part_count);
    co_return Status();
  }

  // A loader's state is valid only while no refresh runs, so refreshes do not overlap.
  Task<Result<PartPointer>> ResolveAgain(ReplicaLoader& loader, std::string name) {
    const auto permit = co_await refresh_lock_.Acquire(1);
    co_return co_await ReadCurrentPart(context_, loader, std::move(name));
  }

  bool ReportMissingObjects(const pb::Part& part, std::set<std::string> missing_ids,
                            FsckProblem problem) {
    problem.kind = FsckProblemKind::kMissingObject;
    problem.message = "the object does not exist";
    for (const pb::Span& span : part.content().spans()) {
      if (missing_ids.erase(span.object_id()) > 0) {
        problem.object_key = GetObjectKey(span.object_id());
        context_.AddProblem(problem);
      }
    }
    return !problem.object_key.empty();
  }

  // Adds corruption to `problems`, and returns the ids of the objects that do not exist.
  Task<Result<std::set<std::string>>> VerifyContent(const pb::Content& content,
                                                    FsckProblem location,
                                                    std::vector<FsckProblem>& problems) {
    const auto add_damage = [&](const Status& status, FsckProblem problem) {
      if (!context_.IsDamage(status)) {
        return status;
      }
      problem.message = status.message();
      problems.push_back(std::move(problem));
      return Status();
    };
    std::set<std::string> missing_ids;
    Result<std::vector<std::vector<LocatedExtent>>> spans = LocateSpans(content);
    if (!spans.ok()) {
      location.kind = FsckProblemKind::kCorruptManifest;
      DEED_CO_RETURN_IF_ERROR(add_damage(spans.status(), std::move(location)));
      co_return missing_ids;
    }
    const auto verify_span = [&](size_t index) -> Task<Status> {
      const std::string& object_id = content.spans(static_cast<int>(index)).object_id();
      FsckProblem problem = location;
      problem.kind = FsckProblemKind::kCorruptData;
      problem.object_key = GetObjectKey(object_id);
      if (!context_.IsVerified(problem.object_key) ||
          reported_spans_.contains(GetSpanKey(problem))) {
        co_return Status();
      }
      const Status status = co_await VerifyExtents(std::move((*spans)[index]));
      if (status.code() == StatusCode::kMissingObject) {
        missing_ids.insert(object_id);
        co_return Status();
      }
      co_return add_damage(status, std::move(problem));
    };
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(context_.pool.runtime, spans->size(),
                                                   kConcurrentSpanCount, verify_span));
    co_return missing_ids;
  }

  Task<Status> VerifyExtents(std::vector<LocatedExtent> extents) {
    std::string description;
    uint64_t size = 0;
    for (const LocatedExtent& extent : extents) {
      description += extent.object.encoded();
      AppendBigEndian(extent.object_offset, sizeof(uint64_t), description);
      AppendBigEndian(extent.size, sizeof(uint64_t), description);
      description += ViewBytes(extent.hash);
      size += extent.size;
    }
    const Sha256Digest digest = ComputeSha256(description);
    co_await read_ended_.WaitUntil([&] { return !pending_spans_.contains(digest); });
    if (verified_spans_.contains(digest)) {
      co_return Status();
    }
    pending_spans_.insert(digest);
    const absl::Cleanup end_read = [&] {
      pending_spans_.erase(digest);
      read_ended_.NotifyAll();
    };
    const auto permit = co_await read_bytes_.Acquire(std::max(size, kMinReadCostBytes));
    DEED_CO_RETURN_IF_ERROR(
        (co_await reader_.ReadExtents(std::move(extents), context_.GetDeadline())).status());
    context_.report.verified_bytes += size;
    if (verified_spans_.size() < kMaxRememberedSpanCount) {
      verified_spans_.insert(digest);
    }
    co_return Status();
  }

  FsckContext& context_;
  ExtentReader reader_;
  Semaphore read_bytes_{kReadLimitBytes};
  Semaphore refresh_lock_{1};
  std::set<SpanKey> reported_spans_;
  std::set<std::string> unproven_missing_ids_;  // The collector may have deleted these objects.
  // Saves reading the bytes that parts share again.
  absl::btree_set<Sha256Digest> verified_spans_;
  std::set<Sha256Digest> pending_spans_;
  Condition read_ended_;
  uint64_t verified_part_count_ = 0;
};

}  // namespace

Task<Status> VerifyData(FsckContext& context, const std::vector<std::string>& namespace_names,
                        SweepScope scope) {
  DataVerifier verifier(context);
  SweepVisitor visitor{.visit_shard = std::bind_front(&DataVerifier::VerifyNamespace, &verifier),
                       .check_moved = std::bind_front(&DataVerifier::VerifyMoved, &verifier)};
  DEED_CO_RETURN_IF_ERROR(
      co_await SweepShards(context, namespace_names, scope, std::move(visitor)));
  co_return co_await verifier.ReportUnprovenLosses(namespace_names, scope);
}

}  // namespace deed
