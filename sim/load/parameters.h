#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <string>

#include "bench/workload.h"
#include "deed/options.h"
#include "emulator/model/store_model.h"
#include "log/log_options.h"
#include "placement/placement_tuning.h"
#include "sharding/sharding_tuning.h"

namespace deed::sim::load {

inline constexpr double kBytesPerMib = 1 << 20;

// The inputs of one run. `deed-load-sim --help` describes each. The warm-up ends at time 0, where
// the measurement and the fault start.
struct Parameters {
  double GetRate() const {
    return parts_per_second > 0
               ? parts_per_second
               : workload.parts_per_second_per_node * static_cast<double>(node_count);
  }
  // Converts a request limit for the standard fleet of 300 nodes to one for this fleet.
  double ScaleLimit(double limit) const { return limit * static_cast<double>(node_count) / 300; }
  int GetFaultEndS() const {
    return fault_duration_s > 0 ? std::min(fault_duration_s, duration_s) : duration_s;
  }

  uint64_t seed = 1;
  size_t node_count = 9;
  int warmup_s = 10;
  int ramp_s = 0;
  int duration_s = 20;
  int settle_timeout_s = 30;

  bench::Workload workload;
  double parts_per_second = 0;
  double capacity_fraction = 0;
  double rename_fraction = 0;
  size_t caller_count = 0;
  int request_timeout_s = 5;
  bool spreads_failover = false;
  size_t extra_table_count = 0;
  size_t parts_per_extra_table = 1;
  size_t dropped_table_count = 0;
  bool has_subscribers = false;
  int listing_interval_ms = 0;
  size_t initial_shared_part_count = 0;
  uint32_t max_shard_count = NodeOptions().max_shard_count;
  uint32_t split_load = NodeOptions().split_load;

  double cpu_slowdown = 1;
  size_t max_machine_count = 30;
  double link_mib_per_second = 400;
  bool has_shared_links = false;
  double cores_per_node = 0;
  double stolen_fraction = 0.4;
  int zone_latency_us = 500;
  // A scenario shows the steady state, which a real fleet reaches after a minute.
  PlacementTuning placement{.min_uncongested_duration = 2s, .max_merge_delay = {}};
  uint32_t repeat_distance = LogOptions().repeat_distance;
  double flow_spread = 1;
  ShardingTuning sharding;
  StoreModelOptions store{.latency = kS3Latency};
  double store_mib_per_second = 0;
  bool is_store_sharded = false;
  bool has_zonal_logs = false;
  bool uses_commit_witness = true;
  int zonal_flush_wait_ms = static_cast<int>(LogOptions().zonal_flush_wait / 1ms);
  CollectorOptions collector;
  PoolSettings pool_settings;
  bool traces_store = false;

  std::string fault = "none";
  std::string victim = "shared";
  int fault_duration_s = 0;
  double fault_factor = 10;
  double bucket_writes_per_second = 0;  // For 300 nodes.
  double bucket_reads_per_second = 0;   // For 300 nodes.
  double key_writes_per_second = 0;
};

}  // namespace deed::sim::load
