#include "library/memory_plan.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <string>

#include "library/cgroup_memory.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

std::optional<uint64_t> ReadLimitOfFiles(const std::map<std::string, std::string>& files) {
  const std::string root_directory = fmt::format("{}cgroup-{}", testing::TempDir(), getpid());
  for (const auto& [path, content] : files) {
    std::filesystem::create_directories(std::filesystem::path(root_directory + path).parent_path());
    std::ofstream(root_directory + path) << content << '\n';
  }
  const std::optional<uint64_t> limit_bytes = ReadCgroupMemoryLimit(root_directory);
  std::filesystem::remove_all(root_directory);
  return limit_bytes;
}

TEST(CgroupMemoryTest, FindsTheLeastLimitOfEitherVersion) {
  EXPECT_EQ(ReadLimitOfFiles({}), std::nullopt);
  EXPECT_EQ(
      ReadLimitOfFiles({{"/proc/self/cgroup", "0::/"}, {"/sys/fs/cgroup/memory.max", "5000"}}),
      5000);
  EXPECT_EQ(ReadLimitOfFiles({{"/proc/self/cgroup", "0::/a.slice/b:c"},
                              {"/sys/fs/cgroup/a.slice/memory.max", "7000"},
                              {"/sys/fs/cgroup/a.slice/b:c/memory.max", "max"},
                              {"/sys/fs/cgroup/a.slice/b:c/memory.high", "8000"}}),
            7000);
  EXPECT_EQ(ReadLimitOfFiles({{"/proc/self/cgroup", "5:cpu:/other\n4:memory:/docker/id\n0::/"},
                              {"/sys/fs/cgroup/memory/memory.limit_in_bytes", "6000"}}),
            6000);
  EXPECT_EQ(ReadLimitOfFiles({{"/proc/self/cgroup", "4:memory:/task/container"},
                              {"/sys/fs/cgroup/memory/memory.limit_in_bytes", "9000"},
                              {"/sys/fs/cgroup/memory/memory.stat",
                               "cache 1\nhierarchical_memory_limit 4000\ntotal_rss 2"}}),
            4000);
  EXPECT_EQ(
      ReadLimitOfFiles({{"/proc/self/cgroup", "4:memory:/"},
                        {"/sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712"}}),
      std::nullopt);
}

TEST(MemoryPlanTest, KeepsTheDefaultsUnlessTheCgroupIsSmall) {
  for (const auto available_bytes :
       {std::optional<uint64_t>(), std::optional<uint64_t>(8192 * kMiB)}) {
    const MemoryPlan plan = *PlanMemory({}, available_bytes);
    EXPECT_EQ(plan.buffer_limit_bytes, NodeOptions().buffer_limit_bytes);
    EXPECT_EQ(plan.cache_limit_bytes, NodeOptions().cache_limit_bytes);
    EXPECT_EQ(plan.catalog_limit_bytes, NodeOptions().catalog_limit_bytes);
    EXPECT_EQ(plan.max_overdraft_bytes, UINT64_MAX);
  }
  const MemoryPlan plan = *PlanMemory({}, 512 * kMiB);
  EXPECT_EQ(plan.memory_limit_bytes, 512 * kMiB);
  EXPECT_LT(plan.buffer_limit_bytes + plan.catalog_limit_bytes + plan.max_overdraft_bytes,
            300 * kMiB);
}

TEST(MemoryPlanTest, HonorsTheLimitsOfAnEarlierProgramInASmallCgroup) {
  const MemoryPlan plan = *PlanMemory(
      {.buffer_limit_bytes = 4096 * kMiB, .cache_limit_bytes = 2048 * kMiB}, 512 * kMiB);
  EXPECT_EQ(plan.buffer_limit_bytes, 4096 * kMiB);
  EXPECT_EQ(plan.cache_limit_bytes, 2048 * kMiB);
}

TEST(MemoryPlanTest, TakesASetCacheFromTheOtherBudgets) {
  const MemoryPlan plan = *PlanMemory(
      {.memory_limit_bytes = 6144 * kMiB, .cache_limit_bytes = 4096 * kMiB}, std::nullopt);
  EXPECT_EQ(plan.cache_limit_bytes, 4096 * kMiB);
  EXPECT_EQ(plan.buffer_limit_bytes, NodeOptions().buffer_limit_bytes);
}

using MemoryLimitTest = NodeFixture;

TEST_F(MemoryLimitTest, EmbeddedNodeDerivesTheLimitsThatAreNotSet) {
  options_.memory_limit_bytes = 512 * kMiB;
  options_.catalog_limit_bytes = 10 * kMiB;
  const NodeStatus status = *OpenNode()->GetStatus();
  EXPECT_EQ(status.catalog_limit_bytes, 10 * kMiB);
  EXPECT_LT(status.buffer_limit_bytes, 128 * kMiB);
  EXPECT_LT(status.cache_limit_bytes, status.buffer_limit_bytes);
}

}  // namespace
}  // namespace deed
