#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// See NodeTuning.
struct ShardingTuning {
  // A leader asks the home about a lock of this age, and looks for such locks twice as often.
  Duration inquiry_delay = 500ms;

  // The leases of a listing's first try. Each further try doubles them.
  Duration drain_lease = 500ms;
  Duration pause_lease = 400ms;
  // Between two published cuts of a busy namespace. Each delays its writes by about one store
  // write, and a read-only node may wait this long for a listing.
  Duration publication_interval = 15s;

  // See ShardPolicy.
  Duration load_interval = 250ms;
  // The load of each new shard, as a fraction of NodeOptions::split_load. Placement merges the logs
  // of small shards where the network allows it, but cannot relieve a host of a large one.
  double target_fraction = 1.0 / 3;
  // A leader whose machine is short of CPU time measures a tiny capacity, and more shards would
  // only add requests. So a namespace gets more than `max_starved_shard_count` shards only as far
  // as threads of this capacity need them. That of a current core is about 15,000.
  double min_thread_capacity = 10'000;
  uint32_t max_starved_shard_count = 32;
  // After a change, the backlog of its callers looks like further load for about this long.
  Duration min_split_interval = 5s;
  uint32_t max_shards_per_server = 1;
};

}  // namespace deed
