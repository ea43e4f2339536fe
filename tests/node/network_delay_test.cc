#include "peer/network_delay.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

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
