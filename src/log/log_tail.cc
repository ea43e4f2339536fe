#include "log/log_tail.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kRunTimeout = 30s;
// The read-ahead of a walk grows by kWindowGrowth slots for each segment that it finds.
constexpr size_t kFirstWalkWindow = 16;
constexpr size_t kLaterWalkWindow = 2;
constexpr size_t kWindowGrowth = 3;
constexpr size_t kMaxWindow = 64;
// A walk waits for this many of its reads beyond the end, which bounds the gap that it detects.
constexpr size_t kMaxInspectedSlotCount = 15;
// Reading too much of a suffix costs less than a second round trip.
constexpr size_t kExpectedCheckpointBytes = size_t{256} << 10;
constexpr size_t kMaxExpectedSegmentBytes = size_t{512} << 10;
// Freeing this many takes about a millisecond.
constexpr size_t kMaxInlineChangeCount = 1024;

}  // namespace

Task<Result<pb::Head>> FenceHead(PoolAccess& pool, LogId log, TimePoint deadline) {
  const auto fence = [](pb::Head& head) {
    const bool is_open = head.state() == pb::Head::OPEN;
    head.set_state(pb::Head::FENCED);
    return is_open;
  };
  // A writer may have crashed between its registration and the creation of its head.
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head, co_await FindHead(pool, log, deadline));
  DEED_CO_ASSIGN_OR_RETURN(
      head, co_await UpdateRegister<pb::Head>(pool, GetHeadKey(log), fence, deadline, head));
  co_return std::move(head.value);
}

LogTail::LogTail(PoolAccess& pool, LogId log, CutReader read_cut)
    : pool_(pool),
      log_(log),
      read_cut_(std::move(read_cut)),
      first_head_reader_(pool.runtime, [this] { return ReadFirstHead(); }),
      refresher_(pool.runtime, [this] { return ReadView(); }),
      sealer_(pool.runtime, [this] { return CreateSeal(); }) {}

LogTail::~LogTail() {
  size_t change_count = 0;
  for (const SegmentPointer& segment : segments_) {
    change_count += segment->is_continued() ? kMaxInlineChangeCount : segment->changes().size();
  }
  if (change_count >= kMaxInlineChangeCount) {
    DestroyOnWorker(pool_.runtime, std::pair(std::move(segments_), std::move(view_)));
  }
}

Task<Result<std::shared_ptr<const LogView>>> LogTail::Refresh(TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await refresher_.Run(deadline));
  co_return view_;
}

Task<Result<std::shared_ptr<const pb::Checkpoint>>> LogTail::GetCheckpoint(TimePoint deadline) {
  if (!has_head_) {
    DEED_CO_RETURN_IF_ERROR(co_await first_head_reader_.Run(deadline));
  }
  co_return checkpoint_;
}

Task<Result<std::shared_ptr<const LogView>>> LogTail::Seal(TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await sealer_.Run(deadline));
  co_return view_;
}

Task<Status> LogTail::CreateSeal() {
  if (view_ && view_->is_sealed) {
    co_return Status();
  }
  const TimePoint deadline = pool_.runtime.GetTime() + kRunTimeout;
  DEED_CO_RETURN_IF_ERROR((co_await FenceHead(pool_, log_, deadline)).status());
  if (!view_) {
    DEED_CO_RETURN_IF_ERROR(co_await refresher_.Run(deadline));
  }
  while (!view_->is_sealed) {
    // Whoever wins the slot, the next refresh reads it and checks it against the floor (S8).
    const AttemptOutcome outcome =
        co_await CreateObject(pool_, ObjectId::ForSegment(log_, view_->end_position).ToKey(),
                              {ObjectKind::kSeal}, deadline);
    if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
      co_return unresolved->cause;
    }
    std::holds_alternative<Committed>(outcome) ? pool_.runtime.Count<"log.seals_created">()
                                               : pool_.runtime.Count<"log.seal_conflicts">();
    DEED_CO_RETURN_IF_ERROR(co_await refresher_.Run(deadline));
  }
  co_return Status();
}

Task<Status> LogTail::ReadFirstHead() {
  co_return has_head_ ? Status() : co_await FollowHead(pool_.runtime.GetTime() + kRunTimeout);
}

