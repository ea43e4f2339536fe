#include "feed/event_buffer.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace deed {

void EventBuffer::Append(EventPointer event, TimePoint now) {
  const uint64_t index = event->position().index();
  DEED_CHECK(index > end().index());
  size_bytes_ += GetEventBytes(*event);
  entries_.push_back({index, now, std::move(event)});
}

void EventBuffer::Trim(TimePoint min_time, size_t max_bytes) {
  while (!entries_.empty() && (entries_.front().time < min_time || size_bytes_ > max_bytes)) {
    start_ = entries_.front().event->position();
    size_bytes_ -= GetEventBytes(*entries_.front().event);
    entries_.pop_front();
  }
}

EventBuffer::Coverage EventBuffer::GetCoverage(const pb::ShardPosition& position) const {
  if (position.index() > end().index()) {
    return pb::FollowReply::AHEAD;
  }
  const auto next = std::ranges::upper_bound(entries_, position.index(), {}, &Entry::index);
  return IsSamePosition(position,
                        next == entries_.begin() ? start_ : std::prev(next)->event->position())
             ? pb::FollowReply::COVERED
             : pb::FollowReply::MISSING;
}

EventList EventBuffer::GetEventsAfter(const pb::ShardPosition& position, size_t max_bytes) const {
  EventList events;
  size_t size_bytes = 0;
  for (auto entry = std::ranges::upper_bound(entries_, position.index(), {}, &Entry::index);
       entry != entries_.end() && size_bytes < max_bytes; ++entry) {
    size_bytes += GetEventBytes(*entry->event);
    events.push_back(entry->event);
  }
  return events;
}

}  // namespace deed
