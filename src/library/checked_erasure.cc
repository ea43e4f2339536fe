#include "library/checked_erasure.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"
#include "format/gateway_names.h"
#include "format/shard_name.h"
#include "node/node_components.h"
#include "pool/binding.h"
#include "pool/bucket_checks.h"
#include "pool/namespace_listing.h"
#include "runtime/combinators.h"
#include "unload/waker.h"

namespace deed {
namespace {

constexpr size_t kMaxSurveyedShardsInFlight = 32;
constexpr size_t kMaxNamedHolderCount = 20;

// Counts of things by the namespace or the server that has them.
class HolderCounts {
 public:
  void Add(const std::string& holder, uint64_t count) {
    if (count > 0) {
      counts_[holder] += count;
      total_count_ += count;
    }
  }

  std::string FormatHolders() const {
    std::vector<std::string> entries;
    for (const auto& [holder, count] : counts_) {
      if (entries.size() == kMaxNamedHolderCount) {
        entries.push_back(fmt::format("and {} more", counts_.size() - kMaxNamedHolderCount));
        break;
      }
      entries.push_back(fmt::format("{} ({})", QuoteText(holder), count));
    }
    return fmt::to_string(fmt::join(entries, ", "));
  }

  uint64_t total_count() const { return total_count_; }

 private:
  std::map<std::string, uint64_t> counts_;
  uint64_t total_count_ = 0;
};

class CheckedErasure {
 public:
  CheckedErasure(NodeCore& core, const EraseRequest& request, TimePoint deadline)
      : core_(core), pool_(core.components().pool), request_(request), deadline_(deadline) {}

  Task<Result<CollectorRunReport>> Run() {
    DEED_CO_RETURN_IF_ERROR(co_await CheckVersioning());
    HolderCounts staged_chunks;
    const ErasureOptions options{
        .check_preconditions = [this] { return CheckNamespaces(); },
        .on_staged_chunks = std::bind_front(&HolderCounts::Add, &staged_chunks),
        .skips_sweep = request_.skips_sweep};
    DEED_CO_ASSIGN_OR_RETURN(CollectorRunReport report,
                             co_await core_.EraseGarbage(request_.retention, deadline_, options));
    if (staged_chunks.total_count() > 0 && !request_.keeps_uploads) {
      co_return MakeError(
          StatusCode::kPreconditionFailed,
          "the erasure has finished, except for any chunks that a removed file shares with the "
          "staged uploads of the servers {}; commit or discard those and repeat it, or pass {}",
          staged_chunks.FormatHolders(), kUploadOption);
    }
    report.staged_chunk_count = staged_chunks.total_count();
    report.multipart_upload_count = multipart_uploads_.total_count();
    co_return report;
  }

 private:
  static constexpr std::string_view kUploadOption = "--keep-uploads (EraseRequest::keeps_uploads)";

  Task<Status> CheckVersioning() {
    constexpr std::string_view kRemedy =
        "make sure that a lifecycle rule expires noncurrent versions, and pass "
        "--accept-versioning (EraseRequest::accepts_versioning)";
    if (request_.accepts_versioning) {
      co_return Status();
    }
    const Result<bool> is_versioned = co_await QueryVersioning(pool_, deadline_);
    if (!is_versioned.ok()) {
      co_return AddContext(
          is_versioned.status(),
          fmt::format("the bucket's versioning cannot be read; allow s3:GetBucketVersioning, or {}",
                      kRemedy));
    }
    co_return *is_versioned
        ? MakeError(StatusCode::kPreconditionFailed,
                    "the bucket is versioned, so it would keep every erased byte; {}", kRemedy)
        : Status();
  }

  // One error names all options that are needed.
  Task<Status> CheckNamespaces() {
    DEED_CO_RETURN_IF_ERROR(co_await SurveyShards());
    std::vector<std::string> causes;
    if (drops_.total_count() > 0 && !request_.ends_undo) {
      causes.push_back(fmt::format(
          "it would end the undo of the drops in {}, so pass --end-undo (EraseRequest::ends_undo)",
          drops_.FormatHolders()));
    }
    if (views_.total_count() > 0 && !request_.ends_views) {
      causes.push_back(fmt::format(
          "it may end the open views of {}, so pass --end-views (EraseRequest::ends_views)",
          views_.FormatHolders()));
    }
    if (multipart_uploads_.total_count() > 0 && !request_.keeps_uploads) {
      causes.push_back(fmt::format(
          "it would keep the bytes of the open multipart uploads in {}, so end them or pass {}",
          multipart_uploads_.FormatHolders(), kUploadOption));
    }
    co_return causes.empty()
        ? Status()
        : MakeError(StatusCode::kPreconditionFailed, "the erasure has not started: {}",
                    fmt::join(causes, "; "));
  }