Task<Status> LogTail::ReadView() {
  const TimePoint deadline = pool_.runtime.GetTime() + kRunTimeout;
  TaskScope scope(pool_.runtime);
  const Future<Result<pb::LogCut>> cut;
  if (read_cut_ && !view_) {
    scope.Spawn(SetFuture(read_cut_(pool_, log_, deadline), cut));
  } else {
    cut.Set(pb::LogCut());
  }
  DEED_CO_RETURN_IF_ERROR((co_await GetCheckpoint(deadline)).status());
  while (head_.state() != pb::Head::RETIRED) {
    const uint64_t required_position = reported_position_;
    DEED_CO_ASSIGN_OR_RETURN(SlotReads later_reads, co_await Walk(scope, deadline));
    const uint64_t end_position = GetEndPosition();
    co_await cut.Wait(kNoDeadline);
    DEED_CO_RETURN_IF_ERROR(cut.Get().status());
    // S8: an empty slot or a seal ends the log only if the floor has not passed it.
    DEED_CO_RETURN_IF_ERROR(co_await FollowHead(deadline));
    DEED_CO_RETURN_IF_ERROR(CheckHeadFollowsCut(head_, *cut.Get()));
    if (is_at_seal_ && end_position >= head_.floor() && head_.state() == pb::Head::OPEN) {
      co_return MakeUnfencedHeadError(log_, end_position);
    }
    co_await InspectSlotsAfterEnd(end_position, std::move(later_reads));
    reported_position_ = std::max(reported_position_, cut.Get()->sealed().seal_position());
    if (end_position < head_.floor()) {
      pool_.runtime.Count<"log.walks_below_floor">();
    } else if (end_position < required_position && head_.state() != pb::Head::RETIRED) {
      co_return MakeLostSegmentError(log_, end_position);
    } else if (end_position >= reported_position_) {
      break;
    }
  }
  PublishView();
  co_return Status();
}

// Reads the head and the checkpoint that it names, and drops the segments below that.
Task<Status> LogTail::FollowHead(TimePoint deadline) {
  std::optional<uint64_t> missing_number;
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head, co_await FindHead(pool_, log_, deadline));
    const uint64_t number = head.value.checkpoint_number();
    if (head.value.state() != pb::Head::RETIRED && number != checkpoint_->number()) {
      Result<pb::Checkpoint> checkpoint =
          co_await ReadCheckpoint(pool_, log_, number, deadline, kExpectedCheckpointBytes);
      if (checkpoint.code() == StatusCode::kMissingObject) {
        if (std::exchange(missing_number, number) == number) {
          co_return MakeError(StatusCode::kCorrupt, "{}: the checkpoint is missing from the store",
                              ObjectId::ForCheckpoint(log_, number).ToKey());
        }
        continue;
      }
      DEED_CO_RETURN_IF_ERROR(checkpoint.status());
      const auto is_folded = [&](const SegmentPointer& segment) {
        return segment->slot().sequence() < checkpoint->position();
      };
      std::erase_if(segments_, is_folded);
      checkpoint_ = std::make_shared<pb::Checkpoint>(*std::move(checkpoint));
    }
    head_ = std::move(head.value);
    has_head_ = true;
    co_return Status();
  }
}

// Appends segments until a slot is empty or holds a seal. Returns the reads of the later slots.
Task<Result<LogTail::SlotReads>> LogTail::Walk(TaskScope& scope, TimePoint deadline) {
  SlotReads reads;
  size_t window = view_ ? kLaterWalkWindow : kFirstWalkWindow;
  const size_t expected_bytes = std::clamp(2 * checkpoint_->mean_segment_metadata_bytes(),
                                           kDefaultMetadataBytes, kMaxExpectedSegmentBytes);
  while (true) {
    while (reads.size() < window) {
      reads.push_back(SpawnFuture(
          scope, ReadSlot(pool_, log_, GetEndPosition() + reads.size(), deadline, expected_bytes)));
    }
    Result<SegmentPointer> slot = co_await reads.front().Take();
    reads.pop_front();
    if (slot.code() == StatusCode::kMissingObject || (slot.ok() && *slot == nullptr)) {
      is_at_seal_ = slot.ok();
      break;
    }
    DEED_CO_RETURN_IF_ERROR(slot.status());
    segments_.push_back(*std::move(slot));
    window = std::min(window + kWindowGrowth, kMaxWindow);
  }
  co_return reads;
}

// An object after the end takes no effect, but it shows whether the end is a lost segment.
Task<> LogTail::InspectSlotsAfterEnd(uint64_t end_position, SlotReads reads) {
  for (size_t index = 0; index < std::min(reads.size(), kMaxInspectedSlotCount); ++index) {
    if (const Result<SegmentPointer> slot = co_await reads[index].Take(); slot.ok()) {
      reported_position_ =
          std::max(reported_position_, GetProvenPosition(end_position + 1 + index, *slot));
    }
  }
}

void LogTail::PublishView() {
  auto view = std::make_shared<LogView>();
  view->head = head_;
  if (head_.state() == pb::Head::RETIRED) {
    view->end_position = head_.floor();
    view->is_sealed = true;
  } else {
    view->checkpoint = checkpoint_;
    view->segments = segments_;
    while (!view->segments.empty() && view->segments.back()->is_continued()) {
      pool_.runtime.Count<"log.unfinished_records_skipped">();
      view->segments.pop_back();
    }
    view->end_position = GetEndPosition();
    view->is_sealed = is_at_seal_;
  }
  view_ = std::move(view);
}

}  // namespace deed
