#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "sim/gateway/gateway_simulation.h"

namespace deed {
namespace {

TEST(GatewaySimulationTest, RetriedWritesExecuteOnceAndGetNoFalseAnswer) {
  sim::GatewayReport total;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    const sim::GatewayReport report = sim::RunGatewaySimulation(seed);
    EXPECT_THAT(report.violations, testing::IsEmpty()) << "seed " << seed;
    total.repeated_commit_count += report.repeated_commit_count;
    total.withheld_refusal_count += report.withheld_refusal_count;
    total.refusal_count += report.refusal_count;
    total.checked_sequence_count += report.checked_sequence_count;
  }
  EXPECT_GT(total.repeated_commit_count, 0);
  EXPECT_GT(total.withheld_refusal_count, 0);
  EXPECT_GT(total.refusal_count, 0);
  EXPECT_GT(total.checked_sequence_count, 0);
}

}  // namespace
}  // namespace deed
