#include "sim/settings.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "sim/catalog_tuning.h"
#include "sim/cluster/flow_constants.h"
#include "sim/focus.h"

namespace deed::sim {
namespace {

void VaryDuration(RandomSource& random, Duration& value, Duration min, Duration max) {
  if (random.DrawBool(0.5)) {
    value = random.DrawDuration(min, max);
  }
}

// Returns zero, or with `enable_probability` a probability in [`min`, `max`].
double DrawProbability(RandomSource& random, double enable_probability, double min, double max) {
  return random.DrawBool(enable_probability) ? random.DrawLogUniform(min, max) : 0;
}

template <size_t Size>
void DrawWeights(RandomSource& random, double enable_probability,
                 std::array<uint64_t, Size>& weights) {
  for (uint64_t& weight : weights) {
    weight = random.DrawBool(enable_probability) ? random.DrawSize(1, 10) : 0;
  }
}

LogOptions DrawLogOptions(RandomSource& random) {
  LogOptions log;
  VarySize(random, log.flush_bytes, 1, 8192);
  VarySize(random, log.max_segment_metadata_bytes, 1, 4096);
  log.flush_wait_factor = random.DrawLogUniform(0.1, 16);
  const double fraction = random.DrawLogUniform(0.05, 2);
  log.max_flush_interval_fractions = {2 * fraction, 1.5 * fraction, fraction, fraction};
  log.repeat_distance = random.DrawInteger(0, kMaxRepeatDistance);
  log.min_overlap_count = random.DrawOneOf({0, 0, 1, 4});
  VarySize(random, log.max_repeated_bytes, 64, 8192);
  VarySize(random, log.pipeline_depth, 1, kMaxPipelineDepth);
  if (random.DrawBool(0.15)) {
    log.max_unproven_bytes = random.DrawSize(256, 65'536);
  }
  log.checkpoint_segment_count = random.DrawSize(1, 96);
  VarySize(random, log.checkpoint_metadata_bytes, 256, 65'536);
  VarySize(random, log.checkpoint_object_bytes, 16, 8192);
  VarySize(random, log.section_bytes, 32, 4096);
  log.section_cost_bytes = random.DrawSize(1, 1024);
  VaryDuration(random, log.busy_head_poll_interval, 100ms, 3s);
  VaryDuration(random, log.idle_head_poll_interval, 500ms, 5s);
  return log;
}

CollectorTuning DrawCollectorTuning(RandomSource& random) {
  CollectorTuning tuning;
  VarySize(random, tuning.index.block_bytes, 1, 1024);
  VarySize(random, tuning.index.max_run_entry_count, 2, 64);
  if (random.DrawBool(0.8)) {
    tuning.index.min_slice_entry_count = random.DrawSize(1, 8);
  }
  tuning.index.max_pass_round_count = random.DrawSize(1, 8);
  VarySize(random, tuning.index.merge_buffer_bytes, 256, 4096);
  VarySize(random, tuning.index.max_filtered_entry_count, 1, 64);
  VarySize(random, tuning.index.cache_bytes, 1, 65'536);
  if (random.DrawBool(0.2)) {
    tuning.max_round_entry_count = random.DrawSize(8, 256);
  }
  tuning.max_idle_interval_factor = random.DrawOneOf({1, 1, 2, 8});
  tuning.unreachable_seal_delay = random.DrawDuration(10ms, 8s);
  tuning.reachable_seal_delay = random.DrawDuration(2s, 20s);
  tuning.probe_lifetime = random.DrawDuration(1s, 10s);
  return tuning;
}

ReceiptTuning DrawReceiptTuning(RandomSource& random) {
  ReceiptTuning tuning;
  VarySize(random, tuning.archive_bytes, 1, 2048);
  VaryDuration(random, tuning.archive_interval, 200ms, 10s);
  tuning.min_bytes_per_run = random.DrawSize(1, 64);
  VarySize(random, tuning.cache_bytes, 1, 8192);
  VarySize(random, tuning.runs.run_bytes, 16, 4096);
  VarySize(random, tuning.runs.ids_per_block, 1, 8);
  tuning.runs.merge_width = random.DrawOneOf({2, 2, 4, 8});
  return tuning;
}

ShardingTuning DrawShardingTuning(RandomSource& random) {
  ShardingTuning tuning;
  VaryDuration(random, tuning.inquiry_delay, 20ms, 2s);
  VaryDuration(random, tuning.drain_lease, 1ms, 1s);
  VaryDuration(random, tuning.pause_lease, 1ms, 100ms);
  tuning.publication_interval = random.DrawDuration(300ms, 5s);
  tuning.load_interval = random.DrawDuration(200ms, 1s);
  tuning.target_fraction = random.DrawLogUniform(0.15, 0.5);
  tuning.min_split_interval = tuning.load_interval;
  tuning.max_shards_per_server = 4;
  return tuning;
}

FeedTuning DrawFeedTuning(RandomSource& random) {
  FeedTuning tuning;
  tuning.fanout = random.DrawOneOf({1, 1, 2, 8});
  VaryDuration(random, tuning.heartbeat_interval, 200ms, 2s);
  VaryDuration(random, tuning.idle_timeout, 100ms, 5s);
  VaryDuration(random, tuning.buffer_duration, 10ms, 5s);
  VarySize(random, tuning.max_buffer_bytes, 1, 8192);
  VarySize(random, tuning.max_tap_part_count, 1, 64);
  VarySize(random, tuning.batch_bytes, 1, 2048);
  VarySize(random, tuning.batch_segment_count, 1, 8);
  VarySize(random, tuning.page_part_count, 1, 4);
  if (random.DrawBool(0.05)) {
    tuning.max_event_bytes = random.DrawSize(128, 1024);
  }
  VarySize(random, tuning.min_follower_read_count, 1, 8);
  VaryDuration(random, tuning.demand_period, 1s, 10s);
  VaryDuration(random, tuning.max_follower_wait, 1ms, 1s);
  if (random.DrawBool(0.2)) {
    tuning.follower_memory_fraction = random.DrawLogUniform(1e-6, 1e-4);
  }
  return tuning;
}

NodeTuning DrawTuning(RandomSource& random) {
  NodeTuning tuning{
      .leader = {.log = DrawLogOptions(random), .receipts = DrawReceiptTuning(random)}};
  tuning.collector = DrawCollectorTuning(random);
  tuning.sharding = DrawShardingTuning(random);
  tuning.feed = DrawFeedTuning(random);
  VaryDuration(random, tuning.peer.ping_delay, 20ms, 500ms);
  VaryDuration(random, tuning.peer.ping_timeout, 20ms, 500ms);
  VaryDuration(random, tuning.placement.seal_grace, 1ms, 1s);
  VaryDuration(random, tuning.peer.stall_threshold, 500ms, 4s);
  VaryDuration(random, tuning.admission.target_delay, 1us, 25ms);
  VarySize(random, tuning.admission.min_inline_limit_bytes, 1, 1024);
  if (random.DrawSize(1, 4) <= 2) {  // The inline limit stays at its minimum.
    tuning.admission.target_delayed_fraction = -1;
  }
  if (random.DrawBool(0.3)) {  // The simulated links have no queues, so this forces packs.
    tuning.admission.min_spare_headroom = 100;
    tuning.admission.busy_bytes_per_second = 1;
    tuning.admission.min_pack_delay = -60min;
    tuning.admission.max_busy_inline_bytes = 0;
    tuning.admission.max_busy_inline_merge_bytes = 0;
  }
  VarySize(random, tuning.admission.leader_requests_per_round, 1, 4);
  VarySize(random, tuning.admission.initial_credit_count, 1, 8);
  VaryDuration(random, tuning.admission.interval, 1ms, 100ms);
  if (random.DrawBool(0.5)) {
    ScaleFlowConstants(tuning.admission, [&] { return random.DrawLogUniform(0.25, 4); });
  }
  VaryDuration(random, tuning.placement.release_timeout, 500ms, 10s);
  VaryDuration(random, tuning.leader.release_delay, 1ms, 2s);
  VaryDuration(random, tuning.placement.planning_interval, 100ms, 1s);
  tuning.placement.min_uncongested_duration = random.DrawDuration(1ms, 2s);
  tuning.placement.max_merge_delay = tuning.placement.min_uncongested_duration / 2;
  VaryDuration(random, tuning.placement.min_tenure, 100ms, 2s);
  VaryDuration(random, tuning.placement.slow_store_delay, 100ms, 1s);
  VaryDuration(random, tuning.placement.degraded_duration, 500ms, 5s);
  if (random.DrawBool(0.5)) {
    tuning.placement.busy_load = random.DrawLogUniform(0.5, 10);
    tuning.placement.capacity = random.DrawLogUniform(2, 100);
  }
  VaryDuration(random, tuning.routing.store_read_delay, 1ms, 500ms);
  VaryDuration(random, tuning.placement.move_timeout, 1ms, 2s);
  VaryDuration(random, tuning.leader.maintenance_interval, 50ms, 500ms);
  VaryDuration(random, tuning.leader.adoption_checkpoint_delay, 1ms, 5s);
  VarySize(random, tuning.leader.min_offloaded_part_count, 1, 16);
  tuning.store_monitor = {.interval = random.DrawDuration(10s, 40s), .timeout = 1s};
  tuning.repack = {.min_delay = random.DrawDuration(50ms, 2s),
                   .max_garbage_fraction = random.DrawLogUniform(0.001, 0.3),
                   .payback_factor = random.DrawOneOf({0.0, 0.0, 0.1}),
                   .request_cost_bytes = random.DrawSize(1, 64),
                   .batch_bytes = random.DrawSize(1, 16'384),
                   .record_manifest_bytes = random.DrawSize(1, 1024)};
  VarySize(random, tuning.leader.max_parts_per_change, 1, 4);
  VarySize(random, tuning.leader.purge_step_bytes, 1, 1024);
  if (random.DrawBool(0.4)) {
    tuning.unload = {.idle_timeout = random.DrawDuration(50ms, 2s),
                     .min_led_time = random.DrawDuration(200ms, 2s),
                     .batch_shard_count = random.DrawSize(1, 4)};
  }
  VarySize(random, tuning.routing.resolve_budget_bytes, 1, 4096);
  VarySize(random, tuning.routing.max_small_part_bytes, 1, 512);
  VarySize(random, tuning.routing.max_skipped_part_count, 1, 4);
  VarySize(random, tuning.routing.listing_cache_bytes, 1, 2048);
  return tuning;
}

NodeConfig DrawCommonConfig(RandomSource& random, Duration duration) {
  NodeConfig config;
  PoolSettings& pool = config.options.pool_settings;
  pool.chunk_bytes = random.DrawSize(1024, 2048);
  pool.pack_threshold_bytes = random.DrawBool(0.15) ? 0 : random.DrawSize(64, 2048);
  pool.member_shard_count = random.DrawInteger(1, 3);
  if (random.DrawBool(0.4)) {
    pool.receipt_retention = random.DrawMilliseconds(duration / 20, duration);
  }
  // A race with a deletion or a repack needs several rounds within one fault.
  const bool is_collector_fast = random.DrawBool(0.3);
  CollectorOptions& collector = config.options.collector;
  collector.undo_period = {};
  collector.interval = is_collector_fast ? random.DrawMilliseconds(duration / 80, duration / 30)
                                         : random.DrawMilliseconds(duration / 30, duration / 3);
  collector.retention =
      random.DrawMilliseconds(1ms, is_collector_fast ? duration / 50 : duration / 2);
  if (random.DrawBool(0.5)) {
    collector.erasure_period = random.DrawMilliseconds(duration / 10, duration);
  }
  config.options.max_shard_count = random.DrawOneOf({1, 1, 1, 2, 3, 5});
  // A client sends a few operations per second, so these loads cause many splits and joins.
  config.options.split_load = random.DrawOneOf({1, 1, 1, 2, 4});
  config.options.join_delay = random.DrawInteger(200, 10'000) * 1ms;
  config.options.open_timeout = random.DrawMilliseconds(5s, 30s);
  VarySize(random, config.encoder.max_inline_bytes, 1, 1024);
  VarySize(random, config.encoder.pack_bytes, 64, 4096);
  if (random.DrawBool(0.2)) {
    config.max_get_bytes = random.DrawSize(1024, 8192);
  }
  config.tuning = DrawTuning(random);
  return config;
}

std::vector<NodeConfig> DrawNodes(RandomSource& random, Duration duration) {
  const size_t node_count = random.DrawBool(0.03) ? random.DrawInteger(6, 12)
                                                  : random.DrawOneOf({1, 2, 2, 2, 3, 3, 3, 4, 5});
  std::vector<NodeConfig> nodes(node_count, DrawCommonConfig(random, duration));
  const bool has_uniform_tuning = random.DrawBool(0.7);
  const double slow_step_share = random.DrawOneOf({0.0, 0.5, 1.0});
  const size_t zone_count = random.DrawOneOf({1, 1, 2, 3});
  for (size_t index = 0; index < node_count; ++index) {
    NodeConfig& node = nodes[index];
    node.options.server_id = fmt::format("n{}", index);
    node.options.zone = zone_count == 1 ? "" : fmt::format("zone-{}", index % zone_count);
    if (index > 0 && random.DrawBool(0.3)) {
      node.options.mode = random.DrawOneOf({NodeMode::kTransient, NodeMode::kReadOnly});
    }
    node.options.collector.is_enabled = index == 0 || random.DrawBool(0.7);
    if (!has_uniform_tuning) {
      node.tuning = DrawTuning(random);
    }
    VaryDuration(random, node.runtime.max_scheduling_delay, 1us, 3ms);
    VaryDuration(random, node.runtime.max_offload_delay, 10us, 300ms);
    node.runtime.slow_step_probability = DrawProbability(random, slow_step_share, 0.05, 1);
    // The mean stays below 25 ms, because a collector round has hundreds of steps.
    node.runtime.max_slow_step_duration = std::chrono::duration_cast<Duration>(
        random.DrawDuration(1ms, 50ms) / std::max(node.runtime.slow_step_probability, 0.05));
  }
  return nodes;
}

// Also raises the tuning values that must grow with the workload.
WorkloadSettings DrawWorkload(RandomSource& random, Settings& settings) {
  WorkloadSettings workload;
  DrawWeights(random, random.DrawOneOf({0.3, 0.6, 0.9}), workload.action_weights);
  workload.action_weights[std::to_underlying(Action::kCreate)] += random.DrawSize(4, 16);
  workload.action_weights[std::to_underlying(Action::kResolve)] += 2;
  if (random.DrawBool(0.25)) {
    workload.action_weights[std::to_underlying(Action::kBatchPut)] += 6;
    workload.action_weights[std::to_underlying(Action::kRemove)] += 6;
    workload.action_weights[std::to_underlying(Action::kReadOldPart)] += 6;
  }
  if (settings.GetCommonOptions().pool_settings.receipt_retention < settings.duration / 4) {
    workload.action_weights[std::to_underlying(Action::kCommitWithoutId)] += 10;
  }
  // Most seeds need a collector that makes progress.
  workload.action_weights[std::to_underlying(Action::kInterruptCollector)] =
      random.DrawBool(0.15) ? 1 : 0;
  workload.action_weights[std::to_underlying(Action::kCheckPool)] = random.DrawBool(0.2) ? 1 : 0;
  // The names need every kind of escaping, and one is a prefix of another.
  workload.namespace_names = {"a", "a/b", "b", "c.ns", "d é", "e"};
  workload.namespace_names.resize(random.DrawOneOf({1, 2, 2, 3, 3, 4, 6}));
  workload.name_count = random.DrawSize(2, 16);
  workload.clients_per_node = random.DrawInteger(1, 4);
  uint64_t action_count = random.DrawSize(40, 200) * std::max(1L, settings.duration / 20s);
  // A namespace compresses its receipts only when it has more than a thousand.
  if (random.DrawBool(0.005)) {
    action_count = 4000;
    workload.action_weights[std::to_underlying(Action::kRetry)] += 2;
    workload.action_weights[std::to_underlying(Action::kLoadNamespace)] += 1;
    workload.clients_per_node *= 8;
    workload.namespace_names.resize(1);
    workload.name_count = 64;
  }
  // Each object of a checkpoint lists the earlier ones, so thousands of them take minutes of CPU.
  for (NodeConfig& node : settings.nodes) {
    size_t& object_bytes = node.tuning.leader.log.checkpoint_object_bytes;
    object_bytes = std::max(object_bytes, action_count > 200 ? 2 * action_count : action_count / 2);
  }
  const uint64_t client_count = workload.clients_per_node * settings.nodes.size();
  workload.mean_think_time = settings.duration * client_count / action_count;
  workload.burst_probability = DrawProbability(random, 0.6, 0.2, 0.8);
  workload.own_namespace_probability = DrawProbability(random, 0.6, 0.5, 0.95);
  workload.cross_namespace_probability = DrawProbability(random, 0.7, 0.1, 0.8);
  workload.shared_content_probability = DrawProbability(random, 0.8, 0.3, 1);
  workload.shared_content_count = random.DrawSize(1, 8);
  workload.large_file_probability = DrawProbability(random, 0.7, 0.1, 0.8);
  workload.slow_upload_probability = DrawProbability(random, 0.5, 0.03, 0.3);
  workload.short_timeout_probability = DrawProbability(random, 0.6, 0.05, 0.5);
  workload.read_after_commit_probability = DrawProbability(random, 0.3, 0.3, 1);
  workload.option_probability = DrawProbability(random, 0.5, 0.1, 0.7);
  workload.derived_id_probability = DrawProbability(random, 0.4, 0.3, 1);
  workload.subscriber_probability = random.DrawOneOf({0.0, 0.0, 0.5, 1.0});
  workload.attempt_writers_per_node = random.DrawBool(0.1) ? random.DrawInteger(1, 3) : 0;
  workload.mean_attempt_interval = settings.duration / random.DrawSize(30, 500);
  return workload;
}

FaultMix DrawFaults(RandomSource& random, Duration duration) {
  FaultMix faults;
  const double share = random.DrawOneOf({0.1, 0.25, 0.25, 0.5, 0.5, 0.8});
  DrawWeights(random, share, faults.weights);
  faults.mean_interval = random.DrawDuration(duration / 20, duration / 2);
  faults.max_duration = random.DrawDuration(duration / 8, duration);
  faults.min_duration = faults.max_duration / 30;
  for (const FaultDescription& fault : kFaultDescriptions) {
    if (fault.probability != nullptr) {
      faults.store.*fault.probability = DrawProbability(random, share, 0.003, 0.12);
    }
  }
  faults.network = {.max_latency = random.DrawDuration(200us, 10ms),
                    .drop_probability = DrawProbability(random, share, 0.003, 0.1),
                    .reset_probability = DrawProbability(random, share, 0.003, 0.2),
                    .delay_probability = DrawProbability(random, share, 0.01, 0.3),
                    .max_delay = duration,
                    .min_delayed_bytes = random.DrawBool(0.5) ? kMinNonPingBytes : 0};
  faults.request_delay_probability = DrawProbability(random, share, 0.003, 0.1);
  faults.request_pause_probability = DrawProbability(random, share, 0.001, 0.02);
  faults.request_crash_probability = DrawProbability(random, share, 0.001, 0.01);
  if (random.DrawBool(0.5)) {
    faults.focus_key_fragment = random.DrawOneOf({"/checkpoints/", "/head", "/0000", "namespaces/",
                                                  "members/", "gc/", "gc/state", "blobs/"});
    faults.focus_delay_probability = random.DrawLogUniform(0.03, 0.4);
  }
  return faults;
}

void AddZonalLogs(RandomSource& random, Settings& settings) {
  settings.has_zonal_logs = true;
  for (NodeConfig& node : settings.nodes) {
    node.tuning.leader.zonal_poll_interval = random.DrawDuration(200ms, 2s);
    VaryDuration(random, node.tuning.leader.log.zonal_quorum_timeout, 5ms, 1s);
    VaryDuration(random, node.tuning.repack.zonal_residence, 500ms, settings.duration);
  }
}

// The other seeds keep nothing beyond the retention period, so that deletions race with references.
void AddViews(RandomSource& random, Settings& settings) {
  settings.workload.has_views = true;
  settings.workload.action_weights[std::to_underlying(Action::kDrop)] += 1;
  const auto undo_period = random.DrawMilliseconds(settings.duration / 8, 4 * settings.duration);
  for (NodeConfig& node : settings.nodes) {
    node.options.collector.undo_period = undo_period;
  }
  settings.workload.has_killed_erasures = random.DrawBool(0.3);
  // S262: the leaders of a split namespace differ by less than the store's clock corrects.
  if (settings.GetCommonOptions().max_shard_count > 1 && random.DrawBool(0.3)) {
    settings.faults.weights[std::to_underlying(FaultKind::kClockJump)] += 20;
    settings.faults.mean_interval =
        std::min<Duration>(settings.faults.mean_interval, settings.duration / 10);
    settings.faults.max_clock_jump = 900ms;
    for (NodeConfig& node : settings.nodes) {
      node.options.join_delay = 10s;
    }
  }
}

// Makes each leader flush after a few parts.
void AddCatalogRuns(RandomSource& random, Settings& settings) {
  for (NodeConfig& node : settings.nodes) {
    DrawCatalogTuning(random, node);
  }
}

}  // namespace

Settings DrawSettings(RandomSource& random) {
  Settings settings;
  settings.duration =
      random.DrawBool(0.02) ? random.DrawDuration(30s, 5min) : random.DrawDuration(4s, 25s);
  constexpr LatencyModel kHeavyTailLatency{{20ms, 400ms}, {10ms, 300ms}};
  settings.store_latency =
      random.DrawOneOf({kS3Latency, kExpressLatency, kExpressLatency, kHeavyTailLatency});
  const bool has_collector_focus = random.DrawBool(0.15);
  const bool has_deposition_focus = random.DrawBool(has_collector_focus ? 0.4 : 0.05);
  if (has_collector_focus) {
    settings.duration = has_deposition_focus ? 10s : random.DrawDuration(4s, 8s);
    settings.store_latency = kExpressLatency;
  }
  settings.nodes = DrawNodes(random, settings.duration);
  settings.faults = DrawFaults(random, settings.duration);
  settings.workload = DrawWorkload(random, settings);
  if (has_collector_focus) {
    FocusOnCollectorRaces(random, settings);
  }
  if (has_deposition_focus) {
    FocusOnDeposedNodes(random, settings);
  }
  if (has_collector_focus && random.DrawBool(0.2)) {
    FocusOnRemoteCopies(random, settings);
  } else if (has_collector_focus && !has_deposition_focus && random.DrawBool(0.5)) {
    FocusOnBackgroundWork(random, settings);
  } else if (!has_collector_focus && random.DrawBool(0.04)) {
    FocusOnSteps(random, settings);
  } else if (!has_collector_focus && random.DrawBool(0.02)) {
    FocusOnClockJumps(settings);
  } else if (!has_collector_focus && !has_deposition_focus && settings.duration < 15s &&
             random.DrawBool(0.15)) {
    FocusOnRepeats(random, settings);
  } else if (!has_collector_focus && settings.duration < 10s && settings.nodes.size() > 1 &&
             random.DrawBool(0.12)) {
    FocusOnMerges(random, settings);
  }
  if (random.DrawBool(0.2)) {
    AddZonalLogs(random, settings);
  }
  if (random.DrawBool(0.3)) {
    AddViews(random, settings);
  }
  if (random.DrawBool(0.7)) {
    AddCatalogRuns(random, settings);
  }
  return settings;
}

std::string DescribeSettings(const Settings& settings) {
  const NodeOptions& options = settings.GetCommonOptions();
  std::vector<int> modes;
  modes.reserve(settings.nodes.size());
  for (const NodeConfig& node : settings.nodes) {
    modes.push_back(std::to_underlying(node.options.mode));
  }
  std::vector<std::string_view> store_faults;
  for (const FaultDescription& fault : kFaultDescriptions) {
    if (fault.probability != nullptr && settings.faults.store.*fault.probability > 0) {
      store_faults.push_back(fault.name);
    }
  }
  return fmt::format(
      "duration_ms={} node_modes={} write_p50_ms={} receipt_retention_ms={} "
      "collector_interval_ms={} "
      "collector_retention_ms={} action_weights={} fault_weights={} store_faults={}",
      settings.duration / 1ms, modes, settings.store_latency.write.p50 / 1ms,
      options.pool_settings.receipt_retention.count(), options.collector.interval.count(),
      options.collector.retention.count(), settings.workload.action_weights,
      settings.faults.weights, store_faults);
}

}  // namespace deed::sim
