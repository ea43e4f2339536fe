#include "bench/bench.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <sstream>

#include "bench/report.h"
#include "history/json_lines.h"
#include "mock/mock_cluster.h"

namespace deed::bench {
namespace {

using testing::HasSubstr;

BenchOptions CreateOptions() {
  return {.workload = {.tables_per_node = 2, .race_fraction = 0.2, .read_back_fraction = 0.5},
          .parts_per_second = 300,
          .duration = 1s,
          .request_timeout = 60s,
          .thread_count = 2};
}

Json RunOnMock(const MockOptions& mock, BenchOptions options = CreateOptions()) {
  const MockCluster cluster(mock);
  options.node_urls = cluster.GetUrls();
  Result<BenchResult> result = RunBench(options, [] { return false; });
  if (!result.ok()) {
    ADD_FAILURE() << result.status().message();
    return {};
  }
  Json report = EncodeReport(*result);
  EXPECT_THAT(FormatReport(report), HasSubstr("violations"));
  report["is_successful"] = IsSuccessful(*result);
  return report;
}

TEST(BenchTest, ShardsOfOneRunOfferItsRateAndCheckTheirOwnNames) {
  const MockCluster cluster({});
  BenchOptions options = CreateOptions();
  options.node_urls = cluster.GetUrls();
  options.run_name = "run";
  options.loaded_node_count = 1;
  uint64_t offered_count = 0;
  for (; options.first_loaded_node < options.node_urls.size(); ++options.first_loaded_node) {
    const Result<BenchResult> result = RunBench(options, [] { return false; });
    ASSERT_TRUE(result.ok()) << result.status().message();
    EXPECT_TRUE(IsSuccessful(*result));
    offered_count += result->statistics.GetTotalCount(Counter::kOfferedPart);
  }
  EXPECT_NEAR(static_cast<double>(offered_count), options.parts_per_second, 60);
  EXPECT_THAT(RunBench(options, [] { return false; }).status().message(), HasSubstr("exceed"));
}

TEST(BenchTest, RetriesLostRepliesWithTheSameOperationId) {
  std::stringstream history;
  BenchOptions options = CreateOptions();
  options.history_file = &history;
  Json report = RunOnMock({.lost_reply_period = 5}, options);
  EXPECT_TRUE(report["is_successful"]) << report.dump(1);
  EXPECT_EQ(report["committed_part_count"], report["offered_part_count"]);
  EXPECT_EQ(report["verified_part_count"], report["surviving_part_count"]);
  for (const char* field : {"retry_count", "refused_count", "verified_part_count"}) {
    EXPECT_GT(report[field], 0) << field;
  }
  EXPECT_TRUE(report["dollars_per_million_parts"].is_null());
  uint64_t event_count = 0;
  ASSERT_TRUE(history::ReadJsonLines(history, [&](const auto&) { ++event_count; }).ok());
  EXPECT_EQ(report["event_count"], event_count);
}

TEST(BenchTest, ArrivalsDoNotWaitForAnswers) {
  const Json slow_report = RunOnMock({.latency = 300ms});
  EXPECT_EQ(slow_report["offered_part_count"], RunOnMock({})["offered_part_count"]);
  EXPECT_GE(slow_report["publish_p50_ms"], 300);
}

TEST(BenchTest, RateChangesApplyOnlyDuringTheirPeriods) {
  BenchOptions options = CreateOptions();
  options.rate_changes = {{0, 0.25, 0}, {0.5, 0.5, 3}};
  EXPECT_NEAR(RunOnMock({}, options)["offered_part_count"], 300 * (0.25 + (0.5 * 3)), 70);
}

TEST(ReportTest, FindsTheWorstWindowAndASaturatedGenerator) {
  const TimePoint now = std::chrono::steady_clock::now();
  BenchResult result{.duration_s = 12,
                     .statistics = Statistics({now, now, now + 12s, now + 12s, now + 12s}),
                     .store_samples = std::vector<std::optional<StoreSample>>(13)};
  const auto set_latencies = [&](size_t second, Latency kind, float latency_ms) {
    result.statistics.GetSeconds()[second].latencies_ms[std::to_underlying(kind)] = {latency_ms};
  };
  set_latencies(1, Latency::kPublish, 100);
  set_latencies(7, Latency::kPublish, 900);
  set_latencies(1, Latency::kGeneratorLag, 50);
  Json report = EncodeReport(result);
  EXPECT_EQ(report["publish_window_p99_ms"], Json({100, 100, nullptr, 900, 900, 900, 900, 900}));
  EXPECT_EQ(report["publish_worst_window_p99_ms"], 900);
  EXPECT_EQ(report["is_valid"], true);
  set_latencies(2, Latency::kGeneratorLag, 51);
  report = EncodeReport(result);
  EXPECT_EQ(report["is_valid"], false);
  EXPECT_THAT(FormatReport(report), HasSubstr("INVALID RUN"));
}

TEST(BenchTest, ShedsArrivalsBeyondThePendingLimit) {
  BenchOptions options = CreateOptions();
  options.max_pending_count = 10;
  options.max_verified_part_count = 3;
  Json report = RunOnMock({.latency = 300ms}, options);
  EXPECT_GT(report["shed_count"], 0);
  EXPECT_EQ(report["offered_part_count"],
            report["shed_count"].get<int>() + report["committed_part_count"].get<int>());
  EXPECT_LE(report["verified_part_count"], 3);
}

TEST(BenchTest, FailsOnAClusterThatGuessesAfterALostReply) {
  Json report = RunOnMock({.lost_reply_period = 5, .forgets_receipts = true});
  EXPECT_FALSE(report["is_successful"]);
  EXPECT_THAT(report["violations"].dump(), HasSubstr("visible_refusal"));
}

TEST(BenchTest, FailsOnOneFlippedBit) {
  Json report = RunOnMock({.corrupts_reads = true});
  EXPECT_FALSE(report["is_successful"]);
  EXPECT_EQ(report["violations"][0]["kind"], "wrong_bytes");
}

TEST(BenchTest, AbortsOpenOperationsAndFailsIfTheyStayUnresolved) {
  BenchOptions options = CreateOptions();
  options.parts_per_second = 20;
  options.settle_timeout = 12s;
  Json report = RunOnMock({.ignores_submits = true}, options);
  EXPECT_GE(report["aborted_count"], report["offered_part_count"]);
  EXPECT_TRUE(report["is_successful"]) << report.dump(1);
  options.settle_timeout = 1s;
  report = RunOnMock({.ignores_submits = true, .ignores_aborts = true}, options);
  EXPECT_GE(report["unresolved_count"], report["offered_part_count"]);
  EXPECT_FALSE(report["is_successful"]);
}

TEST(BenchTest, StopsWhenInterrupted) {
  const MockCluster cluster({.latency = 10ms});
  BenchOptions options = CreateOptions();
  options.node_urls = cluster.GetUrls();
  options.duration = 60min;
  int poll_count = 0;
  EXPECT_THAT(RunBench(options, [&] { return ++poll_count > 1; }).status().message(),
              HasSubstr("interrupted"));
}

}  // namespace
}  // namespace deed::bench
