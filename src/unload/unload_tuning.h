#pragma once

#include <cstddef>
#include <optional>

#include "runtime/runtime.h"

namespace deed {

// When a leader unloads a shard. Every value is safe; see journal/unloading.md.
struct UnloadTuning {
  // The time without an operation or a read. By default it is the collector's retention period plus
  // `min_led_time`. It grows by itself for each `timeout_step_bytes` of state, which cost more to
  // load again.
  std::optional<Duration> idle_timeout;
  size_t timeout_step_bytes = size_t{1} << 20;
  // The same for the catalog runs, which an unloading scans.
  size_t timeout_step_run_bytes = size_t{16} << 20;
  // After an adoption, so that the request that caused it arrives first.
  Duration min_led_time = 10s;
  // A larger resident state stays with its leader, since a marker is read and written whole.
  size_t max_state_bytes = size_t{16} << 20;
  // Shards with large properties count toward the limit of WokenShards. That saves their memory,
  // and costs a wake-up for each write beyond the limit, so it is on only with a memory limit to
  // respect.
  bool evicts_properties = false;
  // The shards that share the writes to the directory.
  size_t batch_shard_count = 1024;
};

}  // namespace deed
