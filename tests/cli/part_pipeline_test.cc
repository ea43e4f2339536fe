#include "cli/migration/part_pipeline.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

TEST(PartPipelineTest, SlowPartLargerThanTheWindowLeavesTheMinimum) {
  EXPECT_EQ(PartPipeline::ShrinkWindow(3'000'000, 1'000'000), 2'500'000);
  EXPECT_EQ(PartPipeline::ShrinkWindow(100'000, 1'000'000), 65'536);
}

}  // namespace
}  // namespace deed
