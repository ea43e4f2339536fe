#pragma once

#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace deed {

// See NodeTuning, and journal/placement.md. Loads are those of TrafficMeter: a part of the
// reference workload, with its share of the merges, counts about 1.6.
struct PlacementTuning {
  // An unreachable leader is sealed if its log stands still for this long, plus a few store round
  // trips, after a release request. A busy leader rereads its head at this interval.
  Duration seal_grace = 200ms;
  // A leader that still writes or answers is sealed if it neither serves nor releases for this
  // long.
  Duration release_timeout = 6s;
  // How long other nodes leave a released shard to the node that asked for it.
  Duration move_timeout = 1500ms;

  // The least interval between two gossip rounds. Without news, it grows tenfold.
  Duration gossip_interval = 200ms;
  Duration planning_interval = 500ms;
  // A shard stays with a healthy leader for at least this time.
  Duration min_tenure = 2s;
  // The load up to which a leader adopts shards.
  double capacity = 1400;
  // It accepts optional moves only up to these bytes of resident manifests.
  uint64_t max_state_bytes = uint64_t{256} << 20;
  // Logs are merged only after the link has carried the fleet's current load for this long,
  Duration min_uncongested_duration = 5s;
  // and not for this long after it has had a queue. Shards move to their writers meanwhile.
  Duration scarcity_duration = 60s;
  // A leader then waits for a random time of up to this. A move pauses its callers for about 250
  // ms, so under 2% of the fleet's calls meet one. See journal/planned-moves.md.
  Duration max_merge_delay = 12s;
  // Above this load a log writes at its flush interval, so further records cost no requests.
  double busy_load = 80;

  // A node compares itself with its peers once a store request has waited this long,
  Duration slow_store_delay = 500ms;
  // or once its thread loses time. A lag up to this is noise; see CongestionDetector.
  Duration max_thread_lag = 15ms;
  // Returns the CPU time of the calling thread. A simulated node has none.
  std::optional<Duration> (*get_thread_cpu_time)(Runtime&) = [](Runtime&) {
    return std::optional<Duration>();
  };
  // Runs a fixed computation of about 25 us on the calling thread, and returns its duration.
  Duration (*time_fixed_work)(Runtime&) = [](Runtime&) { return Duration::zero(); };
  // A node with a slow store path tries again after this time, and one with a slow thread after a
  // sixth of it. Each relapse doubles the time.
  Duration degraded_duration = 30s;
};

}  // namespace deed
