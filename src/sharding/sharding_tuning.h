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

  // See ShardPolicy. A load is in operations per second.
  Duration load_interval = 1s;
  double split_load = 1500;
  double target_load = 750;
  Duration join_delay = 5min;
  uint32_t max_shards_per_server = 1;
  // A split or a join stops the writes to a namespace while it moves all parts.
  uint64_t max_moved_part_count = 200'000;
};

}  // namespace deed
