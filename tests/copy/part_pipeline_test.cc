#include "copy/part_pipeline.h"

#include <gtest/gtest.h>

#include <vector>

#include "sim/world/scheduler.h"

namespace deed {
namespace {

constexpr uint64_t kLargePartBytes = uint64_t{8} << 20;

class PartPipelineTest : public testing::Test {
 protected:
  // Returns a job that takes `duration`, and reports `size` as its size.
  PartPipeline::Job CreateJob(uint64_t size, Duration duration) {
    return [=, this]() -> Task<Result<PartResult>> {
      started_sizes_.push_back(size);
      co_await Sleep(runtime_, duration);
      co_return PartResult{.is_copied = true, .size = size};
    };
  }

  sim::Scheduler scheduler_;
  sim::SimRuntime runtime_{scheduler_};
  std::vector<uint64_t> started_sizes_;
};

TEST_F(PartPipelineTest, SlowPartLargerThanTheWindowLeavesTheMinimum) {
  EXPECT_EQ(PartPipeline::ShrinkWindow(3'000'000, 1'000'000), 2'500'000);
  EXPECT_EQ(PartPipeline::ShrinkWindow(100'000, 1'000'000), 65'536);
}

TEST_F(PartPipelineTest, ResultsHaveTheOrderOfTheJobs) {
  std::vector<uint64_t> result_sizes;
  const auto record_result = [&](Result<PartResult> result) -> Task<Status> {
    result_sizes.push_back(result->size);
    co_return Status();
  };
  PartPipeline pipeline(runtime_, {}, 30s, {.on_result = record_result});
  ASSERT_TRUE(runtime_.Run(pipeline.AddJob("slow", 1, CreateJob(1, 2s))).ok());
  ASSERT_TRUE(runtime_.Run(pipeline.AddJob("fast", 2, CreateJob(2, 1s))).ok());
  ASSERT_TRUE(runtime_.Run(pipeline.Finish()).ok());
  EXPECT_EQ(result_sizes, (std::vector<uint64_t>{1, 2}));
  EXPECT_EQ(scheduler_.GetElapsedTime(), 2s);
}

TEST_F(PartPipelineTest, SmallJobDoesNotOvertakeOneThatWaitsForMemory) {
  PartPipeline pipeline(runtime_, {.buffer_limit_bytes = 2 * kLargePartBytes}, 30s, {});
  const std::vector<uint64_t> sizes = {kLargePartBytes, 3 * kLargePartBytes, 1};
  for (const uint64_t size : sizes) {
    ASSERT_TRUE(runtime_.Run(pipeline.AddJob("part", size, CreateJob(size, 1s))).ok());
  }
  ASSERT_TRUE(runtime_.Run(pipeline.Finish()).ok());
  EXPECT_EQ(started_sizes_, sizes);
  EXPECT_EQ(scheduler_.GetElapsedTime(), 3s);
}

}  // namespace
}  // namespace deed
