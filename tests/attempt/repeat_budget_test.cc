#include "attempt/repeat_budget.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

// Records 100 calls a second, of which every `period`th one is delayed by `delay`.
size_t RunCalls(RepeatBudget& budget, TimePoint& now, int period, Duration delay) {
  for (int index = 1; index <= 3000; ++index) {
    now += 10ms;
    budget.RecordTransit(now, 2ms + (index % period == 0 ? delay : 0ms));
  }
  return budget.GetBytes(now);
}

TEST(RepeatBudgetTest, FallsWithTheShareOfDelayedCallsAndRecovers) {
  RepeatBudget budget;
  TimePoint now;
  EXPECT_EQ(RunCalls(budget, now, 2, 3ms), RepeatBudget::kMaxBytes);
  EXPECT_GT(RunCalls(budget, now, 30, 20ms), size_t{900} << 10);
  EXPECT_LT(RunCalls(budget, now, 3, 20ms), size_t{128} << 10);
  EXPECT_EQ(budget.GetBytes(now + 20s), RepeatBudget::kMaxBytes);
}

TEST(RepeatBudgetTest, LongerPathBecomesTheBase) {
  RepeatBudget budget;
  TimePoint now;
  RunCalls(budget, now, 1, 0ms);
  EXPECT_LT(RunCalls(budget, now, 1, 20ms), size_t{128} << 10);
  for (int count = 0; count < 4; ++count) {
    RunCalls(budget, now, 1, 20ms);
  }
  EXPECT_EQ(budget.GetBytes(now), RepeatBudget::kMaxBytes);
}

}  // namespace
}  // namespace deed
