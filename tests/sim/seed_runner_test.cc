#include "sim/seed_runner.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <csignal>

#include "runtime/counters.h"

namespace deed::sim {
namespace {

SeedResult RunFailingSeed(uint64_t seed) {
  if (seed == 2) {
    std::raise(SIGKILL);
  }
  for (volatile bool is_looping = seed == 3; is_looping;) {
  }
  return {.violations = seed == 4 ? std::vector<std::string>{"cause"} : std::vector<std::string>{}};
}

TEST(SeedRunnerTest, CrashEndlessLoopAndViolationEachFailOnlyTheirSeed) {
  const std::array<uint64_t, 5> seeds = {1, 2, 3, 4, 5};
  testing::internal::CaptureStdout();
  const RunSummary summary =
      RunSeeds(seeds, {.job_count = 2, .seed_cpu_timeout_s = 1}, RunFailingSeed);
  EXPECT_THAT(
      testing::internal::GetCapturedStdout(),
      testing::AllOf(testing::HasSubstr("seed 2 failed"), testing::HasSubstr("seed 3 failed"),
                     testing::HasSubstr("seed 4 failed: cause")));
  EXPECT_EQ(summary.passed_count, 2);
  EXPECT_EQ(summary.failed_count, 3);
}

TEST(SeedRunnerTest, AttributesCountsByNameBesideAnUnregisteredCounter) {
  auto expected = Counters().GetAll();
  ASSERT_FALSE(expected.empty());
  expected.begin()->second = 1;
  SeedResult result{.counters = expected};
  result.counters["!unregistered"] = 0;
  const std::vector<uint64_t> seeds = {1};
  const RunSummary summary = RunSeeds(seeds, {.job_count = 1}, [&](uint64_t) { return result; });
  EXPECT_EQ(summary.reaching_seed_counts, expected);
}

}  // namespace
}  // namespace deed::sim
