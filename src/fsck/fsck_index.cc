#include "fsck/fsck_index.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentRunTrailerCount = 64;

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
  co_return co_await RunInParallel(context.pool.runtime, entries.size(), kConcurrentRunTrailerCount,
                                   read_size);
}

bool IsUpload(std::string_view object_id) {
  return HasKind(object_id, ObjectId::Kind::kBlob) || HasKind(object_id, ObjectId::Kind::kPack);
}

// Returns nullopt for an object that is neither referenced at `cut`, nor stored and possibly
// garbage.
std::optional<IndexValue> GetRebuiltValue(const MergedEntry& entry, const Cut& cut) {
  const std::optional<IndexValue>& listed = entry.sums[kListedGroup];
  const int64_t stored_size =
      std::max<int64_t>(0, listed.value_or(IndexValue()).object_size - int64_t{kTrailerBytes});
  const bool is_upload = IsUpload(entry.object_id);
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

IndexValue GetIndexedValue(const MergedEntry& entry) {
  IndexValue value = entry.sums[kIndexGroup].value_or(IndexValue());
  return value += entry.sums[kCorrectionGroup].value_or(IndexValue());
}

}  // namespace

IndexValue GetDifference(const MergedEntry& entry) {
  const IndexValue indexed = GetIndexedValue(entry);
  const IndexValue traced = GetTracedValue(entry);
  return {traced.count - indexed.count, traced.referenced_bytes - indexed.referenced_bytes};
}

std::optional<IndexValue> GetCorrection(const MergedEntry& entry, Epoch round, const Cut& cut) {
  if (const IndexValue difference = GetDifference(entry); difference.HasReferences()) {
    return difference;
  }
  if (!entry.sums[kListedGroup] ||
      std::ranges::count(entry.sums, std::optional<IndexValue>()) + 1 != std::ssize(entry.sums)) {
    return std::nullopt;
  }
  // The logs after the cut record the later uploads, and the sweep finds the others.
  const bool is_later_upload =
      IsUpload(entry.object_id) && DecodeValidId(entry.object_id).GetGeneration() >= round;
  return is_later_upload ? std::nullopt : GetRebuiltValue(entry, cut);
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

void AddIndexInputs(const CommittedIndex& index, std::vector<pb::Tier> corrections,
                    TierMerger& merger) {
  constexpr bool kIsOptional = true;
  for (pb::Tier& correction : corrections) {
    merger.AddTier(kCorrectionGroup, std::move(correction), kIsOptional);
  }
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

bool CompareWithIndex(const MergedEntry& entry, bool reports_overcount, ObjectProblems& problems) {
  const IndexValue indexed = GetIndexedValue(entry);
  const IndexValue traced = GetTracedValue(entry);
  const bool is_undercount = indexed.count < traced.count;
  if (is_undercount || (reports_overcount && GetDifference(entry).HasReferences())) {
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

}  // namespace deed
