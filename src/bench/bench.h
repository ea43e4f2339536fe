// Runs a workload against the HTTP API of a cluster, and checks every answer.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <functional>
#include <limits>
#include <optional>
#include <ostream>
#include <string>
#include <string_view>
#include <vector>

#include "bench/monitor.h"
#include "bench/statistics.h"
#include "bench/workload.h"
#include "history/checker.h"
#include "store/store_config.h"

namespace deed::bench {

// 2% of writes ambiguous, in equal shares of all kinds; twice the latency; 1% of requests
// throttled; 1% of reads failing.
inline constexpr std::string_view kBrownoutFaults = R"({
  "drop_reply": 0.00286, "reset_after_apply": 0.00286, "error_after_apply": 0.00286,
  "error_before_apply": 0.00286, "late_apply": 0.00286, "duplicate_apply": 0.00286,
  "spurious_412": 0.00286, "latency_multiplier": 2, "throttle": 0.01, "read_error": 0.01})";

struct BenchOptions {
  std::vector<std::string> node_urls;
  std::string token;
  std::string node_ca_file;
  std::vector<pid_t> node_pids;             // If the nodes run on this machine.
  EmulatorAccess emulator;                  // With it, the result has the store's request counts.
  std::optional<StoreConfig> probed_store;  // See PutProbe.
  double probe_puts_per_second = 20;
  std::string faults;  // The emulator's fault settings during the load. Empty changes nothing.
  Workload workload;
  double parts_per_second = 0;  // 0 selects the workload's rate per node.
  std::vector<RateChange> rate_changes;
  std::vector<size_t> affected_nodes;  // The publishes at these indexes are reported separately.
  std::chrono::milliseconds warmup{0};
  std::chrono::milliseconds duration = std::chrono::seconds(30);
  std::chrono::milliseconds request_timeout = std::chrono::seconds(5);
  std::chrono::milliseconds settle_timeout = std::chrono::seconds(120);
  std::chrono::milliseconds verify_timeout = std::chrono::hours(24);
  size_t thread_count = 0;  // 0 selects a count by the rate.
  size_t max_pending_count = 100'000;
  uint64_t max_pending_bytes = uint64_t{2} << 30;
  size_t max_verified_part_count = std::numeric_limits<size_t>::max();
  uint64_t seed = 1;
  std::ostream* history_file = nullptr;

  // For a run of several processes, which all get the same options except the range of nodes.
  size_t first_loaded_node = 0;
  size_t loaded_node_count = 0;  // 0 loads all nodes from `first_loaded_node` on.
  std::string run_name;          // Prefixes the namespaces. Empty selects a random name.
  uint64_t start_time_ms = 0;    // Unix time. 0 starts at once.
  bool records_calls = false;    // See Statistics::GetCalls.
};

struct BenchResult {
  std::string namespace_prefix;
  size_t node_count = 0;
  size_t thread_count = 0;
  double duration_s = 0;
  double generator_cpu_s = 0;        // During the measurement.
  std::optional<double> node_cpu_s;  // Likewise. Unset unless all of `node_pids` ran throughout.
  Statistics statistics;
  // At the start of each second of the statistics, and at the end of the load.
  std::vector<std::optional<StoreSample>> store_samples;
  Counts node_counters;  // The increase during the measurement.
  history::CheckReport check;
  double check_s = 0;
};

// Fails if the run cannot start, or soon after `is_interrupted`, which the calling thread polls,
// returns true.
Result<BenchResult> RunBench(const BenchOptions& options,
                             const std::function<bool()>& is_interrupted);

// Returns true if the run had no violation, no unresolved operation and no error.
bool IsSuccessful(const BenchResult& result);

}  // namespace deed::bench
