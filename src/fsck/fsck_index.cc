#include "fsck/fsck_index.h"

#include <ranges>
#include <utility>

#include "base/errors.h"
#include "gc/index_rebuild.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentTrailerCount = 64;

// Spans do not state the size of a segment. That of a missing or damaged object stays unknown.
Task<Status> ReadUnknownSizes(FsckContext& context, std::vector<IndexEntry>& entries) {
  const auto read_size = [&](size_t index) -> Task<Status> {
    IndexEntry& entry = entries[index];
    if (entry.value.object_size > 0 || !entry.value.HasReferences()) {
      co_return Status();
    }
    const Result<uint64_t> size = co_await ReadPayloadSize(context, entry.object_id);
    entry.value.object_size = size.ok() ? static_cast<int64_t>(*size) : 0;
    const bool is_damaged =
        size.code() == StatusCode::kMissingObject || size.code() == StatusCode::kCorrupt;
    co_return is_damaged ? Status() : size.status();
  };
  co_return co_await RunInParallel(context.pool.runtime, entries.size(), kConcurrentTrailerCount,
                                   read_size);
}

// Returns nullopt for an object that is neither referenced at `cut`, nor stored and possibly
// garbage.
std::optional<IndexValue> GetRebuiltValue(const MergedEntry& entry, const Cut& cut) {
  const std::optional<IndexValue>& listed = entry.sums[kListedGroup];
  const int64_t stored_size =
      std::max<int64_t>(0, listed.value_or(IndexValue()).object_size - int64_t{kTrailerBytes});
  const bool is_upload = HasKind(entry.object_id, ObjectId::Kind::kBlob) ||
                         HasKind(entry.object_id, ObjectId::Kind::kPack);
  IndexValue value = GetTracedValue(entry);
  if (value.HasReferences()) {
    value.object_size = std::max(is_upload ? stored_size : 0,
                                 entry.sums[kAdjustmentGroup].value_or(IndexValue()).object_size);
    return value;
  }
  value.object_size = stored_size;
  if (!listed || is_upload) {
    return listed ? std::optional(value) : std::nullopt;
  }
  const ObjectId object = DecodeValidId(entry.object_id);
  const auto log = cut.find(object.GetLog());
  if (log == cut.end()) {
    return kUnrecordedChange;  // The next round keeps it only if its log is retired.
  }
  const bool is_segment = object.kind() == ObjectId::Kind::kSegment;
  return object.GetNumber() <
                 (is_segment ? log->second.position() : log->second.checkpoint_number())
             ? std::optional(value)
             : std::nullopt;
}

Task<Status> AddToRebuild(FsckContext& context, std::vector<MergedEntry> batch, const Cut& cut,
                          IndexRebuild& rebuild) {
  std::vector<IndexEntry> entries;
  for (MergedEntry& entry : batch) {
    if (const std::optional<IndexValue> value = GetRebuiltValue(entry, cut)) {
      entries.push_back({std::move(entry.object_id), *value});
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await ReadUnknownSizes(context, entries));
  co_return co_await rebuild.Add(std::move(entries), context.GetDeadline());
}

}  // namespace

void AddIndexInputs(const CommittedIndex& index, TierMerger& merger) {
  constexpr bool kIsOptional = true;
  merger.AddTier(kIndexGroup, index.root->base(), kIsOptional);
  for (const pb::Tier& tier : index.root->tiers()) {
    merger.AddTier(kIndexGroup, tier, kIsOptional);
  }
  for (const pb::Marker& marker : index.root->markers()) {
    if (marker.round() > index.state.deleted_round()) {
      merger.AddTier(kMarkerGroup, ToTier(marker.lists()), kIsOptional);
    }
  }
  // The lists of formats 1 and 2 overlap, and the next round skips a damaged one.
  if (index.root->has_base()) {
    merger.AddTier(kCandidateGroup, ToTier(index.root->candidates()), kIsOptional);
  }
}

bool CompareWithIndex(const MergedEntry& entry, ObjectProblems& problems) {
  const IndexValue indexed = entry.sums[kIndexGroup].value_or(IndexValue());
  const IndexValue traced = GetTracedValue(entry);
  const bool is_undercount = indexed.count < traced.count;
  if (indexed.count != traced.count || indexed.referenced_bytes != traced.referenced_bytes) {
    problems.Add(
        entry.object_id, is_undercount ? FsckProblemKind::kUndercount : FsckProblemKind::kOvercount,
        fmt::format("the index counts {} references to {} bytes, and the trace {} to {} bytes",
                    indexed.count, indexed.referenced_bytes, traced.count,
                    traced.referenced_bytes));
  }
  // A candidate may be reachable, but only through a reference that the next round folds.
  const bool is_condemned = (entry.sums[kMarkerGroup] && IsReachable(entry)) ||
                            (entry.sums[kCandidateGroup] && entry.sums[kIndexGroup]);
  if (is_condemned) {
    problems.Add(entry.object_id, FsckProblemKind::kCondemnedObject,
                 "the collector has listed the object for deletion");
  }
  return is_undercount || is_condemned;
}

Task<Status> RebuildIndex(FsckContext& context, const pb::CollectorState& state, const Cut& cut,
                          TracedCounts& counts) {
  DEED_CO_ASSIGN_OR_RETURN(const TraceSummary summary,
                           co_await TraceReferences(context, cut, counts));
  if (!summary.IsComplete() || summary.has_unregistered_log || context.survey.PreventsRebuild()) {
    co_return MakeError(StatusCode::kCorrupt,
                        "cannot rebuild the index of a damaged pool; run `deed repair`: {}",
                        context.report.problems.front().message);
  }
  IndexRebuild rebuild(context.pool, state, counts.listed_blob_count());
  TierMerger merger(context.runs, kMergeBufferBytes);
  const auto add = [&](std::vector<MergedEntry> batch) {
    return AddToRebuild(context, std::move(batch), cut, rebuild);
  };
  DEED_CO_RETURN_IF_ERROR(co_await counts.Merge(merger, "indexing objects", add));
  const auto entries = std::views::values(cut);
  co_return co_await rebuild.Install({entries.begin(), entries.end()}, context.GetDeadline());
}

}  // namespace deed
