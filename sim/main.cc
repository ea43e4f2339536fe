// deed-sim: runs the production node code under a seeded simulation.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cstdio>
#include <iterator>
#include <optional>

#include "base/logging.h"
#include "sim/backup/scenario.h"
#include "sim/combined_simulation.h"
#include "sim/damage/lost_end_scenario.h"
#include "sim/damage/move_scenario.h"
#include "sim/damage/scenario.h"
#include "sim/disk_cache_scenario.h"
#include "sim/drop_scenario.h"
#include "sim/engine_scenario.h"
#include "sim/gateway/gateway_simulation.h"
#include "sim/operation_id_scenario.h"
#include "sim/race_scenario.h"
#include "sim/seed_features.h"
#include "sim/seed_runner.h"
#include "sim/simulation.h"
#include "sim/transfer_scenario.h"
#include "sim/unsafe_takeover_scenario.h"
#include "sim/zonal_slot_scenario.h"

namespace deed::sim {
namespace {

constexpr uint64_t kMaxSeedsPerRange = 100'000'000;
constexpr uint64_t kSeedsPerDamageScenario = 8;
constexpr uint64_t kSeedsPerBackupScenario = 16;

using Scenario = SeedResult (*)(uint64_t seed, bool is_tracing);

void AddScenarioResult(const SeedResult& other, SeedResult& result) {
  result.violations.insert(result.violations.end(), other.violations.begin(),
                           other.violations.end());
  result.digest ^= other.digest;
  result.virtual_seconds += other.virtual_seconds;
  for (const auto& [name, value] : other.counters) {
    result.counters[name] += value;
  }
}

SeedResult RunDamageScenarios(uint64_t seed, bool is_tracing) {
  SeedResult result = RunDamageScenario(seed, is_tracing);
  AddScenarioResult(RunLostEndScenario(seed, is_tracing), result);
  AddScenarioResult(RunMoveDamageScenario(seed, is_tracing), result);
  return result;
}

SeedResult RunRaceScenarios(uint64_t seed, bool is_tracing) {
  SeedResult result = RunStaleReadScenario(seed, is_tracing);
  AddScenarioResult(RunContendedRegisterScenario(seed, is_tracing), result);
  AddScenarioResult(RunLateReferenceScenario(seed, is_tracing), result);
  return result;
}

SeedResult RunAllScenarios(uint64_t seed, bool is_tracing) {
  SeedResult result = RunSimulation(seed, is_tracing);
  if (seed % 2 == 1) {
    AddScenarioResult(RunRaceScenarios(seed, is_tracing), result);
  }
  if (seed % kSeedsPerDamageScenario == 0) {
    AddScenarioResult(RunDamageScenarios(seed, is_tracing), result);
  }
  if (seed % kSeedsPerBackupScenario == 2) {
    AddScenarioResult(RunBackupScenario(seed, is_tracing), result);
  }
  if (seed % kSeedsPerDamageScenario == 4) {
    AddScenarioResult(RunDiskCacheScenario(seed, is_tracing), result);
  }
  if (seed % kSeedsPerDamageScenario == 6) {
    AddScenarioResult(RunEngineScenario(seed, is_tracing), result);
  }
  if (seed % kSeedsPerBackupScenario == 7) {
    AddScenarioResult(RunTransferScenario(seed, is_tracing), result);
  }
  if (seed % kSeedsPerBackupScenario == 15) {
    AddScenarioResult(RunDropScenario(seed, is_tracing), result);
  }
  if (seed % kSeedsPerDamageScenario == 5) {
    AddScenarioResult(RunOperationIdScenario(seed, is_tracing), result);
  }
  if (seed % kSeedsPerDamageScenario == 3) {
    AddScenarioResult(RunUnsafeTakeoverScenario(seed, is_tracing), result);
  }
  if (seed % kSeedsPerDamageScenario == 1) {
    const SeedResult slots = RunZonalSlotScenario(seed, is_tracing);
    result.violations.insert(result.violations.end(), slots.violations.begin(),
                             slots.violations.end());
  }
  if (seed % kSeedsPerDamageScenario == 2) {
    std::ranges::copy(RunGatewaySimulation(seed).violations, std::back_inserter(result.violations));
  }
  return result;
}

// Appends the seeds of "N" or "FIRST..LAST".
void AppendSeeds(const std::string& range, std::vector<uint64_t>& seeds) {
  const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits("..", 1));
  uint64_t first = 0;
  uint64_t last = 0;
  if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
      last < first || last - first >= kMaxSeedsPerRange) {
    throw CLI::ValidationError(
        "--seeds", fmt::format("{} is neither N nor FIRST..LAST with 1 to {} seeds", range,
                               kMaxSeedsPerRange));
  }
  for (uint64_t offset = 0; offset <= last - first; ++offset) {
    seeds.push_back(first + offset);
  }
}

