#include "flow/link_monitor.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

// Records 100 calls a second, of which every `period`th one is delayed by `delay`.
double RunCalls(LinkMonitor& link, TimePoint& now, int period, Duration delay) {
  for (int index = 1; index <= 3000; ++index) {
    now += 10ms;
    link.RecordTransit(now, 2ms + (index % period == 0 ? delay : 0ms));
  }
  return link.GetHeadroom(now);
}

TEST(LinkMonitorTest, FallsWithTheShareOfDelayedCallsAndRecovers) {
  const FlowTuning tuning;
  LinkMonitor link(tuning);
  TimePoint now;
  EXPECT_EQ(RunCalls(link, now, 2, 3ms), 1);
  EXPECT_GT(RunCalls(link, now, 30, 20ms), 900.0 / 4096);
  EXPECT_LT(RunCalls(link, now, 3, 20ms), 128.0 / 4096);
  EXPECT_EQ(link.GetHeadroom(now + 20s), 1);
}

TEST(LinkMonitorTest, LongerPathBecomesTheBase) {
  const FlowTuning tuning;
  LinkMonitor link(tuning);
  TimePoint now;
  RunCalls(link, now, 1, 0ms);
  EXPECT_LT(RunCalls(link, now, 1, 20ms), 128.0 / 4096);
  for (int count = 0; count < 4; ++count) {
    RunCalls(link, now, 1, 20ms);
  }
  EXPECT_EQ(link.GetHeadroom(now), 1);
}

TEST(LinkMonitorTest, SlowLargeWritesShowCongestionUnlessSmallRequestsAreSlowToo) {
  constexpr size_t kLargeBytes = size_t{1} << 20;
  const FlowTuning tuning;
  LinkMonitor link(tuning);
  const auto record_requests = [&](Duration read_latency) {
    for (int count = 0; count < 64; ++count) {
      link.RecordRead(read_latency, 0);
      link.RecordWrite({}, 600ms, kLargeBytes);
    }
  };
  record_requests(25ms);
  EXPECT_EQ(link.GetState({}), LinkState::kCongested);
  EXPECT_GT(link.EstimateQueueDelay({}, kLargeBytes), 500ms);
  EXPECT_EQ(link.GetState(TimePoint(10s)), LinkState::kSpare);
  record_requests(250ms);
  EXPECT_EQ(link.GetState({}), LinkState::kSpare);
}

}  // namespace
}  // namespace deed
