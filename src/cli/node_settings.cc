#include "cli/node_settings.h"

#include <algorithm>
#include <limits>

#include "cli/program.h"
#include "format/shard_name.h"
#include "library/cgroup_memory.h"

namespace deed {

void NodeSettings::AddOptions(CLI::App& command) {
  constexpr size_t kMaxHttpThreadCount = 256;
  constexpr uint32_t kMaxBatchIntervalMs = 50;
  options = {
      AddSecondsOption(command, "--gc-interval", collector.interval,
                       "Time between collector rounds"),
      AddSecondsOption(
          command, "--gc-retention", collector.retention,
          "Time for which a replaced version stays readable; the initial value of a pool"),
      AddSecondsOption(command, "--gc-erasure-period", collector.erasure_period,
                       "Longest time for which live parts keep removed bytes stored"),
      AddSecondsOption(command, "--gc-undo-period", collector.undo_period,
                       "Time for which a drop can be undone; the initial value of a pool"),
      command.add_flag_callback(
          "--no-gc", [this] { collector.is_enabled = false; }, "Do not run the collector"),
      AddBytesOption(command, "--pack-threshold", pool.pack_threshold_bytes,
                     "Smaller files share objects; fixed when the pool is created"),
      AddBytesOption(command, "--chunk-size", pool.chunk_bytes,
                     "Chunk size of larger files; fixed when the pool is created"),
      AddSecondsOption(command, "--receipt-retention", pool.receipt_retention,
                       "Time for which outcomes are kept; fixed when the pool is created"),
      command
          .add_option("--member-shards", pool.member_shard_count,
                      "Objects that list the nodes; fixed when the pool is created")
          ->transform(RequireInteger(0, std::numeric_limits<uint32_t>::max()))
          ->capture_default_str(),
      AddBytesOption(command, "--memory-limit", memory_limit_bytes,
                     "Bound on all memory, from which the next three follow")
          ->default_str("the cgroup's, at most 2GiB"),
      AddBytesOption(command, "--buffer-limit", buffer_limit_bytes,
                     "Bound on the memory of all requests"),
      AddBytesOption(command, "--cache-limit", cache_limit_bytes,
                     "Bound on the block cache, which shrinks when requests need its memory"),
      AddBytesOption(command, "--catalog-limit", catalog_limit_bytes,
                     "Bound on the memory for the manifests of namespaces"),
      command
          .add_option("--max-shards", max_shard_count,
                      "Most shards into which the node splits a busy namespace")
          ->transform(RequireInteger(1, kMaxShardCount))
          ->capture_default_str(),
      command
          .add_option("--split-load", split_load,
                      "Operations per second above which the node splits a namespace; 0 splits one "
                      "that saturates its leader")
          ->transform(RequireInteger(0, std::numeric_limits<uint32_t>::max()))
          ->capture_default_str(),
      AddSecondsOption(command, "--join-delay", join_delay,
                       "Time for which a split namespace must be quiet before it is joined"),
      command.add_flag(
          "--commit-witness", uses_commit_witness,
          "On by default; with =false, each commit and read waits for a second request"),
      AddSecondsOption(command, "--slow-request-threshold", slow_request_threshold,
                       "Requests that take longer are logged; 0 logs none"),
      AddSecondsOption(command, "--shutdown-delay", shutdown_delay,
                       "Time after SIGTERM in which only /healthz answers 503"),
      command
          .add_option("--http-threads", io.thread_count,
                      "Most I/O threads, and most threads for handshakes and large bodies")
          ->transform(RequireInteger(1, kMaxHttpThreadCount))
          ->capture_default_str(),
      command
          .add_option("--io-threshold", io.busy_percent,
                      "Percent of one core above which the node uses its I/O threads")
          ->transform(RequireInteger(0, kMaxHttpThreadCount * 100))
          ->capture_default_str(),
      command
          .add_option(
              "--batch-interval-ms", io.max_batch_interval_ms,
              "Longest time for which events wait for others while the machine lacks CPU time")
          ->transform(RequireInteger(0, kMaxBatchIntervalMs))
          ->capture_default_str(),
  };
}

Result<MemoryPlan> NodeSettings::CreateMemoryPlan(uint64_t cache_directory_limit_bytes) const {
  const auto find_limit = [this](const std::string& option_name, uint64_t size) {
    const auto is_given = [&](const CLI::Option* option) {
      return option->get_name() == option_name && option->count() > 0;
    };
    return std::ranges::any_of(options, is_given) ? std::optional(size) : std::nullopt;
  };
  return PlanMemory(
      {find_limit("--memory-limit", memory_limit_bytes),
       find_limit("--buffer-limit", buffer_limit_bytes),
       find_limit("--cache-limit", cache_limit_bytes),
       find_limit("--catalog-limit", catalog_limit_bytes), cache_directory_limit_bytes},
      ReadCgroupMemoryLimit());
}

std::vector<std::string> NodeSettings::GetGivenArguments() const {
  std::vector<std::string> arguments;
  for (const CLI::Option* option : options) {
    if (option->count() > 0) {
      arguments.push_back(option->get_name());
      if (option->get_expected_max() > 0) {
        arguments.push_back(option->results().back());
      } else if (option->results().back() != "true") {
        arguments.back() += "=" + option->results().back();
      }
    }
  }
  return arguments;
}

}  // namespace deed
