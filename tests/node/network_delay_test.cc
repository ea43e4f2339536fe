#include "peer/network_delay.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

TEST(NetworkDelayTest, RisesOnlyWithSeveralSlowPeersAndFades) {
  NetworkDelay delay;
  TimePoint now;
  for (int count = 0; count < 100; ++count) {
    delay.RecordPing(now += 10ms, "a", 3s);
  }
  EXPECT_LT(delay.Get(now), 40ms);
  for (int count = 0; count < 100; ++count) {
    delay.RecordPing(now += 10ms, count % 2 == 0 ? "b" : "c", 200ms);
  }
  EXPECT_GT(delay.Get(now), 180ms);
  EXPECT_EQ(delay.Get(now + 10s), 0s);
}

TEST(NetworkDelayTest, TailIsTheDelayThatTwoPeersHaveReached) {
  NetworkDelay delay;
  TimePoint now;
  delay.RecordLateReply(now += 10ms, "a", 3s);
  delay.RecordLateReply(now += 10ms, "a", 100ms);
  EXPECT_EQ(delay.GetTail(now), 0s);
  delay.RecordLateReply(now += 10ms, "b", 2s);
  EXPECT_EQ(delay.GetTail(now), 2s);
  delay.RecordLateReply(now += 9s, "c", 100ms);
  EXPECT_EQ(delay.GetTail(now), 2s);
  EXPECT_EQ(delay.GetTail(now + 1s), 0s);
}

}  // namespace
}  // namespace deed
