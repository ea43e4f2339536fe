#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "format/change.h"
#include "format/feed.pb.h"

namespace deed {

// Joins the visible changes of a shard into one event for each transaction. It performs no I/O.
class EventBuilder {
 public:
  explicit EventBuilder(size_t max_event_bytes) : max_event_bytes_(max_event_bytes) {}

  // `change.header` is from SelectFeedFields. Changes come in the order of their log.
  void AddChange(const Change& change, uint64_t log_id);
  // Adds an event that another builder has made of the following changes.
  void AddEvent(pb::FeedEvent event);

  std::vector<pb::FeedEvent> TakeEvents() { return std::move(events_); }

 private:
  const size_t max_event_bytes_;
  std::vector<pb::FeedEvent> events_;
};

// Returns true for the event of a transfer of runs (S152), until its parts are listed.
bool IsUnlistedTransfer(const pb::FeedEvent& event);

// Adds `summary`, a part without files and spans, to the added parts of `event`.
void AppendAddedPart(const SerializedPart& summary, pb::FeedEvent& event);

// Adds the name and the version of `part` to the removed parts of `event`.
void AppendRemovedPart(const SerializedPart& part, pb::FeedEvent& event);

// Returns true if `event` lacks its parts, or attributes that the caller needs.
bool IsEventIncomplete(const pb::FeedEvent& event, bool includes_attributes);

// Omits the attributes of `event` if its parts exceed `max_bytes`. Omits the parts if they still
// do, or if it has omitted others.
void LimitEventSize(size_t max_bytes, pb::FeedEvent& event);

}  // namespace deed
