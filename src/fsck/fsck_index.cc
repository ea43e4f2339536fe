#include "fsck/fsck_index.h"

#include <ranges>
#include <utility>

#include "base/errors.h"
#include "gc/index_rebuild.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kRebuildBatchSize = 16'384;
constexpr size_t kConcurrentTrailerCount = 64;

// Spans do not state the size of a segment. That of a missing or damaged object stays unknown.
Task<Status> ReadUnknownSizes(FsckContext& context, std::vector<IndexEntry>& entries) {
  const auto read_size = [&](size_t index) -> Task<Status> {
    IndexEntry& entry = entries[index];
    if (entry.value.object_size > 0) {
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

Task<Status> AddToRebuild(FsckContext& context, TracedCounts& counts, IndexRebuild& rebuild) {
  std::vector<IndexEntry> entries;
  uint64_t visited_count = 0;
  for (const auto& [object_id, object] : counts.objects()) {
    if (object.value.HasReferences() && ObjectId::Decode(object_id)) {
      entries.push_back({object_id, object.value});
    }
    if (++visited_count == counts.objects().size() || entries.size() == kRebuildBatchSize) {
      DEED_CO_RETURN_IF_ERROR(co_await ReadUnknownSizes(context, entries));
      DEED_CO_RETURN_IF_ERROR(
          co_await rebuild.Add(std::exchange(entries, {}), context.GetDeadline()));
      context.ReportProgress("indexing objects", visited_count, counts.objects().size());
    }
  }
  co_return Status();
}

}  // namespace

Task<Status> IndexComparison::CompareRange(TracedCounts& counts) {
  DEED_CO_RETURN_IF_ERROR(co_await CompareCounts(counts));
  co_return co_await CheckGarbageLists(counts);
}

Task<Status> IndexComparison::CompareCounts(TracedCounts& counts) {
  auto traced = counts.objects().begin();
  const auto traced_end = counts.objects().end();
  while (true) {
    if (pending_entries_.empty()) {
      context_.ReportProgress("comparing index entries", compared_count_,
                              index_.root->totals().object_count());
      DEED_CO_ASSIGN_OR_RETURN(std::vector<IndexEntry> batch,
                               co_await scanner_.ReadBatch(context_.GetDeadline()));
      std::ranges::move(batch, std::back_inserter(pending_entries_));
    }
    if (pending_entries_.empty() || counts.IsAboveRange(pending_entries_.front().object_id)) {
      break;
    }
    const auto& [object_id, indexed] = pending_entries_.front();
    for (; traced != traced_end && traced->first < object_id; ++traced) {
      CompareObject(traced->first, {}, traced->second.value);
    }
    const bool is_traced = traced != traced_end && traced->first == object_id;
    CompareObject(object_id, indexed, is_traced ? (traced++)->second.value : IndexValue());
    pending_entries_.pop_front();
    ++compared_count_;
  }
  for (; traced != traced_end; ++traced) {
    CompareObject(traced->first, {}, traced->second.value);
  }
  co_return Status();
}

// A candidate may be reachable, because the collector reads its count again.
Task<Status> IndexComparison::CheckGarbageLists(TracedCounts& counts) {
  for (const pb::GarbageList& list : index_.root->candidates()) {
    DEED_CO_RETURN_IF_ERROR(
        (co_await ReadRunEntries(context_.pool, list.run(), context_.GetDeadline())).status());
  }
  for (const pb::Marker& marker : index_.root->markers()) {
    if (marker.round() <= index_.state.deleted_round()) {
      continue;
    }
    for (const pb::GarbageList& list : marker.lists()) {
      DEED_CO_ASSIGN_OR_RETURN(
          const std::vector<IndexEntry> entries,
          co_await ReadRunEntries(context_.pool, list.run(), context_.GetDeadline()));
      for (const IndexEntry& entry : entries) {
        const TracedObject* object = counts.Find(entry.object_id);
        if (object != nullptr && object->IsReachable()) {
          is_unsafe_ = true;
          problems_.Add(entry.object_id, FsckProblemKind::kCondemnedObject,
                        fmt::format("round {} condemned the object", marker.round()));
        }
      }
    }
  }
  co_return Status();
}

void IndexComparison::CompareObject(const std::string& object_id, const IndexValue& indexed,
                                    const IndexValue& traced) {
  if (indexed.count == traced.count && indexed.referenced_bytes == traced.referenced_bytes) {
    return;
  }
  const bool is_undercount = indexed.count < traced.count;
  is_unsafe_ = is_unsafe_ || is_undercount;
  problems_.Add(
      object_id, is_undercount ? FsckProblemKind::kUndercount : FsckProblemKind::kOvercount,
      fmt::format("the index counts {} references to {} bytes, and the trace {} to {} bytes",
                  indexed.count, indexed.referenced_bytes, traced.count, traced.referenced_bytes));
}

Task<Status> RebuildIndex(FsckContext& context, const pb::CollectorState& state, const Cut& cut) {
  IndexRebuild rebuild(context.pool, state);
  for (std::optional<std::string> lower_bound = ""; lower_bound;) {
    TracedCounts counts(*lower_bound, context.options.max_objects_per_pass);
    DEED_CO_ASSIGN_OR_RETURN(const TraceSummary summary,
                             co_await TraceReferences(context, cut, counts));
    if (!summary.IsComplete() || summary.has_unregistered_log || context.survey.PreventsRebuild()) {
      co_return MakeError(StatusCode::kCorrupt,
                          "cannot rebuild the index of a damaged pool; run `deed repair`: {}",
                          context.report.problems.front().message);
    }
    DEED_CO_RETURN_IF_ERROR(co_await AddToRebuild(context, counts, rebuild));
    lower_bound = counts.upper_bound();
  }
  const auto entries = std::views::values(cut);
  co_return co_await rebuild.Install({entries.begin(), entries.end()}, context.GetDeadline());
}

}  // namespace deed
