#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// See NodeTuning and journal/change-feed.md.
struct FeedTuning {
  // The relays to which one node sends the events of a shard. It redirects further subscribers.
  size_t fanout = 8;
  // A poll without an event is answered after this time. It is also the period at which a node
  // without a leader reads the store.
  Duration heartbeat_interval = 500ms;
  // A stream ends once it has had no subscriber for this long.
  Duration idle_timeout = 10s;

  // A stream keeps its events for this long. A subscriber that is further behind reads segments.
  Duration buffer_duration = 10s;
  size_t max_buffer_bytes = size_t{32} << 20;  // Of all streams together.
  size_t max_tap_part_count = 262'144;

  // A batch of one shard's events ends once it has this size, or comes from this many segments.
  size_t batch_bytes = size_t{1} << 20;
  uint32_t batch_segment_count = 64;
  // A subscriber lists the namespace again instead of receiving a larger event.
  size_t max_event_bytes = size_t{32} << 20;
  // The page size with which a node lists the parts of a deferred drop, or loads a follower.
  uint64_t page_part_count = 1000;

  // A node follows a shard once it has read this many parts more than the shard has, within
  // `demand_period`. A follower ends after such a period with too few reads.
  uint64_t min_follower_read_count = 2000;
  Duration demand_period = 30s;
  // A page waits this long for the followers to reach its revision. Then it asks the leaders.
  Duration max_follower_wait = 200ms;
  // The memory of all followers, as a fraction of NodeOptions::buffer_limit_bytes.
  double follower_memory_fraction = 0.25;
};

}  // namespace deed
