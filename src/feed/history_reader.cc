#include "feed/history_reader.h"

#include <algorithm>
#include <ranges>
#include <span>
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
// Covers the exchange of two tables with 4 MiB of manifests each. The listing of a large table
// would delay the feed, only to exceed `max_event_bytes`.
constexpr size_t kMaxListedTransferBytes = size_t{8} << 20;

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

// Returns how many further segments probably fill a batch, after `read_count` had `size_bytes`.
size_t EstimateSegmentCount(size_t batch_bytes, size_t read_count, size_t size_bytes) {
  if (read_count == 0) {
    return 2;
  }
  const size_t free_bytes = batch_bytes - std::min(batch_bytes, size_bytes);
  return std::clamp<size_t>(free_bytes * read_count / (size_bytes + 1), 1, kMaxSegmentsInFlight);
}

// Returns the number of the first `events` that fit in `batch_bytes`. It includes the first one.
size_t CountBatchEvents(std::span<const pb::FeedEvent> events, size_t batch_bytes) {
  size_t size_bytes = 0;
  for (size_t count = 0; count < events.size(); ++count) {
    size_bytes += GetEventBytes(events[count]);
    if (count > 0 && size_bytes > batch_bytes) {
      return count;
    }
  }
  return events.size();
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

// S60: a subscriber needs no segment of an empty change.
Task<Result<EventList>> HistoryReader::ReadEvents(ShardId shard, pb::ShardPosition after,
                                                  pb::HistoryReply& history, TimePoint deadline) {
  Result<EventList> events = co_await ReadStoredEvents(shard, after, history, deadline);
  if (events.code() != StatusCode::kExpired) {
    co_return events;
  }
  pb::HistoryRequest request;
  *request.mutable_after() = std::move(after);
  request.set_finds_empty_changes(true);
  DEED_CO_ASSIGN_OR_RETURN(pb::HistoryReply later,
                           co_await QueryHistory(shard, std::move(request), deadline));
  if (!later.has_found_position()) {
    co_return events;
  }
  runtime_.Count<"feed.skips_of_empty_changes">();
  history = std::move(later);
  history.set_end_index(history.found_position().index());
  pb::FeedEvent event;
  *event.mutable_position() = history.found_position();
  co_return EventList{std::make_shared<const pb::FeedEvent>(std::move(event))};
}

Task<Result<EventList>> HistoryReader::ReadStoredEvents(ShardId shard, pb::ShardPosition after,
                                                        pb::HistoryReply& history,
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
                                                                  pb::HistoryReply& history,
                                                                  bool skips_deleted_segments,
                                                                  TimePoint deadline) {
  EventBuilder builder(tuning_.max_event_bytes);
  uint64_t min_index = index + 1;
  size_t event_count = 0;
  size_t size_bytes = 0;
  size_t read_count = 0;
  const auto slot_count = static_cast<size_t>(history.slots_size());
  // The last event may continue in the next segment, so only a later one shows that it is whole.
  while (read_count < slot_count && (event_count < 2 || size_bytes < tuning_.batch_bytes)) {
    std::vector<std::vector<pb::FeedEvent>> segments(
        std::min(slot_count - read_count,
                 EstimateSegmentCount(tuning_.batch_bytes, read_count, size_bytes)));
    const auto read = [&](size_t offset) -> Task<Status> {
      const pb::Slot& slot = history.slots(static_cast<int>(read_count + offset));
      auto events = co_await ReadSegmentEvents(shard, slot, deadline);
      if (!skips_deleted_segments || events.code() != StatusCode::kExpired) {
        DEED_CO_ASSIGN_OR_RETURN(segments[offset], std::move(events));
      }
      co_return Status();
    };
    const Status status = co_await RunInParallel(runtime_, segments.size(), segments.size(), read);
    if (IsTransient(status.code()) && event_count >= 2) {
      break;  // On a slow link, each call must still advance.
    }
    DEED_CO_RETURN_IF_ERROR(status);
    read_count += segments.size();
    for (pb::FeedEvent& event : segments | std::views::join) {
      const uint64_t event_index = event.position().index();
      if (event_index >= min_index && event_index <= history.end_index()) {
        event_count += event_count == 0 || event_index > min_index ? 1 : 0;
        min_index = event_index;
        size_bytes += GetEventBytes(event);
        builder.AddEvent(std::move(event));
      }
    }
  }
  std::vector<pb::FeedEvent> events = builder.TakeEvents();
  const size_t batch_count =
      CountBatchEvents(std::span(events).first(events.size() - (read_count < slot_count ? 1 : 0)),
                       tuning_.batch_bytes);
  if (batch_count < events.size()) {
    events.resize(batch_count);
    history.set_end_index(events.back().position().index());
  }
  co_return events;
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
      const pb::ShardPosition& before = completed.empty() ? after : completed.back()->position();
      const Status status =
          co_await (IsUnlistedTransfer(event) ? ListTransferredParts(shard, before, event, deadline)
                                              : ListDroppedParts(shard, before, event, deadline));
      // Each call would start the listing of a large table again, and time out like this one.
      const bool is_too_slow = IsUnlistedTransfer(event) && IsTransient(status.code()) &&
                               !event.parts().empty() && runtime_.GetTime() >= deadline;
      if (!status.ok() && status.code() != StatusCode::kExpired && !is_too_slow) {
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

// S152: a transfer removes all parts of the position before it, and adds all those of its own.
Task<Status> HistoryReader::ListTransferredParts(const ShardId& shard,
                                                 const pb::ShardPosition& before,
                                                 pb::FeedEvent& event, TimePoint deadline) {
  runtime_.Count<"feed.transfers_listed">();
  const size_t max_bytes = std::min(kMaxListedTransferBytes, tuning_.max_event_bytes);
  pb::Request::List list;
  *list.mutable_position() = before;
  DEED_CO_RETURN_IF_ERROR(
      co_await AppendListedParts(shard, list, AppendRemovedPart, max_bytes, event, deadline));
  *list.mutable_position() = event.position();
  list.set_includes_attributes(true);
  DEED_CO_RETURN_IF_ERROR(
      co_await AppendListedParts(shard, list, AppendAddedPart, max_bytes, event, deadline));
  event.set_is_omitted(event.parts().size() > max_bytes);
  co_return Status();
}

// S37: the record of a deferred drop has no parts, but the position before it still lists them.
Task<Status> HistoryReader::ListDroppedParts(const ShardId& shard, const pb::ShardPosition& before,
                                             pb::FeedEvent& event, TimePoint deadline) {
  runtime_.Count<"feed.drops_listed">();
  pb::Request::List list;
  list.set_prefix(event.dropped_prefix());
  *list.mutable_position() = before;
  co_return co_await AppendListedParts(shard, std::move(list), AppendRemovedPart,
                                       tuning_.max_event_bytes, event, deadline);
}

Task<Status> HistoryReader::AppendListedParts(const ShardId& shard, pb::Request::List list,
                                              PartAppender append, size_t max_bytes,
                                              pb::FeedEvent& event, TimePoint deadline) {
  list.set_limit(tuning_.page_part_count);
  while (event.parts().size() <= max_bytes) {
    DEED_CO_ASSIGN_OR_RETURN(
        const pb::Reply page,
        co_await lister_.ReadPage(shard.namespace_name(), list,
                                  pb::RevisionToken::default_instance(), deadline));
    for (const pb::Part& part : page.parts()) {
      append(*SerializePart(part), event);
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
