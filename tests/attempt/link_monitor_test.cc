#include "flow/link_monitor.h"

#include <gtest/gtest.h>

#include <vector>

namespace deed {
namespace {

const FlowTuning kLinkTuning;
constexpr size_t kPayloadBytes = size_t{64} << 10;

// Records 100 calls a second, of which every `period`th one is delayed by `delay`.
double RunCalls(LinkMonitor& link, TimePoint& now, int period, Duration delay) {
  LinkMonitor::Path path(kLinkTuning);
  for (int index = 1; index <= 3000; ++index) {
    now += 10ms;
    link.RecordCall(now, path, 2ms + (index % period == 0 ? delay : 0ms), 0);
  }
  return link.GetHeadroom(now);
}

TEST(LinkMonitorTest, FallsWithTheShareOfDelayedCallsAndRecovers) {
  LinkMonitor link(kLinkTuning);
  TimePoint now;
  EXPECT_EQ(RunCalls(link, now, 2, 3ms), 1);
  EXPECT_GT(RunCalls(link, now, 30, 20ms), 900.0 / 4096);
  EXPECT_LT(RunCalls(link, now, 3, 20ms), 128.0 / 4096);
  EXPECT_EQ(link.GetHeadroom(now + 20s), 1);
}

TEST(LinkMonitorTest, OneCopyFitsUntilMostCallsWait) {
  LinkMonitor link(kLinkTuning);
  TimePoint now;
  EXPECT_GT(link.GetSpareTime(now), kLinkTuning.max_queue_delay);
  RunCalls(link, now, 3, 10ms);
  EXPECT_EQ(link.GetSpareTime(now), kLinkTuning.max_queue_delay);
  RunCalls(link, now, 1, 10ms);
  EXPECT_LT(link.GetSpareTime(now), 1ms);
}

TEST(LinkMonitorTest, DelayedCallsMakeOnlyALinkWithMuchTrafficBusy) {
  LinkMonitor link(kLinkTuning);
  TimePoint now;
  RunCalls(link, now, 5, 20ms);
  link.RecordWrite(now, 60ms, size_t{512} << 10);
  EXPECT_EQ(link.GetState(now), LinkState::kSpare);
  link.RecordWrite(now, 200ms, size_t{12} << 20);
  EXPECT_EQ(link.GetState(now), LinkState::kBusy);
}

TEST(LinkMonitorTest, LongerPathBecomesTheBase) {
  LinkMonitor link(kLinkTuning);
  TimePoint now;
  RunCalls(link, now, 1, 0ms);
  EXPECT_LT(RunCalls(link, now, 1, 20ms), 128.0 / 4096);
  for (int count = 0; count < 4; ++count) {
    RunCalls(link, now, 1, 20ms);
  }
  EXPECT_EQ(link.GetHeadroom(now), 1);
}

TEST(LinkMonitorTest, QueueIsStandingWhileMostCallsWait) {
  LinkMonitor link(kLinkTuning);
  TimePoint now;
  RunCalls(link, now, 3, 200ms);
  EXPECT_FALSE(link.HasStandingQueue(now));
  EXPECT_EQ(RunCalls(link, now, 1, 30ms), 0);
  EXPECT_TRUE(link.HasStandingQueue(now));
  EXPECT_FALSE(link.HasStandingQueue(now + 1s));
}

TEST(LinkMonitorTest, OnlyAStandingQueueOfAboutAStoreWriteCongestsAPath) {
  LinkMonitor link(kLinkTuning);
  LinkMonitor::Path path(kLinkTuning);
  const LinkMonitor::Path other_path(kLinkTuning);
  TimePoint now = TimePoint() + 1min;
  const auto is_congested_after = [&](Duration transit) {
    link.RecordCall(now += 200ms, path, transit, kPayloadBytes);
    return link.GetPathState(now, &path) == LinkState::kCongested;
  };
  for (const Duration transit : {1ms, 300ms, 1ms, 30ms, 30ms, 300ms}) {
    EXPECT_FALSE(is_congested_after(transit));
  }
  EXPECT_TRUE(is_congested_after(300ms));
  EXPECT_TRUE(is_congested_after(1ms));
  EXPECT_EQ(link.GetPathState(now, &other_path), LinkState::kSpare);
  EXPECT_EQ(link.GetPathState(now + 800ms, &path), LinkState::kSpare);
}

TEST(LinkMonitorTest, ConstantRoundTripIsNoQueue) {
  LinkMonitor link(kLinkTuning);
  LinkMonitor::Path path(kLinkTuning);
  for (TimePoint now = TimePoint() + 1min; now < TimePoint() + 2min; now += 1s) {
    link.RecordCall(now, path, 300ms, kPayloadBytes);
    EXPECT_EQ(link.GetPathState(now, &path), LinkState::kSpare);
  }
}

TEST(LinkMonitorTest, TailIsTheTransitThatTwoPeersHaveReached) {
  LinkMonitor link(kLinkTuning);
  std::vector paths(3, LinkMonitor::Path(kLinkTuning));
  TimePoint now;
  link.RecordCall(now += 10ms, paths[0], 3s, 0);
  link.RecordCall(now += 10ms, paths[0], 100ms, 0);
  EXPECT_EQ(link.GetTailTransit(now), 0s);
  link.RecordCall(now += 10ms, paths[1], 2s, 0);
  EXPECT_EQ(link.GetTailTransit(now), 2s);
  link.RecordCall(now += 9s, paths[2], 100ms, 0);
  EXPECT_EQ(link.GetTailTransit(now), 2s);
  EXPECT_EQ(link.GetTailTransit(now + 1s), 0s);
}

TEST(LinkMonitorTest, SlowLargeWritesShowCongestionUnlessSmallRequestsAreSlowToo) {
  constexpr size_t kLargeBytes = size_t{1} << 20;
  LinkMonitor link(kLinkTuning);
  const auto record_requests = [&](Duration read_latency) {
    for (int count = 0; count < 64; ++count) {
      link.RecordRead({}, read_latency, 0);
      link.RecordWrite({}, 600ms, kLargeBytes);
    }
  };
  record_requests(25ms);
  EXPECT_EQ(link.GetState({}), LinkState::kCongested);
  EXPECT_EQ(link.GetState(TimePoint(10s)), LinkState::kSpare);
  record_requests(250ms);
  EXPECT_EQ(link.GetState({}), LinkState::kSpare);
}

TEST(LinkMonitorTest, StoreHasAQueueOnlyIfNoReadIsFast) {
  LinkMonitor link(kLinkTuning);
  TimePoint now;
  // Records 100 reads a second, of which every `period`th one takes the usual 25 ms.
  const auto record_reads = [&](int count, int period) {
    for (int index = 1; index <= count; ++index) {
      link.RecordRead(now += 10ms, index % period == 0 ? 25ms : 200ms, 0);
    }
  };
  record_reads(100, 1);
  record_reads(300, 30);
  EXPECT_EQ(link.GetHeadroom(now), 1);
  record_reads(50, 100);
  EXPECT_TRUE(link.HasStandingQueue(now));
  EXPECT_EQ(link.GetHeadroom(now), 0);
  EXPECT_EQ(link.GetState(now), LinkState::kSpare);
  EXPECT_EQ(link.GetHeadroom(now + 5s), 0.25);
}

}  // namespace
}  // namespace deed
