// deed-load-sim: runs the production nodes under load, with limited CPU, network and store.
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>

#include "base/logging.h"
#include "sim/load/faults.h"
#include "sim/load/report.h"
#include "sim/load/scenario.h"
#include "sim/load/simulation.h"

namespace deed::sim::load {
namespace {

constexpr size_t kMaxPrintedViolationCount = 5;
constexpr int kMaxSeconds = 86'400;

struct Arguments {
  std::string scenario;
  std::string scenario_file = DEED_SCENARIO_FILE;
  bool is_brief = false;
  bool prints_metrics = false;
  bool checks_marks = false;
  TimelineOptions timeline;
  Parameters parameters;
};

void AddLoadOptions(CLI::App& app, Parameters& parameters) {
  bench::Workload& workload = parameters.workload;
  const CLI::Range fraction(0.0, 1.0);
  app.option_defaults()->group("Load");
  app.add_option("--seed", parameters.seed, "Seed of the whole run");
  app.add_option("--warmup", parameters.warmup_s, "Seconds of load before the fault")
      ->check(CLI::Range(kWindowS, kMaxSeconds));
  app.add_option("--ramp", parameters.ramp_s,
                 "Seconds in which the rate rises quadratically, from the start of the warm-up")
      ->check(CLI::Range(0, kMaxSeconds));
  app.add_option("--duration", parameters.duration_s, "Measured seconds")
      ->check(CLI::Range(kWindowS, kMaxSeconds));
  app.add_option("--settle-timeout", parameters.settle_timeout_s,
                 "Seconds of retries after the load")
      ->check(CLI::Range(0, kMaxSeconds));
  app.add_option("--request-timeout", parameters.request_timeout_s, "Seconds for one try")
      ->check(CLI::Range(1, kMaxSeconds));
  app.add_flag("--spread-failover", parameters.spreads_failover,
               "The calls of a failed node go to all others, as in deed bench");
  app.add_option("--rate-per-node", workload.parts_per_second_per_node, "New parts per second")
      ->check(CLI::Range(0.001, 1e6));
  app.add_option("--rate", parameters.parts_per_second, "If positive, the rate of all nodes")
      ->check(CLI::Range(0.0, 1e7));
  app.add_option("--capacity-fraction", parameters.capacity_fraction,
                 "If positive, the rate as a fraction of the measured capacity")
      ->check(CLI::Range(0.0, 0.99));
  app.add_option("--callers", parameters.caller_count,
                 "If positive, a closed loop of this many callers replaces the rate");
  app.add_option("--tables-per-node", workload.tables_per_node)->check(CLI::Range(1, 100'000));
  app.add_option("--shared-fraction", workload.shared_table_fraction)->check(fraction);
  app.add_option("--partitions", workload.partitions_per_table,
                 "Of each table; a merge stays in one")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--properties", workload.uses_properties,
                 "1 keeps the schema in the properties, and makes the partition the shard key")
      ->check(CLI::Range(0, 1));
  app.add_option("--guarded-fraction", workload.guarded_insert_fraction,
                 "Of the new parts: those with a Require of the schema and a deduplication marker")
      ->check(fraction);
  app.add_option("--schema-change-rate", workload.schema_changes_per_second, "Per second")
      ->check(CLI::Range(0.0, 100.0));
  app.add_option("--aligned-id-fraction", workload.aligned_id_fraction,
                 "Of the operations: those whose id is aligned with their first name")
      ->check(fraction);
  app.add_option("--race-fraction", workload.race_fraction)->check(fraction);
  app.add_option("--rename-fraction", parameters.rename_fraction,
                 "Of the new parts: those that move to a random table instead of being merged")
      ->check(fraction);
  app.add_option("--read-fraction", workload.read_back_fraction)->check(fraction);
  app.add_option("--files-per-part", workload.files_per_part)->check(CLI::Range(1, 1000));
  app.add_option("--part-median-bytes", workload.part_median_bytes)->check(CLI::Range(1, 1 << 21));
  app.add_option("--part-p99-bytes", workload.part_p99_bytes)->check(CLI::Range(1, 1 << 21));
  app.add_option("--merge-sources", workload.merge_source_count, "0 disables merges")
      ->check(CLI::Range(0, 1000));
  app.add_option("--mark-merges", workload.marks_merges, "1 marks their outputs as background work")
      ->check(CLI::Range(0, 1));
  app.add_option("--lifetime", workload.lifetime_s,
                 "If positive, seconds until a merge output is removed")
      ->check(CLI::Range(0, kMaxSeconds));
  app.add_option("--extra-tables", parameters.extra_table_count,
                 "Tables extra0, extra1, ... that node 0 creates before the load");
  app.add_option("--extra-table-parts", parameters.parts_per_extra_table, "Parts in each of them");
  app.add_option("--dropped-tables", parameters.dropped_table_count, "How many of them it drops");
  app.add_option("--subscribers", parameters.has_subscribers,
                 "If true, every node reads the change feed of the shared table");
  app.add_option("--listing-interval-ms", parameters.listing_interval_ms,
                 "If positive, every node lists the shared table at this interval")
      ->check(CLI::Range(0, 1000 * kMaxSeconds));
  app.add_option("--shared-table-parts", parameters.initial_shared_part_count,
                 "Parts that the shared table has before the load");
}

void AddFleetOptions(CLI::App& app, Parameters& parameters) {
  const auto add_seconds = [&](const char* name, auto& duration, int min_s) {
    app.add_option_function<int>(
           name, [&duration](int seconds) { duration = seconds * 1s; }, "Seconds")
        ->check(CLI::Range(min_s, kMaxSeconds));
  };
  LatencyModel& latency = parameters.store.latency;
  app.option_defaults()->group("Fleet and store");
  app.add_option("--nodes", parameters.node_count)->check(CLI::Range(3, 1000));
  app.add_option("--max-shards", parameters.max_shard_count, "Of one table")
      ->check(CLI::Range(1, 256));
  app.add_option("--split-load", parameters.split_load, "0 splits at a saturated leader")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--shard-fraction", parameters.sharding.target_fraction,
                 "The load of each new shard, as a fraction of --split-load")
      ->check(CLI::Range(0.001, 0.5));
  add_seconds("--cut-interval", parameters.sharding.publication_interval, 1);
  app.add_option("--cpu-slowdown", parameters.cpu_slowdown, "Factor of every node's CPU times")
      ->check(CLI::Range(0.01, 100.0));
  app.add_option("--link-mib", parameters.link_mib_per_second, "MiB/s of a node, in each direction")
      ->check(CLI::Range(0.01, 1e6));
  app.add_flag("--shared-links", parameters.has_shared_links,
               "--link-mib is that of a machine, for its store requests and peer calls together");
  app.add_option("--cores-per-node", parameters.cores_per_node,
                 "If positive, the nodes and the network of a machine share its cores, and each "
                 "message takes time on its link")
      ->check(CLI::Range(0.0, 100.0))
      ->needs("--shared-links");
  app.add_option("--machines", parameters.max_machine_count, "The most that the nodes run on")
      ->check(CLI::Range(3, 1000));
  app.add_option("--zone-latency-us", parameters.zone_latency_us, "Added between zones, each way")
      ->check(CLI::Range(0, 1'000'000));
  app.add_option("--log-capacity", parameters.placement.capacity,
                 "The load up to which a leader adopts tables");
  app.add_flag_callback(
      "--cold-start",
      [&parameters] {
        parameters.placement.min_uncongested_duration = PlacementTuning().min_uncongested_duration;
        parameters.placement.max_merge_delay = PlacementTuning().max_merge_delay;
      },
      "Nodes wait as long as real ones before they merge logs, instead of 2 s");
  app.add_option("--repeat-distance", parameters.repeat_distance, "0 repeats no segments")
      ->check(CLI::Range(0U, kMaxRepeatDistance));
  app.add_option("--flow-spread", parameters.flow_spread,
                 "Each constant of the flow control differs from its default by up to this factor")
      ->check(CLI::Range(1.0, 4.0));
  app.add_option("--busy-load", parameters.placement.busy_load,
                 "The load from which a log attracts tables; 1e9 keeps them at their writers");
  app.add_option_function<std::string>(
         "--latency",
         [&latency](const std::string& name) { latency = GetLatencyModels().at(name); },
         "The store's latency model, which the next options modify")
      ->check(CLI::IsMember(GetLatencyModels()));
  app.add_option_function<uint64_t>(
      "--connection-mib", [&latency](uint64_t mib) { latency.bytes_per_second = mib << 20; },
      "MiB/s of one store request");
  app.add_option("--store-mib", parameters.store_mib_per_second,
                 "If positive, the MiB/s of the whole store, whose requests share one queue")
      ->check(CLI::Range(0.0, 1e6));
  app.add_flag("--sharded-store", parameters.is_store_sharded,
               "--store-mib is that of one shard for each machine, which owns the keys that the "
               "machine writes first, as in the sharded emulator")
      ->needs("--store-mib");
  app.add_option("--latency-correlation", latency.correlation, "Among the store requests of a node")
      ->check(CLI::Range(0.0, 1.0));
  app.add_flag("--late-visibility", parameters.store.has_late_visibility,
               "A write takes effect just before its reply");
  app.add_flag("--zonal-logs", parameters.has_zonal_logs, "Logs are in three zonal buckets");
  app.add_flag("--commit-witness", parameters.uses_commit_witness, "See NodeOptions");
  app.add_option("--zonal-flush-wait-ms", parameters.zonal_flush_wait_ms, "See LogOptions")
      ->check(CLI::Range(0, 10'000));
  add_seconds("--gc-interval", parameters.collector.interval, 1);
  add_seconds("--gc-retention", parameters.collector.retention, 0);
  add_seconds("--receipt-retention", parameters.pool_settings.receipt_retention, 1);
}

void AddFaultOptions(CLI::App& app, Parameters& parameters) {
  const CLI::Range rate(0.0, 1e7);
  app.option_defaults()->group("Fault");
  app.add_option("--fault", parameters.fault)->check(CLI::IsMember(ListFaultNames()));
  app.add_option("--victim", parameters.victim,
                 "The table whose leader's machine fails, or \"collector\"");
  app.add_option("--fault-duration", parameters.fault_duration_s,
                 "Seconds; 0 is the whole measurement");
  app.add_option("--factor", parameters.fault_factor, "Of a slowdown or a burst")
      ->check(CLI::Range(1.0, 1e4));
  app.add_option("--stolen-fraction", parameters.stolen_fraction,
                 "The most of a machine's cores that other tenants take in a fault")
      ->check(CLI::Range(0.0, 0.95));
  app.add_option("--write-limit", parameters.bucket_writes_per_second,
                 "The bucket's writes/s after the warm-up, for 300 nodes; scaled to --nodes")
      ->check(rate);
  app.add_option("--read-limit", parameters.bucket_reads_per_second, "The same for reads")
      ->check(rate);
  app.add_option("--key-write-limit", parameters.key_writes_per_second,
                 "One key's writes/s after the warm-up")
      ->check(rate);
}

// A later option overrides an earlier one. Exits after an error or --help.
Arguments ParseArguments(const std::string& leading_options, std::vector<std::string> words,
                         const std::string& trailing_options = "") {
  Arguments arguments;
  CLI::App app(
      "Runs deedstore nodes under load on virtual time, with limited CPU, network and store.",
      "deed-load-sim");
  app.option_defaults()->take_last()->always_capture_default();
  app.add_option("scenario", arguments.scenario, "Without one, lists the scenarios");
  app.add_option("--scenario-file", arguments.scenario_file);
  app.add_flag("--brief", arguments.is_brief, "Print only safety and the targets");
  app.add_flag("--metrics", arguments.prints_metrics, "Also print every metric and counter");
  app.add_option("--row-duration", arguments.timeline.row_duration_s,
                 "Seconds in a row of the report")
      ->check(CLI::Range(1, kMaxSeconds));
  app.add_option("--row-counters", arguments.timeline.counter_prefix,
                 "Each row also has the rates of the counters with this prefix");
  app.add_flag("--trace-store", arguments.parameters.traces_store,
               "Print each store request and reply: ms, node, method, key, bytes and result");
  app.add_flag("--check", arguments.checks_marks,
               "Exit with 1 if a target marked as met is missed");
  AddLoadOptions(app, arguments.parameters);
  AddFleetOptions(app, arguments.parameters);
  AddFaultOptions(app, arguments.parameters);
  const auto insert_options = [&](auto position, const std::string& options) {
    const std::vector<std::string> option_words =
        absl::StrSplit(options, absl::ByAnyChar(" \n"), absl::SkipEmpty());
    words.insert(position, option_words.begin(), option_words.end());
  };
  insert_options(words.begin(), leading_options);
  insert_options(words.end(), trailing_options);
  std::ranges::reverse(words);  // As CLI11 expects.
  try {
    app.parse(words);
  } catch (const CLI::ParseError& error) {
    std::exit(app.exit(error));  // NOLINT(concurrency-mt-unsafe)
  }
  return arguments;
}

// Returns false if the run fails.
bool PrintVerdicts(const Scenario& scenario, const RunResult& result, bool checks_marks) {
  fmt::print("safety: {} violations\n", result.violations.size());
  for (size_t index = 0; index < std::min(result.violations.size(), kMaxPrintedViolationCount);
       ++index) {
    fmt::print("VIOLATION  {}\n", result.violations[index]);
  }
  bool is_passed = result.violations.empty();
  for (const Target& target : scenario.targets) {
    const auto metric = result.metrics.find(target.metric);
    if (metric == result.metrics.end()) {
      fmt::print("ERROR      no metric is named {}; see --metrics\n", target.metric);
      is_passed = false;
      continue;
    }
    const bool is_met = target.IsSatisfiedBy(metric->second);
    const char* const met_label = target.is_known_miss ? "newly met" : "met";
    const char* const miss_label = target.is_known_miss ? "known miss" : "MISSED";
    fmt::print("{:10} {}: {}\n", is_met ? met_label : miss_label, target.text,
               FormatValue(metric->second));
    is_passed = is_passed && (is_met || target.is_known_miss || !checks_marks);
  }
  return is_passed;
}

bool RunScenario(const Scenario& scenario, const std::vector<std::string>& words) {
  const Arguments arguments = ParseArguments(scenario.options, words);
  RunResult result = RunSimulation(arguments.parameters);
  if (!scenario.control_options.empty()) {
    const RunResult control =
        RunSimulation(ParseArguments(scenario.options, words, scenario.control_options).parameters);
    for (const auto& [name, value] : control.metrics) {
      result.metrics[name + "/control"] = result.metrics[name] / value;
    }
    std::ranges::copy(control.violations, std::back_inserter(result.violations));
  }
  fmt::print("{}: {} nodes, {} s, seed {}\n", arguments.scenario, result.parameters.node_count,
             result.parameters.duration_s, result.parameters.seed);
  if (arguments.prints_metrics) {
    for (const auto& [name, value] : result.metrics) {
      fmt::print("{} {}\n", name, FormatValue(value));
    }
  }
  if (!arguments.is_brief) {
    PrintReport(result, arguments.timeline);
  }
  return PrintVerdicts(scenario, result, arguments.checks_marks);
}

int RunProgram(const std::vector<std::string>& words) {
  const Arguments arguments = ParseArguments("", words);
  const auto scenarios = ReadScenarios(arguments.scenario_file);
  if (!scenarios.ok()) {
    fmt::print(stderr, "{}\n", scenarios.status().message());
    return 2;
  }
  if (arguments.scenario.empty()) {
    for (const auto& [name, scenario] : *scenarios) {
      fmt::print("{:28} {}\n", name, scenario.description);
    }
    return 0;
  }
  if (!scenarios->contains(arguments.scenario)) {
    fmt::print(stderr, "{} has no scenario {}\n", arguments.scenario_file, arguments.scenario);
    return 2;
  }
  GetLogger().set_level(spdlog::level::off);
  return RunScenario(scenarios->at(arguments.scenario), words) ? 0 : 1;
}

}  // namespace
}  // namespace deed::sim::load

int main(int argc, char** argv) { return deed::sim::load::RunProgram({argv + 1, argv + argc}); }
