#include "node/load_progress.h"

#include <algorithm>
#include <span>

#include "log/checkpoint.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

using Section = pb::Checkpoint::Section;

constexpr size_t kMaxReadsInFlight = 96;
// Of the sections that are requested and not yet applied. It covers the slowest of the reads.
constexpr uint64_t kMaxReadAheadBytes = uint64_t{256} << 20;
// A longer list of sections would occupy the connections of the node's log.
constexpr size_t kMaxControlSectionCount = 32;
// Applying this many parts takes under a millisecond.
constexpr size_t kMaxInlinePartCount = 256;

// Calls `step` with `progress` on a worker thread.
template <typename Step>
Task<Status> AdvanceOnWorker(Runtime& runtime, LoadProgress& progress, Step step) {
  auto work = [owned = std::move(progress), step = std::move(step)]() mutable {
    Status status = step(owned);
    return std::pair(std::move(status), std::move(owned));
  };
  auto result = co_await RunOnWorker(runtime, std::move(work));
  progress = std::move(result.second);
  co_return result.first;
}

template <typename Message, typename Decoded>
Task<Result<Decoded>> ReadAndParse(PoolAccess& pool, LogId log, Section section,
                                   TrafficClass traffic_class, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(Cord bytes,
                           co_await ReadSection(pool, log, section, traffic_class, deadline));
  auto parse = [section, bytes = std::move(bytes)]() -> Result<Decoded> {
    DEED_ASSIGN_OR_RETURN(const std::string decoded, DecodeSection(section, std::string(bytes)));
    Message message;
    DEED_RETURN_IF_ERROR(ParseMessage(decoded, message));
    return Decoded(std::move(message));
  };
  co_return co_await RunOnWorker(pool.runtime, std::move(parse));
}

// Reads and parses `sections` in parallel, and passes each to `apply` in order, on a worker thread.
template <typename Message, typename Decoded, typename Apply>
Task<Status> LoadSections(PoolAccess& pool, LogId log, std::span<const Section> sections,
                          Apply apply, LoadProgress& progress, TimePoint deadline) {
  const TrafficClass traffic_class =
      sections.size() <= kMaxControlSectionCount ? TrafficClass::kControl : TrafficClass::kBulk;
  const std::vector<Future<Result<Decoded>>> reads(sections.size());
  uint64_t requested_bytes = 0;
  uint64_t applied_bytes = 0;
  Condition applied;
  const auto read = [&](size_t index) -> Task<Status> {
    const uint64_t offset =
        std::exchange(requested_bytes, requested_bytes + GetDecodedSize(sections[index]));
    co_await applied.WaitUntil([&] { return offset - applied_bytes < kMaxReadAheadBytes; });
    reads[index].Set(co_await ReadAndParse<Message, Decoded>(pool, log, sections[index],
                                                             traffic_class, deadline));
    co_return Status();
  };
  TaskScope scope(pool.runtime);
  SpawnFuture(scope, RunInParallel(pool.runtime, sections.size(), kMaxReadsInFlight, read));
  for (size_t index = 0; index < sections.size();) {
    std::vector<Decoded> messages;
    do {
      DEED_CO_ASSIGN_OR_RETURN(messages.emplace_back(), co_await reads[index].Take());
      applied_bytes += GetDecodedSize(sections[index++]);
    } while (index < sections.size() && reads[index].IsReady());
    applied.NotifyAll();
    auto step = [apply, messages = std::move(messages)](LoadProgress& owned) mutable -> Status {
      for (Decoded& message : messages) {
        DEED_RETURN_IF_ERROR(apply(std::move(message), owned));
      }
      return {};
    };
    DEED_CO_RETURN_IF_ERROR(co_await AdvanceOnWorker(pool.runtime, progress, std::move(step)));
  }
  co_return Status();
}

Status ApplySegment(const std::string& namespace_name, const pb::Segment& segment,
                    LoadProgress& progress) {
  const uint64_t sequence = segment.slot().sequence();
  if (sequence < progress.position) {
    return {};
  }
  for (const pb::Change& change : segment.changes()) {
    if (change.term() == progress.term && change.namespace_name() == namespace_name) {
      if (const Status status = progress.state.Apply(change, segment.slot()); !status.ok()) {
        return AddContext(status, GetSegmentId(segment.slot()).ToKey());
      }
      progress.is_released = progress.is_released || change.is_release();
      for (const pb::Part& part : change.added()) {
        progress.tail_names.emplace_back(sequence, part.name());
      }
    }
  }
  progress.position = sequence + 1;
  return {};
}