  bool NeedsViews() const { return !request_.ends_undo || !request_.ends_views; }

  Task<Status> SurveyShards() {
    if (NeedsViews()) {
      DEED_CO_ASSIGN_OR_RETURN(const std::vector<ShardId> shards,
                               co_await ListRetainingShards(pool_, deadline_));
      retaining_shards_.insert(shards.begin(), shards.end());
    }
    co_return co_await VisitBoundShards(pool_, kMaxSurveyedShardsInFlight,
                                        std::bind_front(&CheckedErasure::SurveyShard, this),
                                        deadline_);
  }

  Task<Status> SurveyShard(std::string shard_name) {
    if (shard_name.ends_with(kUploadNamespaceSuffix)) {
      DEED_CO_RETURN_IF_ERROR(co_await CountMultipartUploads(shard_name));
    }
    if (!NeedsViews()) {
      co_return Status();
    }
    // The erasure wakes no other unloaded shard, so such a shard need not be loaded here.
    if (const ShardId shard(shard_name); !retaining_shards_.contains(shard)) {
      DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                               co_await ReadBinding(pool_, shard, deadline_));
      if (IsUnloaded(binding.value)) {
        co_return Status();
      }
    }
    if (const std::string name(GetNamespaceOfShard(shard_name));
        surveyed_namespaces_.insert(name).second) {
      DEED_CO_ASSIGN_OR_RETURN(const ViewList list, co_await core_.ListViews(name, deadline_));
      drops_.Add(name, list.drops.size());
      views_.Add(name, list.views.size());
    }
    co_return Status();
  }

  Task<Status> CountMultipartUploads(std::string namespace_name) {
    const std::string bucket =
        namespace_name.substr(0, namespace_name.size() - kUploadNamespaceSuffix.size());
    for (ListOptions options{.prefix = std::string(kUploadRecordPrefix)};;) {
      DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                               co_await core_.ListParts(namespace_name, options, deadline_));
      DEED_CO_ASSIGN_OR_RETURN(const size_t aborted_count,
                               co_await AbortUploadsOfDeletedBucket(bucket, page.parts));
      multipart_uploads_.Add(bucket, page.parts.size() - aborted_count);
      if (!page.is_truncated) {
        co_return Status();
      }
      options.start_after = page.parts.back().name;
    }
  }

  // No client can list or complete those uploads. Returns how many of `records` they have.
  Task<Result<size_t>> AbortUploadsOfDeletedBucket(const std::string& bucket,
                                                   const std::vector<PartInfo>& records) {
    if (records.empty() || bucket.empty()) {
      co_return size_t{0};
    }
    DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                             co_await core_.ReadStoredProperties(bucket, deadline_));
    const std::string namespace_name = bucket + std::string(kUploadNamespaceSuffix);
    size_t aborted_count = 0;
    for (const PartInfo& record : records) {
      const std::string upload_id =
          record.name.substr(record.name.size() - std::min(record.name.size(), 2 * kUploadIdBytes));
      if (!IsUploadCurrent(upload_id, properties) && DecodeHex(upload_id)) {
        Transaction abort{
            {Remove{.namespace_name = namespace_name, .name = record.name, .ignore_missing = true},
             Drop{namespace_name, GetUploadPartPrefix(upload_id),
                  /*is_permanent=*/true}}};
        DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome, co_await core_.Commit(std::move(abort)));
        aborted_count += outcome.kind == OutcomeKind::kCommitted ? 1 : 0;
      }
    }
    co_return aborted_count;
  }

  NodeCore& core_;
  PoolAccess& pool_;
  const EraseRequest request_;
  const TimePoint deadline_;
  std::set<ShardId> retaining_shards_;
  std::set<std::string> surveyed_namespaces_;
  HolderCounts drops_;
  HolderCounts views_;
  HolderCounts multipart_uploads_;
};

}  // namespace

Task<Result<CollectorRunReport>> RunCheckedErasure(NodeCore& core, EraseRequest request,
                                                   TimePoint deadline) {
  CheckedErasure erasure(core, request, deadline);
  co_return co_await erasure.Run();
}

}  // namespace deed
