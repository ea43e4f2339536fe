// Everything that a seed decides before its run starts. Each seed enables a random subset of the
// actions and the faults, because a mix of all of them reaches few deep states.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "emulator/model/fault_settings.h"
#include "emulator/model/latency_model.h"
#include "sim/cluster/sim_node.h"
#include "sim/random_source.h"

namespace deed::sim {

// No ping has this size.
inline constexpr size_t kMinNonPingBytes = 24;

// What a client does next. The actions before kRetry start a new operation.
enum class Action {
  kCreate,
  kOverwrite,
  kRemove,
  kRename,
  kClone,
  kDerive,
  kRequire,
  kMerge,
  kBatchPut,
  kConcatenate,
  kMixedTransaction,
  kDrop,
  kSnapshot,
  kRetry,
  kWait,
  kAbort,
  kReuseOperationId,
  kCommitWithoutId,
  kRunCollector,
  kInterruptCollector,
  kCheckPool,
  kResolve,
  kResolveOldVersion,
  kReadOldPart,
  kList,
  kListNamespaces,
  kLoadNamespace,
  kCount,
};

enum class FaultKind {
  kCrash,
  kPowerLoss,
  kClose,
  kPause,
  kDuplicateServer,
  kPeerPartition,
  kIsolation,
  kStorePartition,
  kStoreOutage,
  kBrownout,
  kStoreFaultBurst,
  kClockJump,
  kSlowReplies,  // A leader acts on replies that describe a time before it was deposed.
  kKeyOutage,    // One node cannot reach one kind of key.
  kLateSeal,     // A process seals a log, starting from an old view of it.
  kCount,
};

// The functions of focus.h.
enum class Focus {
  kBackgroundWork,
  kClockJumps,
  kCollectorRaces,
  kDeposedNodes,
  kMerges,
  kRemoteCopies,
  kRepeats,
  kSteps,
};

struct WorkloadSettings {
  std::array<uint64_t, std::to_underlying(Action::kCount)> action_weights{};
  std::vector<std::string> namespace_names;
  uint64_t name_count = 0;
  uint64_t clients_per_node = 0;
  Duration mean_think_time{};
  double burst_probability = 0;          // That an action follows without think time.
  double own_namespace_probability = 0;  // That a node uses the namespace of its index.
  double cross_namespace_probability = 0;
  double shared_content_probability = 0;  // That a file is one of `shared_content_count`.
  uint64_t shared_content_count = 0;
  double large_file_probability = 0;
  double slow_upload_probability = 0;
  double late_commit_probability = 0;  // That a staged upload waits long for its commit.
  double short_timeout_probability = 0;
  // For each of: a guarding Require, attributes, `overwrite`, `ignore_missing`, a drop's prefix.
  double option_probability = 0;
  double derived_id_probability = 0;  // That each try of an operation has its own timestamp.
  // That every node resolves the names of an operation as soon as it is acknowledged.
  double read_after_commit_probability = 0;
  double subscriber_probability = 0;      // That a process follows the change feeds.
  bool has_killed_erasures = false;       // One, beside the calls for views.
  bool has_views = false;                 // Each node also opens views and restores.
  uint64_t attempt_writers_per_node = 0;  // See AttemptOracle.
  Duration mean_attempt_interval{};
};

struct FaultMix {
  bool HasFault(FaultKind kind) const { return weights[std::to_underlying(kind)] > 0; }

  std::array<uint64_t, std::to_underlying(FaultKind::kCount)> weights{};
  Duration mean_interval{};
  Duration min_duration{};
  Duration max_duration{};
  Duration max_clock_jump = 600min;
  std::string slow_reply_key_fragment;  // The keys that kSlowReplies affects; empty for all.
  // Reads of data wait for the next multiple of this time, as in a saturated connection pool.
  Duration bulk_read_period{};
  // The enabled store faults, and their probabilities outside a burst.
  FaultSettings store;
  NetworkOptions network;
  // Probabilities for each store request and reply of a node.
  double request_delay_probability = 0;
  double request_pause_probability = 0;
  double request_crash_probability = 0;
  // A further probability of a delay, for the keys that contain the fragment.
  std::string focus_key_fragment;
  double focus_delay_probability = 0;
};

struct Settings {
  // Returns the settings that all nodes share.
  const NodeOptions& GetCommonOptions() const { return nodes.front().options; }

  Duration duration{};  // Of the workload and the faults.
  LatencyModel store_latency;
  bool has_zonal_logs = false;
  bool has_other_workloads = false;  // Their references are unknown to CatalogOracle.
  std::vector<NodeConfig> nodes;     // The first is a server that runs the collector.
  WorkloadSettings workload;
  FaultMix faults;
  std::set<Focus> focuses;  // Those that have changed these settings.
};

// Returns the source of the settings of `seed`, and then of its workload and faults.
inline RandomSource CreateRandomSource(uint64_t seed) {
  return RandomSource(SeededRandom(~seed, 0));
}

Settings DrawSettings(RandomSource& random);

// Returns the main settings, for the trace.
std::string DescribeSettings(const Settings& settings);

}  // namespace deed::sim