// Reads the deltas of format version 1.
Task<Status> LoadSegmentLists(PoolAccess& pool, LogId log, const std::string& namespace_name,
                              std::span<const Section> deltas, LoadProgress& progress,
                              TimePoint deadline) {
  const auto apply = [namespace_name](const pb::SegmentList& list, LoadProgress& owned) -> Status {
    for (const pb::Segment& segment : list.segments()) {
      DEED_RETURN_IF_ERROR(ApplySegment(namespace_name, segment, owned));
    }
    owned.tail_names.clear();
    return {};
  };
  return LoadSections<pb::SegmentList, pb::SegmentList>(pool, log, deltas, apply, progress,
                                                        deadline);
}

Status ApplyPiece(DecodedPiece piece, LoadProgress& progress) {
  return progress.state.LoadPiece(std::move(piece));
}

// A net delta omits the parts that its segments both added and removed, and repeats those that
// remain. So the parts that were loaded from these segments are unbound first. Their other effects
// are idempotent.
Task<Status> UndoOverlap(Runtime& runtime, uint64_t delta_start, LoadProgress& progress) {
  pb::SnapshotPiece piece;
  for (auto& [sequence, name] : std::exchange(progress.tail_names, {})) {
    if (sequence >= delta_start) {
      piece.add_removed_names(std::move(name));
    }
  }
  if (piece.removed_names().empty()) {
    co_return Status();
  }
  runtime.Count<"node.overlapping_deltas_read">();
  auto step = [piece = std::move(piece)](LoadProgress& owned) mutable {
    return ApplyPiece(DecodedPiece(std::move(piece)), owned);
  };
  co_return co_await AdvanceOnWorker(runtime, progress, std::move(step));
}

}  // namespace

Task<Status> LoadCheckpoint(PoolAccess& pool, const pb::Checkpoint& checkpoint,
                            const pb::Checkpoint::TermState& entry, LoadProgress& progress,
                            TimePoint deadline) {
  const LogId log{checkpoint.log_id()};
  std::vector<Section> pieces;
  uint64_t delta_start = entry.snapshot(0).position();
  if (progress.term != entry.term() || progress.position < delta_start) {
    progress = {.term = entry.term(), .position = delta_start};
    pieces.assign(entry.snapshot().begin(), entry.snapshot().end());
  }
  std::vector<Section> segment_lists;
  for (const Section& delta : entry.deltas()) {
    if (delta.position() <= progress.position) {
      delta_start = delta.position();
    } else {
      pool.runtime.Count<"node.checkpoint_deltas_read">();
      (entry.has_net_deltas() ? pieces : segment_lists).push_back(delta);
    }
  }
  if (!pieces.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await UndoOverlap(pool.runtime, delta_start, progress));
  }
  DEED_CO_RETURN_IF_ERROR((co_await LoadSections<pb::SnapshotPiece, DecodedPiece>(
      pool, log, pieces, ApplyPiece, progress, deadline)));
  DEED_CO_RETURN_IF_ERROR(co_await LoadSegmentLists(pool, log, entry.namespace_name(),
                                                    segment_lists, progress, deadline));
  progress.is_released = progress.is_released || entry.is_released();
  progress.position = std::max(progress.position, checkpoint.position());
  std::erase_if(progress.tail_names,
                [&](const auto& added) { return added.first < checkpoint.position(); });
  co_return Status();
}

Task<Status> LoadSegments(Runtime& runtime, const std::string& namespace_name,
                          const std::vector<SegmentPointer>& segments, LoadProgress& progress) {
  std::vector<SegmentPointer> new_segments;
  size_t part_count = 0;
  for (const SegmentPointer& segment : segments) {
    if (segment->slot().sequence() >= progress.position) {
      new_segments.push_back(segment);
      part_count += segment->is_continued() ? kMaxInlinePartCount : segment->changes().size();
    }
  }
  auto step = [namespace_name, segments = std::move(new_segments)](LoadProgress& owned) -> Status {
    for (const SegmentPointer& segment : segments) {
      DEED_RETURN_IF_ERROR(ApplySegment(namespace_name, *segment, owned));
    }
    return {};
  };
  if (part_count < kMaxInlinePartCount) {
    co_return step(progress);
  }
  co_return co_await AdvanceOnWorker(runtime, progress, std::move(step));
}

}  // namespace deed
