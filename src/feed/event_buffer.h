#pragma once

#include <cstddef>
#include <deque>
#include <memory>
#include <vector>

#include "format/feed.pb.h"
#include "runtime/runtime.h"

namespace deed {

using EventPointer = std::shared_ptr<const pb::FeedEvent>;
using EventList = std::vector<EventPointer>;

inline bool IsSamePosition(const pb::ShardPosition& left, const pb::ShardPosition& right) {
  return left.index() == right.index() && left.log_id() == right.log_id();
}

// Estimates the memory of `event`.
inline size_t GetEventBytes(const pb::FeedEvent& event) { return 256 + event.parts().size(); }

// Consecutive events of one shard. It performs no I/O.
class EventBuffer {
 public:
  using Coverage = pb::FollowReply::Coverage;

  explicit EventBuffer(pb::ShardPosition start) : start_(std::move(start)) {}

  // Requires that `event` follows end() directly.
  void Append(EventPointer event, TimePoint now);
  // Drops the events from before `min_time`, and the oldest ones beyond `max_bytes`.
  void Trim(TimePoint min_time, size_t max_bytes);

  // S61: only the position of an event, or the one before the first, is covered.
  Coverage GetCoverage(const pb::ShardPosition& position) const;
  // Returns false if the buffer ends at `position`, or has not reached it.
  bool HasNewsAfter(const pb::ShardPosition& position) const {
    return position.index() <= end().index() && !IsSamePosition(position, end());
  }
  // Returns the first events after a covered `position`, until they reach `max_bytes`.
  EventList GetEventsAfter(const pb::ShardPosition& position, size_t max_bytes) const;

  const pb::ShardPosition& end() const {
    return entries_.empty() ? start_ : entries_.back().event->position();
  }
  size_t size_bytes() const { return size_bytes_; }

 private:
  struct Entry {
    uint64_t index = 0;
    TimePoint time;
    EventPointer event;
  };

  pb::ShardPosition start_;
  std::deque<Entry> entries_;
  size_t size_bytes_ = 0;
};

}  // namespace deed
