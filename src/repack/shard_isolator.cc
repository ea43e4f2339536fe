#include "repack/shard_isolator.h"

#include <algorithm>
#include <map>
#include <string>
#include <string_view>

#include "catalog/internal_parts.h"
#include "catalog/run_inheritance.h"
#include "leader/catalog_maintainer.h"
#include "runtime/combinators.h"
#include "runtime/offload.h"

namespace deed {
namespace {

// The batches of all shards that are in memory at once.
constexpr uint64_t kMaxBatchCount = 4;
constexpr size_t kConcurrentScanCount = 8;
// A removal can turn a part into a retained one while it is moved, or leave a new pack sparse.
constexpr int kMaxMovePassCount = 2;
// Decoding this many bytes of manifests takes about a millisecond.
constexpr size_t kMaxInlineManifestBytes = size_t{32} << 10;

bool NeedsWorker(const std::vector<PartReference>& references) {
  size_t size_bytes = 0;
  for (const PartReference& reference : references) {
    size_bytes += reference.part->bytes().size();
  }
  return size_bytes > kMaxInlineManifestBytes;
}

bool IsSegmentSpan(const SpanFields& span) {
  return span.object_size == 0 && span.size > 0 && MayHoldSeveralExtents(span.object_id);
}

// A shard cannot know what another one has removed from a shared run or pack.
bool MayKeepRemovedEntries(const PartTable& table) {
  std::map<std::string, uint64_t> foreign_bytes;  // By pack.
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {
    if (run->shadow_count() > 0 || run->has_inheritance()) {
      return true;
    }
    const pb::Span& copy = run->copies(0);
    foreign_bytes.try_emplace(copy.object_id(), copy.object_size()).first->second -= copy.size();
  }
  return !table.shadows().empty() ||
         std::ranges::any_of(foreign_bytes, [](const auto& entry) { return entry.second != 0; });
}

}  // namespace

struct ShardIsolator::Job {
  bool IsSelected(const SpanFields& span, const CoverageMap& coverage) const {
    return IsSegmentSpan(span) || coverage.IsSparse(span.object_id, selection.min_used_fraction);
  }