int ReplaySeed(Scenario scenario, uint64_t seed, bool is_tracing, bool prints_counters) {
  std::setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);  // Keeps the trace if the process aborts.
  const SeedResult result = scenario(seed, is_tracing);
  for (const auto& [name, value] : result.counters) {
    if (prints_counters) {
      fmt::print("{:10} {}\n", value, name);
    }
  }
  for (const std::string& violation : result.violations) {
    fmt::print("violation: {}\n", violation);
  }
  fmt::print("seed {} {} after {:.1f} virtual seconds, digest {:08x}\n", seed,
             result.violations.empty() ? "passed" : "failed", result.virtual_seconds,
             result.digest);
  return result.violations.empty() ? 0 : 1;
}

int RunManySeeds(Scenario scenario, const std::vector<uint64_t>& seeds,
                 const RunnerOptions& options, bool prints_counters) {
  const RunSummary summary =
      RunSeeds(seeds, options, [&](uint64_t seed) { return scenario(seed, false); });
  for (const auto& [name, seed_count] : summary.reaching_seed_counts) {
    if (seed_count == 0 && std::ranges::count(kDamageCounters, name) == 0) {
      fmt::print("never reached: {}\n", name);
    } else if (prints_counters) {
      fmt::print("{:10} seeds reached {}\n", seed_count, name);
    }
  }
  fmt::print("{} seeds passed, {} failed, {:.1f} virtual hours\n", summary.passed_count,
             summary.failed_count, summary.virtual_seconds / 3600);
  return summary.failed_count == 0 ? 0 : 1;
}

int RunProgram(int argc, char** argv) {
  CLI::App app(
      "Runs deedstore nodes on virtual time, with a workload and faults drawn from a seed.");
  std::optional<uint64_t> seed;
  std::vector<std::string> ranges;
  std::vector<uint64_t> seeds;
  std::vector<std::string> feature_names;
  RunnerOptions options;
  bool is_tracing = false;
  Scenario scenario = RunAllScenarios;
  bool prints_counters = false;
  CLI::App* selection = app.add_option_group("Seeds")->require_option(1);
  CLI::Option* seed_option = selection->add_option("--seed", seed, "Replay one seed");
  selection->add_option("--seeds", ranges, "Run many seeds, each given as N or FIRST..LAST")
      ->each([&](const std::string& range) { AppendSeeds(range, seeds); });
  app.add_flag("--trace", is_tracing, "Print every call, fault and stored change")
      ->needs(seed_option);
  CLI::App* scenarios = app.add_option_group("Scenario")->require_option(0, 1);
  const auto add_scenario = [&](const char* flag, Scenario selected, std::string_view subject) {
    scenarios->add_flag_callback(
        flag, [&scenario, selected] { scenario = selected; },
        fmt::format("Run only the scenario of {}, for every seed", subject));
  };
  add_scenario("--combined", RunCombinedSimulation, "several workloads on one cluster");
  add_scenario("--damage", RunDamageScenarios, "damaged objects");
  add_scenario("--damaged-moves", RunMoveDamageScenario,
               "damage during a split, a join or an exchange");
  add_scenario("--backup", RunBackupScenario, "backups");
  add_scenario("--operation-ids", RunOperationIdScenario, "reused operation ids");
  add_scenario("--engine", RunEngineScenario, "properties, sequences and TTLs");
  add_scenario("--disk-cache", RunDiskCacheScenario, "the disk cache");
  add_scenario("--transfers", RunTransferScenario, "renamed and exchanged namespaces");
  add_scenario("--drops", RunDropScenario, "purges beside splits, joins and transfers");
  add_scenario("--races", RunRaceScenarios, "stale reads, late references and late read-backs");
  add_scenario("--unsafe-store", RunUnsafeTakeoverScenario, "a store that ignores conditions");
  add_scenario("--zonal-slots", RunZonalSlotScenario, "contended slots of a zonal log");
  scenarios
      ->add_option("--features", feature_names,
                   "Run only the main scenario, for the seeds that draw all of these features")
      ->delimiter(',')
      ->check(CLI::IsMember(ListFeatureNames()));
  app.add_flag("--counters", prints_counters, "Print every counter");
  app.add_option("--jobs", options.job_count, "Number of worker processes")
      ->check(CLI::Range(size_t{1}, kMaxJobCount))
      ->capture_default_str();
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  CLI11_PARSE(app, argc, argv);
  if (!feature_names.empty()) {
    scenario = RunSimulation;
    std::erase_if(seeds, [&](uint64_t each) { return !HasFeatures(each, feature_names); });
  }

  spdlog::stdout_logger_mt(kLoggerName);  // Keeps the warnings in order with the trace.
  spdlog::set_level(is_tracing ? spdlog::level::trace : spdlog::level::off);
  spdlog::set_pattern("            %l: %v");
  return seed ? ReplaySeed(scenario, *seed, is_tracing, prints_counters)
              : RunManySeeds(scenario, seeds, options, prints_counters);
}

}  // namespace
}  // namespace deed::sim

int main(int argc, char** argv) { return deed::sim::RunProgram(argc, argv); }
