#include "runtime/stage_histograms.h"

#include <gtest/gtest.h>

#include "runtime/runtime.h"

namespace deed {
namespace {

size_t GetBucketIndex(Duration duration) {
  StageHistogram histogram;
  histogram.Add(duration);
  return histogram.bucket_counts.size() - 1;
}

TEST(StageHistogramTest, EachBucketIncludesItsUpperBound) {
  size_t index = 0;
  for (; StageHistogram::GetUpperBoundUs(index) <= StageHistogram::kMaxBoundUs; ++index) {
    const std::chrono::microseconds bound(StageHistogram::GetUpperBoundUs(index));
    EXPECT_EQ(GetBucketIndex(bound), index);
    EXPECT_EQ(GetBucketIndex(bound + Duration(1)), index + 1);
  }
  EXPECT_EQ(GetBucketIndex(-1ms), 0);
  EXPECT_EQ(GetBucketIndex(1000min), index);
}

}  // namespace
}  // namespace deed
