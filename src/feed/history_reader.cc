#include "feed/history_reader.h"

#include <algorithm>
#include <utility>

#include "base/names.h"
#include "feed/event_builder.h"
#include "format/shard_name.h"
#include "leader/change_tap.h"
#include "log/segment_copy.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxSegmentsInFlight = 16;

std::vector<pb::FeedEvent> BuildSegmentEvents(const pb::Segment& segment, const ShardId& shard,
                                              size_t max_event_bytes) {
  EventBuilder builder(max_event_bytes);
  for (const pb::Change& stored : segment.changes()) {
    if (stored.namespace_name() != shard.namespace_name() || !IsVisibleChange(stored)) {
      continue;
    }
    Change change{SelectFeedFields(stored)};
    for (const pb::Part& part : stored.removed()) {
      change.removed.push_back(SerializePart(part));
    }
    for (const pb::Part& part : stored.added()) {
      change.added.push_back(SerializePart(part));
    }
    builder.AddChange(change, segment.slot().log_id());
  }
  return builder.TakeEvents();
}

}  // namespace

Status MakeFeedExpiredError(const ShardId& shard, std::string_view reason) {
  return MakeError(StatusCode::kExpired,
                   "the revision of namespace {} {}; list the parts again, and follow from the "
                   "revision of that listing",
                   QuoteText(GetNamespaceOfShard(shard.namespace_name())), reason);
}

Task<Result<pb::HistoryReply>> HistoryReader::FindSegments(ShardId shard, pb::ShardPosition after,
                                                           TimePoint deadline) {
  pb::HistoryRequest request;
  *request.mutable_after() = std::move(after);
  request.set_max_segment_count(tuning_.batch_segment_count);
  co_return co_await QueryHistory(shard, std::move(request), deadline);
}

Task<Result<pb::HistoryReply>> HistoryReader::QueryHistory(const ShardId& shard,
                                                           pb::HistoryRequest history,
                                                           TimePoint deadline) {
  runtime_.Count<"feed.history_requests">();
  pb::Request request;
  request.set_namespace_name(shard.namespace_name());
  *request.mutable_history() = std::move(history);
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await reader_.Query(std::move(request), deadline));
  co_return std::move(*reply.mutable_history());
}

Task<Result<EventList>> HistoryReader::ReadEvents(ShardId shard, pb::ShardPosition after,
                                                  const pb::HistoryReply& history,
                                                  TimePoint deadline) {
  if (!history.expiry_reason().empty()) {
    co_return MakeFeedExpiredError(shard, history.expiry_reason());
  }
  DEED_CO_ASSIGN_OR_RETURN(std::vector<pb::FeedEvent> events,
                           co_await ReadSlots(shard, after.index(), history,
                                              /*skips_deleted_segments=*/false, deadline));
  // Only a repair discards the segments of a position.
  if ((events.empty() ? after : events.back().position()).index() != history.end_index()) {
    co_return MakeFeedExpiredError(shard, "is followed by a change that no segment holds");
  }
  co_return co_await CompleteEvents(std::move(shard), std::move(after), std::move(events),
                                    deadline);
}

Task<Result<RetainedEvents>> HistoryReader::ReadRetainedEvents(ShardId shard, uint64_t index,
                                                               uint64_t max_index,
                                                               uint32_t segment_count,
                                                               TimePoint deadline) {
  pb::HistoryRequest request;
  request.mutable_after()->set_index(index);
  request.set_max_segment_count(segment_count);
  request.set_skips_expired_changes(true);
  DEED_CO_ASSIGN_OR_RETURN(pb::HistoryReply history,
                           co_await QueryHistory(shard, std::move(request), deadline));
  // A repair may have moved the shard back.
  history.set_end_index(history.end_index() > index ? std::min(history.end_index(), max_index)
                                                    : max_index);
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<pb::FeedEvent> events,
      co_await ReadSlots(shard, index, history, /*skips_deleted_segments=*/true, deadline));
  co_return RetainedEvents{std::move(events), history.end_index()};
}

