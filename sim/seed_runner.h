// Runs many seeds in worker processes, so that a crash or an endless loop fails only its seed.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace deed::sim {

inline constexpr size_t kMaxJobCount = 1024;

struct SeedResult {
  std::vector<std::string> violations;
  uint32_t digest = 0;  // Of all stored bytes and their times.
  double virtual_seconds = 0;
  // The summary omits the names that no `Count` has registered.
  std::map<std::string, uint64_t> counters;
};

struct RunnerOptions {
  size_t job_count = 1;
  // No more seeds start after this many have failed.
  uint64_t max_failure_count = 20;
  unsigned seed_cpu_timeout_s = 120;
};

struct RunSummary {
  uint64_t passed_count = 0;
  uint64_t failed_count = 0;
  double virtual_seconds = 0;
  // For each counter, the number of seeds in which it was positive.
  std::map<std::string, uint64_t> reaching_seed_counts;
};

// Prints one line to stdout for each seed that fails.
RunSummary RunSeeds(std::span<const uint64_t> seeds, const RunnerOptions& options,
                    const std::function<SeedResult(uint64_t)>& run_seed);

}  // namespace deed::sim
