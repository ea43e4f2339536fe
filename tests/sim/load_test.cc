#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/load/ledger.h"
#include "sim/load/metrics.h"
#include "sim/load/simulation.h"

namespace deed::sim::load {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

RunResult RunSmallSimulation(const std::string& fault) {
  return RunSimulation({.node_count = 3,
                        .warmup_s = 5,
                        .duration_s = 10,
                        .parts_per_second = 30,
                        .extra_table_count = 1,
                        .fault = fault,
                        .fault_duration_s = 3});
}

TEST(LoadSimulationTest, EveryOperationSettlesAfterFaultsThatEndProcesses) {
  for (const char* fault : {"kill", "restart_all", "rolling_restart", "dead_claimant"}) {
    const RunResult result = RunSmallSimulation(fault);
    EXPECT_THAT(result.violations, IsEmpty()) << fault;
    EXPECT_EQ(result.metrics.at("unresolved"), 0) << fault;
    EXPECT_GT(result.metrics.at("seals"), 0) << fault;
    EXPECT_GT(result.metrics.at("leader_moves"), 0) << fault;
  }
}

TEST(LoadSimulationTest, GuardedInsertsIntoASplitTableSurviveRacesAndSchemaChanges) {
  const RunResult result = RunSimulation({.node_count = 3,
                                          .warmup_s = 5,
                                          .duration_s = 10,
                                          .workload = {.shared_table_fraction = 1,
                                                       .partitions_per_table = 4,
                                                       .race_fraction = 0.2,
                                                       .guarded_insert_fraction = 0.5,
                                                       .schema_changes_per_second = 0.5},
                                          .parts_per_second = 60,
                                          .split_load = 20});
  EXPECT_THAT(result.violations, IsEmpty());
  EXPECT_EQ(result.metrics.at("unresolved"), 0);
  EXPECT_EQ(result.metrics.at("shared_shards"), 3);
  EXPECT_GT(result.metrics.at("goodput_fraction"), 0.9);
  EXPECT_GT(result.metrics.at("merge_p50_ms"), 0);
}

TEST(LoadMetricsTest, RecoveryEndsWithTheLastSlowPublishesOfHealthyCallers) {
  RunResult result = RunSmallSimulation("none");
  const auto compute_metrics = [&](double slow_start_s, double slow_end_s) {
    result.measurements.samples.clear();
    result.measurements.affected_nodes = {1};
    for (int index = 0; index < 1000; ++index) {
      const double start_s = index / 100.0;
      const bool is_slow = start_s >= slow_start_s && start_s < slow_end_s;
      result.measurements.samples.push_back({start_s, is_slow ? 2 : 0.125, 0});
      result.measurements.samples.push_back({start_s, kInfinity, 1});
    }
    return ComputeMetrics(result.parameters, result.measurements);
  };
  const Metrics metrics = compute_metrics(1, 2);
  EXPECT_EQ(metrics.at("recovery_s"), 2);
  EXPECT_EQ(metrics.at("publish_p50_ms"), 125);
  EXPECT_EQ(metrics.at("worst_window_p99_ms"), 2000);
  EXPECT_EQ(metrics.at("affected_publish_p50_ms"), kInfinity);
  EXPECT_EQ(compute_metrics(0, 0).at("recovery_s"), 0);
  EXPECT_EQ(compute_metrics(8, 9).at("recovery_s"), kInfinity);
}

class LedgerTest : public testing::Test {
 protected:
  LedgerTest() { RecordCommit("1"); }

  void RecordCommit(const std::string& version) {
    ledger_.RecordOutcome({Put{"table", "part", nullptr}},
                          {.kind = OutcomeKind::kCommitted, .parts = {{"table", "part", version}}},
                          /*is_race=*/true);
  }

  Ledger ledger_;
  const BoundName part_{"table", "part", "1"};
  const std::vector<Mutation> removal_ = {Remove{"table", "part"}};
};

TEST_F(LedgerTest, ReportsASecondOwner) {
  RecordCommit("2");
  EXPECT_THAT(ledger_.violations(), ElementsAre(HasSubstr("two owners")));
}

TEST_F(LedgerTest, PartMayBeAbsentOnlyOnceItsRemovalHasStarted) {
  for (int index = 0; index < 2; ++index) {
    ledger_.CheckResolve(part_, std::nullopt);
    ledger_.CheckListing("table", {});
    ledger_.RecordStart(removal_);
  }
  EXPECT_THAT(ledger_.violations(),
              ElementsAre(HasSubstr("resolved as absent"), HasSubstr("lacks 1")));
}

TEST_F(LedgerTest, RequireMayBeRefusedOnlyOnceAReplacementHasStarted) {
  const std::vector<Mutation> requirement = {Require{"table", "part", "1"}};
  const std::vector<Mutation> replacement = {Put{"table", "part", nullptr, "1"}};
  const Outcome refusal{.kind = OutcomeKind::kRefused, .reason = Reason::kVersionMismatch};
  ledger_.RecordOutcome(requirement, refusal, false);
  ledger_.RecordStart(replacement);
  ledger_.RecordOutcome(requirement, refusal, false);
  EXPECT_FALSE(ledger_.RequiresReplacedVersion(requirement));
  ledger_.RecordOutcome(
      replacement, {.kind = OutcomeKind::kCommitted, .parts = {{"table", "part", "2"}}}, false);
  EXPECT_TRUE(ledger_.RequiresReplacedVersion(requirement));
  EXPECT_THAT(ledger_.violations(), ElementsAre(HasSubstr("version_mismatch")));
}

TEST_F(LedgerTest, ReportsARefusedOrUndoneRemoval) {
  ledger_.RecordOutcome(removal_, {.kind = OutcomeKind::kRefused, .reason = Reason::kNotFound},
                        false);
  ledger_.RecordOutcome(removal_, {.kind = OutcomeKind::kCommitted}, false);
  ledger_.CheckListing("table", {{.name = "part", .version = "1"}});
  EXPECT_THAT(ledger_.violations(), ElementsAre(HasSubstr("refused"), HasSubstr("was removed")));
}

}  // namespace
}  // namespace deed::sim::load
