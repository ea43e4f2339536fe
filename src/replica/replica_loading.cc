#include "replica/replica_loading.h"

#include <algorithm>
#include <span>

#include "log/checkpoint.h"
#include "replica/section_reader.h"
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

// Calls `step` with `replica` on a worker thread.
template <typename Step>
Task<Status> AdvanceOnWorker(Runtime& runtime, ShardReplica& replica, Step step) {
  auto work = [owned = std::move(replica), step = std::move(step)]() mutable {
    Status status = step(owned);
    return std::pair(std::move(status), std::move(owned));
  };
  auto result = co_await RunOnWorker(runtime, std::move(work));
  replica = std::move(result.second);
  co_return result.first;
}

// Reads and parses `sections` in parallel, and passes each to `apply` in order, on a worker thread.
template <typename Message, typename Decoded, typename Apply>
Task<Status> LoadSections(PoolAccess& pool, LogId log, std::span<const Section> sections,
                          Apply apply, ShardReplica& replica, TimePoint deadline) {
  const TrafficClass traffic_class =
      sections.size() <= kMaxControlSectionCount ? TrafficClass::kControl : TrafficClass::kBulk;
  const std::vector<Future<Result<Decoded>>> reads(sections.size());
  uint64_t requested_bytes = 0;
  uint64_t applied_bytes = 0;
  Condition applied;
  const auto convert = [](Message message) { return Decoded(std::move(message)); };
  const auto read = [&](size_t index) -> Task<Status> {
    const uint64_t offset =
        std::exchange(requested_bytes, requested_bytes + GetDecodedSize(sections[index]));
    co_await applied.WaitUntil([&] { return offset - applied_bytes < kMaxReadAheadBytes; });
    reads[index].Set(co_await ReadAndConvertSection<Message>(pool, log, sections[index],
                                                             traffic_class, deadline, convert));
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
    auto step = [apply, messages = std::move(messages)](ShardReplica& owned) mutable -> Status {
      for (Decoded& message : messages) {
        DEED_RETURN_IF_ERROR(apply(std::move(message), owned));
      }
      return {};
    };
    DEED_CO_RETURN_IF_ERROR(co_await AdvanceOnWorker(pool.runtime, replica, std::move(step)));
  }
  co_return Status();
}

// Reads the deltas of format version 1.
Task<Status> LoadSegmentLists(PoolAccess& pool, LogId log, std::span<const Section> deltas,
                              ShardReplica& replica, TimePoint deadline) {
  const auto apply = [](const pb::SegmentList& list, ShardReplica& owned) -> Status {
    for (const pb::Segment& segment : list.segments()) {
      DEED_RETURN_IF_ERROR(owned.ApplySegment(segment));
    }
    owned.PassCheckpoint(owned.position(), /*is_released=*/false);
    return {};
  };
  return LoadSections<pb::SegmentList, pb::SegmentList>(pool, log, deltas, apply, replica,
                                                        deadline);
}

Status ApplyPiece(DecodedPiece piece, ShardReplica& replica) {
  return replica.ApplyPiece(std::move(piece));
}

// A net delta omits the parts that its segments both added and removed, and repeats those that
// remain. So the parts that were loaded from these segments are unbound first. Their other effects
// are idempotent.
Task<Status> UndoOverlap(Runtime& runtime, uint64_t delta_start, ShardReplica& replica) {
  pb::SnapshotPiece piece;
  for (std::string& name : replica.TakeTailNames(delta_start)) {
    piece.add_removed_names(std::move(name));
  }
  if (piece.removed_names().empty()) {
    co_return Status();
  }
  runtime.Count<"node.overlapping_deltas_read">();
  auto step = [piece = std::move(piece)](ShardReplica& owned) mutable {
    return ApplyPiece(DecodedPiece(std::move(piece)), owned);
  };
  co_return co_await AdvanceOnWorker(runtime, replica, std::move(step));
}

}  // namespace

Task<Status> LoadCheckpoint(PoolAccess& pool, const pb::Checkpoint& checkpoint,
                            const pb::Checkpoint::TermState& entry, ShardReplica& replica,
                            TimePoint deadline) {
  const LogId log{checkpoint.log_id()};
  DEED_CHECK(!entry.is_continuation() || replica.term() == entry.term());
  std::vector<Section> pieces;
  uint64_t delta_start = entry.is_continuation() ? 0 : entry.snapshot(0).position();
  const bool starts_over = replica.term() != entry.term() || replica.position() < delta_start;
  if (starts_over) {
    replica.Reset(entry.term(), delta_start);
    pieces.assign(entry.snapshot().begin(), entry.snapshot().end());
  }
  std::vector<Section> segment_lists;
  for (const Section& delta : entry.deltas()) {
    if (delta.position() <= replica.position()) {
      delta_start = delta.position();
    } else {
      pool.runtime.Count<"node.checkpoint_deltas_read">();
      (entry.has_net_deltas() ? pieces : segment_lists).push_back(delta);
    }
  }
  if (!pieces.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await UndoOverlap(pool.runtime, delta_start, replica));
  }
  DEED_CO_RETURN_IF_ERROR((co_await LoadSections<pb::SnapshotPiece, DecodedPiece>(
      pool, log, pieces, ApplyPiece, replica, deadline)));
  DEED_CO_RETURN_IF_ERROR(co_await LoadSegmentLists(pool, log, segment_lists, replica, deadline));
  replica.PassCheckpoint(checkpoint.position(), entry.is_released());
  co_return Status();
}

Task<Status> LoadSegments(Runtime& runtime, const std::vector<SegmentPointer>& segments,
                          ShardReplica& replica) {
  std::vector<SegmentPointer> new_segments;
  size_t part_count = 0;
  for (const SegmentPointer& segment : segments) {
    if (segment->slot().sequence() >= replica.position()) {
      new_segments.push_back(segment);
      part_count += segment->is_continued() ? kMaxInlinePartCount : segment->changes().size();
    }
  }
  auto step = [segments = std::move(new_segments)](ShardReplica& owned) -> Status {
    for (const SegmentPointer& segment : segments) {
      DEED_RETURN_IF_ERROR(owned.ApplySegment(*segment));
    }
    return {};
  };
  if (part_count < kMaxInlinePartCount) {
    co_return step(replica);
  }
  co_return co_await AdvanceOnWorker(runtime, replica, std::move(step));
}

}  // namespace deed
