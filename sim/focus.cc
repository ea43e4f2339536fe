#include "sim/focus.h"

#include <algorithm>

namespace deed::sim {

// A reference becomes unsafe only if it is delayed across about three rounds while its object loses
// all others. Independent draws rarely combine the settings that this needs.
void FocusOnCollectorRaces(RandomSource& random, Settings& settings) {
  settings.focuses.insert(Focus::kCollectorRaces);
  const auto interval = random.DrawMilliseconds(40ms, 150ms);
  const uint64_t pack_threshold_bytes = random.DrawOneOf({0, 0, 1024});
  for (NodeConfig& node : settings.nodes) {
    node.options.collector.interval = interval;
    node.options.collector.retention = 1ms;
    node.options.pool_settings.pack_threshold_bytes = pack_threshold_bytes;
    node.runtime = {};
    node.tuning.leader.maintenance_interval = 40ms;
    node.tuning.collector.max_round_entry_count = CollectorTuning().max_round_entry_count;
    node.tuning.collector.max_idle_interval_factor = 1;
    node.tuning.collector.unreachable_seal_delay = 10ms;
  }
  WorkloadSettings& workload = settings.workload;
  for (const Action action : {Action::kOverwrite, Action::kRemove, Action::kClone, Action::kDrop}) {
    workload.action_weights[std::to_underlying(action)] += random.DrawInteger(2, 10);
  }
  workload.action_weights[std::to_underlying(Action::kInterruptCollector)] = 0;
  workload.action_weights[std::to_underlying(Action::kCheckPool)] = 0;
  workload.name_count = random.DrawInteger(3, 6);
  workload.cross_namespace_probability = 0.9;
  workload.short_timeout_probability = random.DrawOneOf({0.1, 0.6});
  workload.shared_content_count = random.DrawInteger(4, 16);
  FaultMix& faults = settings.faults;
  faults.network.delay_probability = random.DrawLogUniform(0.05, 0.3);
  faults.network.min_delayed_bytes = kMinNonPingBytes;
  faults.request_delay_probability = 0;
  faults.request_pause_probability /= 8;
  faults.request_crash_probability /= 8;
  faults.focus_key_fragment = "blobs/";
  faults.focus_delay_probability = random.DrawOneOf({0.0, 0.1});
}

// A node acts on stale knowledge only if one fault outlasts its takeover, or the seal of its log
// and three rounds, while the other nodes stay healthy.
void FocusOnDeposedNodes(RandomSource& random, Settings& settings) {
  settings.focuses.insert(Focus::kDeposedNodes);
  settings.faults = {.mean_interval = settings.duration / 3,
                     .min_duration = settings.duration / 4,
                     .max_duration = settings.duration * 2 / 3};
  const FaultKind kind = random.DrawOneOf(
      {FaultKind::kPause, FaultKind::kSlowReplies, FaultKind::kKeyOutage, FaultKind::kKeyOutage});
  settings.faults.weights[std::to_underlying(kind)] = 1;
  settings.workload.read_after_commit_probability = 1;
  settings.workload.slow_upload_probability = 0;
  settings.workload.late_commit_probability = random.DrawOneOf({0.0, 0.1, 0.5});
  settings.workload.action_weights[std::to_underlying(Action::kSnapshot)] +=
      random.DrawOneOf({0, 10});
  settings.workload.large_file_probability = 0.8;
  settings.workload.shared_content_count = random.DrawSize(4, 64);
  if (settings.nodes.size() > 1 && random.DrawBool(0.3)) {
    settings.nodes.back().options.mode = NodeMode::kReadOnly;
  }
}

// A copy is delayed between the read of its source and its commit only if another node leads the
// source, so no operation may move a namespace. A load from the store ends with a read of the
// binding, whose slow reply makes the state old without delaying any round.
void FocusOnRemoteCopies(RandomSource& random, Settings& settings) {
  settings.focuses.insert(Focus::kRemoteCopies);
  settings.faults = {.mean_interval = settings.duration / 3,
                     .min_duration = settings.duration / 2,
                     .max_duration = settings.duration,
                     .slow_reply_key_fragment = "namespaces/"};
  settings.faults.weights[std::to_underlying(FaultKind::kSlowReplies)] = 1;
  WorkloadSettings& workload = settings.workload;
  workload.action_weights = {};
  for (const Action action :
       {Action::kOverwrite, Action::kClone, Action::kSnapshot, Action::kDrop}) {
    workload.action_weights[std::to_underlying(action)] = random.DrawInteger(1, 4);
  }
  workload.namespace_names = {"a", "b", "c"};
  workload.clients_per_node = 6;
  workload.mean_think_time = 300ms;
  workload.own_namespace_probability = 0.5;
  // A clone can find a replaced version only while that is retained.
  const auto retention = random.DrawOneOf<std::chrono::milliseconds>({1ms, 1ms, 3s});
  for (NodeConfig& node : settings.nodes) {
    node.options.collector.retention = retention;
  }
  workload.shared_content_probability = 0;
  workload.short_timeout_probability = 0;
  workload.late_commit_probability = 0;
  workload.option_probability = 0;
}

// The repacker and fsck read objects that the collector deletes a few rounds after their removal,
// and the repacker's pin becomes stale only if its upload and then a segment are slow.
void FocusOnBackgroundWork(RandomSource& random, Settings& settings) {
  settings.focuses.insert(Focus::kBackgroundWork);
  for (NodeConfig& node : settings.nodes) {
    node.options.pool_settings.pack_threshold_bytes = 2048;
    node.tuning.repack.min_delay = 20ms;
    node.tuning.repack.max_garbage_fraction = 0.001;
    node.tuning.repack.payback_factor = 0;
    node.tuning.repack.request_cost_bytes = 1;
  }
  WorkloadSettings& workload = settings.workload;
  workload.action_weights[std::to_underlying(Action::kBatchPut)] += 20;
  workload.action_weights[std::to_underlying(Action::kRemove)] += 10;
  workload.action_weights[std::to_underlying(Action::kCheckPool)] = random.DrawInteger(0, 1);
  workload.cross_namespace_probability = 0.1;
  workload.large_file_probability = 0;
  settings.faults = {
      .mean_interval = settings.duration, .min_duration = 10ms, .max_duration = 600ms};
  if (random.DrawBool(0.5)) {
    settings.faults.bulk_read_period = random.DrawDuration(1s, 3s);
  } else {
    settings.faults.request_delay_probability = 0.02;
    settings.faults.focus_key_fragment = "packs/";
    settings.faults.focus_delay_probability = 0.9;
  }
}

// A call or a checkpoint falls between two steps of a large record or of a scan only if there are
// many steps, each of them is slow, and calls are frequent.
void FocusOnSteps(RandomSource& random, Settings& settings) {
  settings.focuses.insert(Focus::kSteps);
  for (NodeConfig& node : settings.nodes) {
    node.tuning.leader.max_parts_per_change = static_cast<int>(random.DrawInteger(1, 2));
    node.runtime.slow_step_probability = 1;
    node.runtime.max_slow_step_duration = 50ms;
  }
  WorkloadSettings& workload = settings.workload;
  for (const Action action : {Action::kBatchPut, Action::kMerge, Action::kList, Action::kList}) {
    workload.action_weights[std::to_underlying(action)] += 10;
  }
  workload.namespace_names.resize(std::min<size_t>(workload.namespace_names.size(), 2));
  workload.clients_per_node *= 2;
}

// A segment survives only as a copy if its write is delayed, a later one is not, and its log ends
// in between. The copy is read and preserved only if parts in it live long enough.
void FocusOnRepeats(RandomSource& random, Settings& settings) {
  settings.focuses.insert(Focus::kRepeats);
  const auto interval = random.DrawMilliseconds(100ms, 500ms);
  for (NodeConfig& node : settings.nodes) {
    node.options.collector.interval = interval;
    node.options.collector.retention = 1ms;
    node.options.pool_settings.pack_threshold_bytes = PoolSettings().pack_threshold_bytes;
    LogOptions& log = node.tuning.leader.log;
    log.flush_bytes = 1;
    log.pipeline_depth = kMaxPipelineDepth;
    log.repeat_distance = random.DrawInteger(1, kMaxRepeatDistance);
    log.min_overlap_count = 0;
    log.max_repeated_bytes = LogOptions().max_repeated_bytes;
  }
  settings.faults = {.mean_interval = settings.duration / 20,
                     .min_duration = 10ms,
                     .max_duration = 1s,
                     .store = {.key_prefix = "logs/", .late_apply = random.DrawOneOf({0.2, 0.5})}};
  for (const FaultKind kind : {FaultKind::kCrash, FaultKind::kPause, FaultKind::kLateSeal}) {
    settings.faults.weights[std::to_underlying(kind)] = random.DrawInteger(1, 4);
  }
  WorkloadSettings& workload = settings.workload;
  workload.action_weights[std::to_underlying(Action::kOverwrite)] += 20;
  workload.read_after_commit_probability = 0.5;
  workload.clients_per_node = 6;
  workload.mean_think_time = 100ms;
  workload.slow_upload_probability = 0;
  workload.late_commit_probability = 0;
  if (settings.nodes.size() > 1 && random.DrawBool(0.5)) {
    settings.nodes.back().options.mode = NodeMode::kReadOnly;
  }
}

// A shard skips the lock round only for a merge of parts in several shards. It must refuse only if
// one of them has just been replaced, or was committed by a clock that is ahead of the home's.
void FocusOnMerges(RandomSource& random, Settings& settings) {
  settings.focuses.insert(Focus::kMerges);
  const auto join_delay = random.DrawMilliseconds(300ms, 10s);
  for (NodeConfig& node : settings.nodes) {
    node.options.max_shard_count = 4;
    node.options.split_load = 1;
    node.options.join_delay = join_delay;
    node.runtime = {};
  }
  settings.store_latency = kExpressLatency;
  settings.faults = {
      .mean_interval = settings.duration / 10,
      .min_duration = 10ms,
      .max_duration = 1s,
      .max_clock_jump = 900ms,
      .network = {.delay_probability = random.DrawOneOf({0.0, 0.1}), .max_delay = 200ms}};
  settings.faults.weights[std::to_underlying(FaultKind::kClockJump)] = 1;
  WorkloadSettings& workload = settings.workload;
  workload.action_weights = {};
  for (const Action action : {Action::kCreate, Action::kOverwrite, Action::kMerge, Action::kRename,
                              Action::kRetry, Action::kAbort}) {
    workload.action_weights[std::to_underlying(action)] = random.DrawInteger(1, 4);
  }
  workload.namespace_names.resize(1);
  workload.name_count = random.DrawInteger(6, 12);
  workload.clients_per_node = 2;
  workload.mean_think_time = settings.duration * settings.nodes.size() / 150;
  workload.large_file_probability = 0;
  workload.slow_upload_probability = 0;
  workload.option_probability = 0;
}

// A replaced version can expire early only if it is resolved within its retention period, on a
// leader whose clock is further ahead than that of the removal, but within the supported error.
void FocusOnClockJumps(Settings& settings) {
  settings.focuses.insert(Focus::kClockJumps);
  for (NodeConfig& node : settings.nodes) {
    node.options.collector.retention =
        std::chrono::ceil<std::chrono::milliseconds>(settings.duration / 2);
  }
  for (const Action action : {Action::kOverwrite, Action::kResolve, Action::kResolveOldVersion}) {
    settings.workload.action_weights[std::to_underlying(action)] += 20;
  }
  settings.faults.weights[std::to_underlying(FaultKind::kClockJump)] += 20;
  settings.faults.weights[std::to_underlying(FaultKind::kCrash)] += 5;
  settings.faults.mean_interval = settings.duration / 20;
  settings.faults.max_clock_jump = 2min;
}

}  // namespace deed::sim
