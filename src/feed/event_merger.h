// Joins the events of a namespace's shards into transactions (S62). Nothing here performs I/O.
#pragma once

#include <vector>

#include "deed/changes.h"
#include "deed/status.h"
#include "feed/event_buffer.h"

namespace deed {

// The memory of the entries of an event and of their JSON, divided by the bytes of that event.
inline constexpr size_t kDecodedEventBytesFactor = 12;

Result<ChangeEntry> DecodeEvent(const pb::FeedEvent& event, bool includes_attributes);

// Removes and returns the longest prefixes of `queues`, one for each shard, that hold all shares of
// a transaction or none. They end before a split or a join.
std::vector<EventList> TakeWholeTransactions(std::vector<EventList>& queues);

// Returns one entry for each transaction in `prefixes` that changes a part. The entries that change
// one name are in the order of their shard.
Result<std::vector<ChangeEntry>> MergeEvents(const std::vector<EventList>& prefixes,
                                             bool includes_attributes = false);

}  // namespace deed
