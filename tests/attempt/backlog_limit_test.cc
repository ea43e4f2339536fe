#include "flow/backlog_limit.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

// Returns the operations in flight after many round trips on a link that carries `capacity` of them
// within the target latency.
int ConvergeBacklogLimit(BacklogLimit& limit, int count, double capacity) {
  constexpr size_t kOperationBytes = size_t{64} << 10;
  for (int step = 0; step < 5000; ++step) {
    for (; limit.HasCapacity(); ++count) {
      limit.Acquire(kOperationBytes);
    }
    limit.Release(kOperationBytes, count-- / capacity);
  }
  return count;
}

TEST(BacklogLimitTest, FollowsTheCapacityAndKeepsItsMinimum) {
  const FlowTuning tuning;
  BacklogLimit limit(tuning);
  int count = ConvergeBacklogLimit(limit, 0, 200);
  EXPECT_NEAR(count, 200, 2);
  count = ConvergeBacklogLimit(limit, count, 20);
  EXPECT_NEAR(count, 20, 2);
  EXPECT_EQ(ConvergeBacklogLimit(limit, count, 0.1), 3);
  EXPECT_TRUE(limit.HasCapacity());
}

}  // namespace
}  // namespace deed
