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

// Returns the time after which a thread that runs for `run_duration` and stops for `stop_duration`
// in turn has slowed down, or nullopt if it has not within a minute. It computes half of the time.
std::optional<Duration> GetDetectionTime(Duration run_duration, Duration stop_duration) {
  CongestionDetector detector(15ms);
  Duration time{};
  Duration cpu_time{};
  while (time < 1min) {
    for (Duration running{}; running < run_duration; running += 50ms) {
      const Duration lag = running + 50ms < run_duration ? 0ms : stop_duration;
      time += 50ms + lag;
      detector.AddSample(lag, 50ms + lag, 50, cpu_time += 25ms);
      if (detector.HasSlowedDown()) {
        return time;
      }
    }
  }
  return std::nullopt;
}

TEST(CongestionDetectorTest, FewLongPausesSlowAThreadDown) {
  EXPECT_LE(GetDetectionTime(250ms, 250ms).value_or(1min), 1500ms);
  EXPECT_LE(GetDetectionTime(500ms, 600ms).value_or(1min), 2500ms);
}

TEST(CongestionDetectorTest, RarePausesOfAnyLengthDoNot) {
  EXPECT_EQ(GetDetectionTime(1s, 150ms), std::nullopt);
  EXPECT_EQ(GetDetectionTime(3s, 500ms), std::nullopt);
  EXPECT_EQ(GetDetectionTime(5s, 20s), std::nullopt);
}

TEST(CongestionDetectorTest, CongestionOfAnyLengthEndsWithinASecond) {
  CongestionDetector detector(15ms);
  for (int count = 0; count < 1000; ++count) {
    detector.AddSample(200ms, 250ms, 50);
  }
  EXPECT_TRUE(detector.is_congested());
  for (int count = 0; count < 20; ++count) {
    detector.AddSample(0ms, 50ms, 50);
  }
  EXPECT_FALSE(detector.is_congested());
}

}  // namespace
}  // namespace deed
