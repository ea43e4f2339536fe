#include "placement/congestion_detector.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

// The timer is late from the first sample, so the detector has no usual rate.
bool IsSlowFromStart(uint64_t work_count, std::optional<Duration> cpu_time) {
  CongestionDetector detector(15ms);
  for (int count = 1; count <= 6; ++count) {
    EXPECT_FALSE(detector.HasSlowedDown());
    detector.AddSample(50ms, 100ms, work_count,
                       cpu_time.transform([&](Duration time) { return 60min + count * time; }));
  }
  EXPECT_TRUE(detector.is_congested());
  return detector.HasSlowedDown();
}

TEST(CongestionDetectorTest, TellsStarvedFromBusyWithoutAUsualRate) {
  EXPECT_TRUE(IsSlowFromStart(10, 5ms));
  EXPECT_TRUE(IsSlowFromStart(10, 10ms));
  EXPECT_FALSE(IsSlowFromStart(10, 90ms));
  EXPECT_FALSE(IsSlowFromStart(10, std::nullopt));
  EXPECT_FALSE(IsSlowFromStart(0, 5ms));
}

TEST(CongestionDetectorTest, ABurstAfterAnIdlePeriodIsNoStarvation) {
  CongestionDetector detector(15ms);
  for (int count = 0; count < 100; ++count) {
    detector.AddSample(0ms, 100ms, 0, 0ms);
  }
  for (int count = 1; count <= 6; ++count) {
    detector.AddSample(50ms, 100ms, 100, count * 30ms);
  }
  EXPECT_TRUE(detector.is_congested());
  EXPECT_FALSE(detector.HasSlowedDown());
}

}  // namespace
}  // namespace deed
