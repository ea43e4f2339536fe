#include "bench/workload.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <zstd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <set>
#include <sstream>

#include "bench/part_data.h"
#include "bench/statistics.h"
#include "bench/topology.h"

namespace deed::bench {
namespace {

TEST(WorkloadTest, ShippedWorkloadsAreValid) {
  int file_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(DEED_WORKLOAD_DIRECTORY)) {
    std::stringstream text;
    text << std::ifstream(entry.path()).rdbuf();
    EXPECT_EQ(ParseWorkload(text.str()).status().message(), "") << entry.path();
    ++file_count;
  }
  EXPECT_GT(file_count, 0);
}

TEST(WorkloadTest, ChangesOnlyTheGivenFields) {
  const Result<Workload> workload = ParseWorkload(R"({"race_fraction": 1, "files_per_part": 3})");
  ASSERT_TRUE(workload.ok());
  EXPECT_EQ(workload->race_fraction, 1);
  EXPECT_EQ(workload->files_per_part, 3);
  EXPECT_EQ(workload->merge_source_count, 8);
}

TEST(WorkloadTest, ErrorNamesTheFieldAndItsLimit) {
  const std::map<std::string, std::string> cases = {
      {R"({"rate": 1})", "unknown field \"rate\""},
      {R"({"race_fraction": 2})", "race_fraction must be a number from 0 to 1"},
      {R"({"files_per_part": 1.5})", "files_per_part must be an integer from 1 to 10000"},
      {R"({"merge_source_count": -1})", "merge_source_count must be an integer from 0"},
      {R"({"part_p99_bytes": 1})", "part_median_bytes (10240) exceeds part_p99_bytes (1)"},
      {"{", "malformed JSON"}};
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(ParseWorkload(text).status().message(), testing::HasSubstr(expected_message));
  }
}

TEST(TopologyTest, HasTheSharesAndWritersOfTheReferenceWorkload) {
  constexpr size_t kNodeCount = 30;
  constexpr int kSampleCount = 1'000'000;
  const Topology topology({}, kNodeCount, "", 1);
  std::vector<double> shares(topology.GetTableCount());
  std::vector<std::set<NodeIndex>> writers(shares.size());
  for (int index = 0; index < kSampleCount; ++index) {
    const Target target = topology.GetTarget(static_cast<double>(index) / kSampleCount);
    shares[std::to_underlying(target.table)] += 1.0 / kSampleCount;
    writers[std::to_underlying(target.table)].insert(target.node);
  }
  ASSERT_EQ(shares.size(), 1 + (10 * kNodeCount));
  EXPECT_NEAR(shares[0], 0.1, 1e-3);
  EXPECT_EQ(writers[0].size(), kNodeCount);
  EXPECT_NEAR(shares[1] / shares[10], 10, 0.1);
  std::set<size_t> writer_counts;
  for (const auto& table_writers : std::span(writers).subspan(1)) {
    writer_counts.insert(table_writers.size());
  }
  EXPECT_THAT(writer_counts, testing::ElementsAre(1, 2, 3, 4));
}

TEST(PartDataTest, ArchiveIsValidAndFollowsFromItsSeed) {
  for (const uint64_t size : {0, 1, 511, 512, 10'240, 3'000'001}) {
    const PartArchive archive = CreateArchive({1, size, 10});
    const Result<history::ContentDigest> digest = DigestArchive(archive.tar);
    ASSERT_TRUE(digest.ok()) << digest.status().message();
    EXPECT_EQ(*digest, archive.digest);
    EXPECT_EQ(CreateArchive({1, size, 10}).tar, archive.tar);
    EXPECT_EQ(CreateArchive({2, size, 10}).digest == archive.digest, size == 0);
  }
}

TEST(PartDataTest, PartsDoNotCompressEvenTogether) {
  constexpr uint64_t kSize = 200'000;
  const std::string bytes = std::string(CreateArchive({1, kSize, 10}).tar) +
                            std::string(CreateArchive({2, kSize, 10}).tar);
  std::string output(ZSTD_compressBound(bytes.size()), 0);
  EXPECT_GE(ZSTD_compress(output.data(), output.size(), bytes.data(), bytes.size(), 19), 2 * kSize);
}

TEST(StatisticsTest, QuantilesExcludeTheWarmupAndUseTheNearestRank) {
  const TimePoint start = std::chrono::steady_clock::now() - 2000s;
  Statistics statistics(
      {.load_start = start, .measure_start = start + 500ms, .load_end = start + 1001s});
  statistics.RecordLatency(Latency::kPublish, start);
  for (int second = 1; second <= 1001; ++second) {
    statistics.RecordLatency(Latency::kPublish, start + std::chrono::seconds(second));
  }
  Samples samples = statistics.GetMeasuredSamples();
  std::vector<float> sorted = samples.latencies_ms[std::to_underlying(Latency::kPublish)];
  ASSERT_EQ(sorted.size(), 1000);
  std::ranges::sort(sorted);
  EXPECT_EQ(samples.GetQuantileMs(Latency::kPublish, 0.99), sorted[989]);
  EXPECT_EQ(samples.GetQuantileMs(Latency::kPublish, 1), sorted[999]);
  EXPECT_EQ(samples.GetQuantileMs(Latency::kMerge, 0.5), std::nullopt);
}

}  // namespace
}  // namespace deed::bench