  std::vector<ShardLeaderPointer> shards;
  Selection selection;
  std::vector<uint64_t> last_indexes = {};  // Of each shard, when the job began.
};

ShardIsolator::ShardIsolator(PoolAccess& pool, const RepackTuning& tuning, OwnLog& own_log,
                             EpochTracker& epochs, HoldTable& holds, ReferenceSource& references)
    : runtime_(pool.runtime),
      tuning_(tuning),
      own_log_(own_log),
      relocator_(pool, tuning, *session_, own_log.catalog_reader(), epochs, holds, references),
      copied_bytes_(kMaxBatchCount * tuning.batch_bytes) {}

Task<bool> ShardIsolator::IsolateShard(ShardLeaderPointer shard) {
  // A pass that changes nothing proves the result, since no other record has interfered.
  for (int pass = 0; pass <= kMaxMovePassCount; ++pass) {
    const uint64_t change_count = shard->change_count();
    if (!(co_await MoveParts(std::vector(1, shard), {})).ok() ||
        !(co_await RewriteRuns(shard)).ok()) {
      break;
    }
    if (shard->change_count() == change_count) {
      co_return true;
    }
  }
  co_return false;
}

Task<Status> ShardIsolator::RewriteRuns(ShardLeaderPointer shard) {
  if (!MayKeepRemovedEntries(shard->state().part_table())) {
    co_return Status();
  }
  runtime_.Count<"repack.rewritten_catalogs">();
  co_return co_await own_log_.catalog_maintainer().RewriteShard(session_, std::move(shard));
}

Task<Status> ShardIsolator::RewriteFormerRuns(ShardLeaderPointer shard) {
  for (const PartPointer& part : ListFormerRunParts(shard->state().part_table())) {
    pb::FormerRuns former;
    ParseControlPart(*part, former);
    if (const PartTable table = LoadRunSet(former.run_set());
        table.has_drops() || MayKeepRemovedEntries(table)) {
      runtime_.Count<"repack.rewritten_former_runs">();
      DEED_CO_RETURN_IF_ERROR(
          co_await own_log_.catalog_maintainer().RewriteFormerRuns(session_, shard, part));
    }
  }
  co_return Status();
}

Task<Status> ShardIsolator::MoveParts(std::vector<ShardLeaderPointer> shards, Selection selection) {
  Job job{std::move(shards), selection};
  for (const ShardLeaderPointer& shard : job.shards) {
    job.last_indexes.push_back(shard->state().last_index());
  }
  int pass_count = 0;
  for (uint64_t first_hash = 0; first_hash < CoverageMap::kHashCount;) {
    CoverageMap coverage(first_hash, tuning_.max_scanned_range_count);
    DEED_CO_ASSIGN_OR_RETURN(const bool has_selected, co_await MeasureCoverage(job, coverage));
    if (!has_selected) {
      first_hash = coverage.end_hash();
      pass_count = 0;
    } else if (++pass_count > kMaxMovePassCount) {
      co_return MakeError(StatusCode::kUnavailable, "parts remain in their objects after {} passes",
                          kMaxMovePassCount);
    } else {
      DEED_CO_RETURN_IF_ERROR(co_await MoveSelectedParts(job, coverage));
    }
  }
  co_return Status();
}

Task<Status> ShardIsolator::MoveEarlierSpans(std::vector<PartReference> references, Epoch epoch) {
  std::vector<std::string> object_ids;
  for (const PartReference& reference : references) {
    for (const SpanFields& span : reference.part->GetSpans()) {
      if (span.size > 0 && GetObjectErasedEpoch(span.object_id) < epoch) {
        object_ids.emplace_back(span.object_id);
      }
    }
  }
  // The segment that binds a part may also hold its bytes.
  LogWriter& writer = session_->writer();
  DEED_CO_RETURN_IF_ERROR(
      co_await writer.WaitUntilEffective(writer.GetAppendedPosition(), kNoDeadline));
  co_return co_await MoveReferences(std::move(object_ids), std::move(references));
}

Task<Status> ShardIsolator::ScanShards(
    const Job& job, std::function<Task<Status>(std::vector<PartReference>)> visit) {
  const auto scan_shard = [&](size_t index) -> Task<Status> {
    const ShardLeader& shard = *job.shards[index];
    const auto visit_parts = [&](std::vector<PartPointer> parts) {
      runtime_.Count<"repack.scanned_parts">(parts.size());
      std::vector<PartReference> references;
      for (const PartPointer& part : parts) {
        if (!part->name().starts_with(kStagedPrefix) &&
            part->GetFields().GetBoundIndex() <= job.last_indexes[index]) {
          references.push_back({shard.namespace_name(), part, shard.MayBeInSnapshot(*part)});
        }
      }
      return visit(std::move(references));
    };
    if (index > 0) {  // Commits run between the shards.
      co_await Sleep(runtime_, Duration::zero());
    }
    co_return shard.is_released()
        ? Status()
        : co_await ScanLedParts(own_log_.catalog_reader(), shard, visit_parts);
  };
  co_return co_await RunInParallel(runtime_, job.shards.size(), kConcurrentScanCount, scan_shard);
}

Task<Result<bool>> ShardIsolator::MeasureCoverage(const Job& job, CoverageMap& coverage) {
  bool uses_segment = false;
  const auto measure = [&](std::vector<PartReference> references) -> Task<Status> {
    uses_segment = uses_segment || std::ranges::any_of(references, [](const PartReference& user) {
                     return std::ranges::any_of(user.part->GetSpans(), IsSegmentSpan);
                   });
    const bool needs_worker = NeedsWorker(references);
    auto list_ranges = [references = std::move(references)] {
      std::vector<UsedRange> ranges;
      for (const PartReference& reference : references) {
        std::ranges::move(ListUsedRanges(*reference.part), std::back_inserter(ranges));
      }
      return ranges;
    };
    for (const UsedRange& range :
         co_await RunOnWorkerIf(needs_worker, runtime_, std::move(list_ranges))) {
      if (GetObjectErasedEpoch(range.object_id) < job.selection.min_erased_epoch) {
        coverage.AddRange(range);
      }
    }
    co_return Status();
  };
  do {
    DEED_CO_RETURN_IF_ERROR(co_await ScanShards(job, measure));
  } while (coverage.StartNextScan());
  co_return uses_segment || coverage.HasSparseObject(job.selection.min_used_fraction);
}

Task<Status> ShardIsolator::MoveSelectedParts(const Job& job, const CoverageMap& coverage) {
  std::vector<std::string> object_ids;
  std::vector<PartReference> selected;
  size_t manifest_bytes = 0;
  const auto move_selected = [&] {
    manifest_bytes = 0;
    return MoveReferences(std::exchange(object_ids, {}), std::exchange(selected, {}));
  };
  const auto select = [&](std::vector<PartReference> references) -> Task<Status> {
    for (PartReference& reference : references) {
      const size_t object_count = object_ids.size();
      for (const SpanFields& span : reference.part->GetSpans()) {
        if (job.IsSelected(span, coverage)) {
          object_ids.emplace_back(span.object_id);
        }
      }
      if (object_ids.size() > object_count) {
        manifest_bytes += selected.emplace_back(std::move(reference)).part->bytes().size();
      }
    }
    co_return manifest_bytes < tuning_.batch_bytes ? Status() : co_await move_selected();
  };
  DEED_CO_RETURN_IF_ERROR(co_await ScanShards(job, select));
  co_return co_await move_selected();
}

// Moves whole objects at a time, so that parts with common bytes keep sharing them.
Task<Status> ShardIsolator::MoveReferences(std::vector<std::string> object_ids,
                                           std::vector<PartReference> references) {
  auto measure = [object_ids = std::move(object_ids), references] {
    return MeasureUsage(object_ids, references);
  };
  UsageMap usages = co_await RunOnWorkerIf(NeedsWorker(references), runtime_, std::move(measure));
  while (!usages.empty()) {
    UsageMap batch;
    uint64_t used_bytes = 0;
    while (!usages.empty() && used_bytes < tuning_.batch_bytes) {
      used_bytes += batch.insert(usages.extract(usages.begin())).position->second.used_bytes;
    }
    const auto permit = co_await copied_bytes_.Acquire(used_bytes);
    const auto is_in_batch = [&](const SpanFields& span) {
      return batch.contains(std::string(span.object_id));
    };
    std::vector<PartReference> users;
    std::ranges::copy_if(references, std::back_inserter(users), [&](const PartReference& user) {
      return std::ranges::any_of(user.part->GetSpans(), is_in_batch);
    });
    DEED_CO_RETURN_IF_ERROR(
        co_await relocator_.MoveObjects(batch, [&] { return std::exchange(users, {}); }));
  }
  co_return Status();
}

}  // namespace deed
