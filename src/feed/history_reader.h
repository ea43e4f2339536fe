#pragma once

#include <vector>

#include "feed/event_buffer.h"
#include "feed/feed_tuning.h"
#include "routing/reads/part_lister.h"

namespace deed {

struct RetainedEvents {
  std::vector<pb::FeedEvent> events;
  uint64_t end_index = 0;  // The next call continues after it.
};

// Reads the events of a shard from its segments (S60). It needs no subscription, and works in every
// mode and without a leader.
class HistoryReader {
 public:
  HistoryReader(PoolAccess& pool, const FeedTuning& tuning, const RoutingTuning& routing,
                NamespaceReader& reader, PartLister& lister)
      : pool_(pool), tuning_(tuning), reader_(reader), lister_(lister), budget_(routing) {}

  // Returns the next segments after `after`, and the shard's position during the call (S15).
  Task<Result<pb::HistoryReply>> FindSegments(ShardId shard, pb::ShardPosition after,
                                              TimePoint deadline);

  // Returns the events that `history`, the result of FindSegments, covers, up to `batch_bytes`, and
  // lowers its `end_index` to the last of them. Fails with kExpired if they are not retained.
  Task<Result<EventList>> ReadEvents(ShardId shard, pb::ShardPosition after,
                                     pb::HistoryReply& history, TimePoint deadline);

  // Returns the events of the next `segment_count` segments after the version index `index`, up to
  // `max_index`. It omits those whose retention has ended, and lists no parts of a deferred drop.
  Task<Result<RetainedEvents>> ReadRetainedEvents(ShardId shard, uint64_t index, uint64_t max_index,
                                                  uint32_t segment_count, TimePoint deadline);

  // Waits until the shard has reached `index`, and returns that position.
  Task<Result<pb::ShardPosition>> WaitForPosition(ShardId shard, uint64_t index,
                                                  TimePoint deadline);

  // Lists the parts of the deferred drops and the transfers of runs in `events`, which follow
  // `after` and are in effect.
  Task<Result<EventList>> CompleteEvents(ShardId shard, pb::ShardPosition after,
                                         std::vector<pb::FeedEvent> events, TimePoint deadline);

 private:
  // ReadEvents without the skip of empty changes.
  Task<Result<EventList>> ReadStoredEvents(ShardId shard, pb::ShardPosition after,
                                           pb::HistoryReply& history, TimePoint deadline);
  Task<Result<pb::HistoryReply>> QueryHistory(const ShardId& shard, pb::HistoryRequest history,
                                              TimePoint deadline);
  // Returns the events of the slots of `history` after the version index `index`; see ReadEvents.
  Task<Result<std::vector<pb::FeedEvent>>> ReadSlots(const ShardId& shard, uint64_t index,
                                                     pb::HistoryReply& history,
                                                     bool skips_deleted_segments,
                                                     TimePoint deadline);
  Task<Result<std::vector<pb::FeedEvent>>> ReadSegmentEvents(const ShardId& shard,
                                                             const pb::Slot& slot,
                                                             TimePoint deadline);
  Task<Status> ListTransferredParts(const ShardId& shard, const pb::ShardPosition& before,
                                    pb::FeedEvent& event, TimePoint deadline);
  Task<Status> ListDroppedParts(const ShardId& shard, const pb::ShardPosition& before,
                                pb::FeedEvent& event, TimePoint deadline);
  // Passes the parts of `list` to `append`, until the parts of `event` exceed `max_bytes`.
  using PartAppender = void (*)(const SerializedPart&, pb::FeedEvent&);
  Task<Status> AppendListedParts(const ShardId& shard, pb::Request::List list, PartAppender append,
                                 size_t max_bytes, pb::FeedEvent& event, TimePoint deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const FeedTuning tuning_;
  NamespaceReader& reader_;
  PartLister& lister_;
  ResolveBudget budget_;  // For the metadata of segments.
};

// Returns kExpired for a revision of `shard` that has the property `reason`.
Status MakeFeedExpiredError(const ShardId& shard, std::string_view reason);

}  // namespace deed
