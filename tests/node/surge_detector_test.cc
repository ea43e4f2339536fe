#include "placement/surge_detector.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

TEST(SurgeDetectorTest, ASurgeIsRecentUntilItsRateIsUsualOrItsBacklogHasEnded) {
  SurgeDetector detector;
  const auto is_recent_after = [&](Duration duration, uint64_t rate) {
    for (Duration time{}; time < duration; time += 100ms) {
      detector.AddSample(100ms, rate / 10);
    }
    return detector.IsRecent();
  };
  EXPECT_FALSE(is_recent_after(1s, 300));
  EXPECT_FALSE(is_recent_after(20s, 400));
  EXPECT_TRUE(is_recent_after(500ms, 2000));
  EXPECT_TRUE(is_recent_after(2s, 0));
  EXPECT_FALSE(is_recent_after(2s, 400));
  EXPECT_FALSE(is_recent_after(15s, 2000));
}

}  // namespace
}  // namespace deed