Task<Result<std::vector<pb::FeedEvent>>> HistoryReader::ReadSlots(const ShardId& shard,
                                                                  uint64_t index,
                                                                  const pb::HistoryReply& history,
                                                                  bool skips_deleted_segments,
                                                                  TimePoint deadline) {
  std::vector<std::vector<pb::FeedEvent>> segments(history.slots_size());
  const auto read = [&](size_t slot_index) -> Task<Status> {
    auto events =
        co_await ReadSegmentEvents(shard, history.slots(static_cast<int>(slot_index)), deadline);
    if (!skips_deleted_segments || events.code() != StatusCode::kExpired) {
      DEED_CO_ASSIGN_OR_RETURN(segments[slot_index], std::move(events));
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, segments.size(), kMaxSegmentsInFlight, read));
  EventBuilder builder(tuning_.max_event_bytes);
  uint64_t min_index = index + 1;
  for (std::vector<pb::FeedEvent>& events : segments) {
    for (pb::FeedEvent& event : events) {
      if (event.position().index() >= min_index &&
          event.position().index() <= history.end_index()) {
        min_index = event.position().index();
        builder.AddEvent(std::move(event));
      }
    }
  }
  co_return builder.TakeEvents();
}

Task<Result<std::vector<pb::FeedEvent>>> HistoryReader::ReadSegmentEvents(const ShardId& shard,
                                                                          const pb::Slot& slot,
                                                                          TimePoint deadline) {
  runtime_.Count<"feed.segments_read">();
  ResolveBudget::Reservation reservation(budget_);
  const auto admit = [&](size_t size_bytes) { return reservation.GrowTo(size_bytes, deadline); };
  Result<SegmentPointer> segment =
      co_await ReadSegment(pool_, {slot.log_id()}, slot.sequence(), deadline, admit);
  if (segment.code() == StatusCode::kMissingObject) {
    co_return MakeFeedExpiredError(shard, "is no longer retained");
  }
  DEED_CO_RETURN_IF_ERROR(segment.status());
  // The worker also frees the segment.
  auto work = [segment = *std::move(segment), shard,
               max_bytes = tuning_.max_event_bytes]() mutable {
    return BuildSegmentEvents(*std::exchange(segment, nullptr), shard, max_bytes);
  };
  co_return co_await RunOnWorker(runtime_, std::move(work));
}

Task<Result<pb::ShardPosition>> HistoryReader::WaitForPosition(ShardId shard, uint64_t index,
                                                               TimePoint deadline) {
  pb::HistoryRequest request;
  request.mutable_after()->set_index(index);
  request.set_ignores_log_id(true);
  Backoff backoff(runtime_, 10ms, 200ms);
  do {
    DEED_CO_ASSIGN_OR_RETURN(const pb::HistoryReply reply,
                             co_await QueryHistory(shard, request, deadline));
    if (!reply.expiry_reason().empty()) {
      co_return MakeFeedExpiredError(shard, reply.expiry_reason());
    }
    if (reply.has_found_position()) {
      co_return reply.found_position();
    }
  } while (co_await backoff.Wait(deadline));
  co_return MakeError(StatusCode::kUnavailable, "timeout while {} completes a split or a join",
                      QuoteText(FormatShardName(shard.namespace_name())));
}

Task<Result<EventList>> HistoryReader::CompleteEvents(ShardId shard, pb::ShardPosition after,
                                                      std::vector<pb::FeedEvent> events,
                                                      TimePoint deadline) {
  EventList completed;
  for (pb::FeedEvent& event : events) {
    if (event.has_dropped_prefix()) {
      const Status status = co_await ListDroppedParts(
          shard, completed.empty() ? after : completed.back()->position(), event, deadline);
      if (!status.ok() && status.code() != StatusCode::kExpired) {
        co_return status;
      }
      event.set_is_omitted(event.is_omitted() || !status.ok());
      event.clear_dropped_prefix();
      LimitEventSize(tuning_.max_event_bytes, event);
    }
    completed.push_back(std::make_shared<const pb::FeedEvent>(std::move(event)));
  }
  co_return completed;
}

// S37: the record of a deferred drop has no parts, but the position before it still lists them.
Task<Status> HistoryReader::ListDroppedParts(const ShardId& shard, const pb::ShardPosition& before,
                                             pb::FeedEvent& event, TimePoint deadline) {
  runtime_.Count<"feed.drops_listed">();
  pb::Request::List list;
  list.set_prefix(event.dropped_prefix());
  list.set_limit(tuning_.page_part_count);
  *list.mutable_position() = before;
  while (event.parts().size() <= tuning_.max_event_bytes) {
    DEED_CO_ASSIGN_OR_RETURN(
        const pb::Reply page,
        co_await lister_.ReadPage(shard.namespace_name(), list,
                                  pb::RevisionToken::default_instance(), deadline));
    for (const pb::Part& part : page.parts()) {
      AppendRemovedPart(*SerializePart(part), event);
    }
    if (!page.is_truncated()) {
      break;
    }
    list.set_start_after(page.parts().rbegin()->name());
    co_await Sleep(runtime_, Duration::zero());  // A local leader answers without suspending.
  }
  co_return Status();
}

}  // namespace deed
