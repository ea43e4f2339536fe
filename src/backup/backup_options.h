#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <string>

#include "copy/part_pipeline.h"
#include "deed/limits.h"
#include "deed/options.h"

namespace deed {

// A copy of a pool's objects has the same id as the pool, and differs only in its location.
struct SourceLocation {
  std::string url;
  std::string endpoint;
  // The canonical path of --dir, if that supplied `endpoint`. Each start of its cluster changes the
  // endpoint.
  std::string cluster_directory = {};
};

// The size of one transaction of a switch. The defaults leave room for the fence and the version
// records. The simulator lowers them.
struct SwitchLimits {
  size_t max_mutation_count = kMaxMutationsPerTransaction / 2;
  size_t max_namespace_count = kMaxNamespacesPerTransaction - 1;
};

struct SharingOptions {
  // A worker without a heartbeat for this time loses its tasks, or the lead of its run.
  std::chrono::milliseconds worker_timeout = std::chrono::seconds(20);
  // The bytes of the unfinished tasks of one worker. The simulator lowers it.
  uint64_t window_bytes = uint64_t{1} << 30;
};

struct BackupOptions {
  SourceLocation source_location = {};
  std::string prefix = {};  // Of the namespaces.
  // Accepts a backup from another location of the source, and one that has lost its claim.
  bool adopts = false;
  std::chrono::milliseconds lease = std::chrono::minutes(10);  // Of the views in the source.
  // For this time, the destination keeps the previous state of each namespace that the run changes.
  // It is at most kMaxViewLeaseMs, and zero keeps no state.
  std::chrono::milliseconds undo_period = CollectorOptions().undo_period;
  PipelineOptions pipeline = {};
  SwitchLimits switch_limits = {};
  SharingOptions sharing = {};
  // A smaller part reuses only a part with the same manifest id. The simulator lowers it.
  uint64_t min_indexed_part_bytes = uint64_t{1} << 20;
};

}  // namespace deed
