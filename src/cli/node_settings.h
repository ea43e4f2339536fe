#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "deed/options.h"
#include "library/memory_plan.h"
#include "runtime/event_loop.h"

namespace deed {

// The options of `deed node` that `deed cluster up` passes on.
struct NodeSettings {
  void AddOptions(CLI::App& command);

  // Returns the arguments that repeat the options given on the command line.
  std::vector<std::string> GetGivenArguments() const;

  // Returns the plan for a process that runs only this node.
  Result<MemoryPlan> CreateMemoryPlan(uint64_t cache_directory_limit_bytes) const;

  PoolSettings pool;
  CollectorOptions collector;
  uint64_t memory_limit_bytes = 0;
  uint64_t buffer_limit_bytes = NodeOptions().buffer_limit_bytes;
  uint64_t cache_limit_bytes = NodeOptions().cache_limit_bytes;
  uint64_t catalog_limit_bytes = NodeOptions().catalog_limit_bytes;
  IoOptions io{.max_batch_interval_ms = 15};
  uint32_t max_shard_count = NodeOptions().max_shard_count;
  uint32_t split_load = NodeOptions().split_load;
  std::chrono::milliseconds join_delay = NodeOptions().join_delay;
  bool uses_commit_witness = NodeOptions().uses_commit_witness;
  std::chrono::milliseconds slow_request_threshold = NodeOptions().slow_request_threshold;
  std::chrono::milliseconds shutdown_delay{0};
  std::vector<const CLI::Option*> options;
};

}  // namespace deed
