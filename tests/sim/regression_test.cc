// Scenarios for bugs that seeds found. Unlike a seed, a scenario survives changes to the code.
#include <gtest/gtest.h>

#include "format/envelope.h"
#include "routing/evidence.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"

namespace deed::sim {
namespace {

Task<Result<Outcome>> PublishPart(SimNode& node, std::string name) {
  return node.Publish({"table", std::move(name), nullptr}, {{"file", "bytes"}});
}

TEST(RegressionTest, TakeoverSlowerThanTheClaimTimeoutEnds) {
  Cluster cluster;
  cluster.default_config().tuning.placement.claim_timeout = 50ms;
  SimNode& leader = cluster.StartNode("leader");
  ASSERT_EQ(leader.Run(PublishPart(leader, "first"))->kind, OutcomeKind::kCommitted);
  cluster.CrashNode(leader);
  const std::vector nodes = {&cluster.StartNode("a"), &cluster.StartNode("b"),
                             &cluster.StartNode("c")};
  std::vector<Future<Result<Outcome>>> outcomes;
  outcomes.reserve(nodes.size());
  for (SimNode* node : nodes) {
    outcomes.push_back(SpawnFuture(node->tasks(), PublishPart(*node, node->address())));
  }
  for (const Future<Result<Outcome>>& outcome : outcomes) {
    EXPECT_EQ(cluster.runtime().Run(outcome.Take())->kind, OutcomeKind::kCommitted);
  }
}

TEST(RegressionTest, LateSealInACollectedSlotIsNoCorruption) {
  Cluster cluster;
  SimNode& node = cluster.StartNode("node");
  const Result<Outcome> outcome = node.Run(PublishPart(node, "part"));
  const Result<Part> part = node.Run(node.core().Resolve({"table", "part"}));
  ASSERT_TRUE(part.ok());
  ASSERT_EQ(node.Run(node.core().Commit({{Remove{"table", "part"}}}))->kind,
            OutcomeKind::kCommitted);
  const std::string key = outcome->evidence.value_or(Evidence()).segment_key;
  ASSERT_TRUE(
      cluster.server().objects().Overwrite(key, EncodeObject({ObjectKind::kSeal}, {})).ok());
  EXPECT_EQ(node.Run(node.ReadFiles(*part)).code(), StatusCode::kExpired);
  EXPECT_EQ(node.Run(VerifyEvidence(node.pool(), *outcome, node.runtime().GetTime() + 5s)).code(),
            StatusCode::kExpired);
}

TEST(RegressionTest, NodeWithASlowClockGetsIdsWellAboveTheHorizon) {
  Cluster cluster;
  cluster.default_config().options.pool_settings.receipt_retention = 10s;
  SimNode& leader = cluster.StartNode("leader");
  SimNode& follower = cluster.StartNode("follower");
  follower.runtime().ShiftWallClock(-60min);
  for (int index = 0; index < 30; ++index) {
    ASSERT_TRUE(leader.Run(PublishPart(leader, std::to_string(index))).ok());
    cluster.scheduler().RunFor(1s);
  }
  const Outcome outcome = *follower.Run(PublishPart(follower, "late"));
  ASSERT_EQ(outcome.kind, OutcomeKind::kCommitted);
  cluster.scheduler().RunFor(5s);
  EXPECT_TRUE(follower.Run(follower.core().WaitForOperation({"table", outcome.operation_id}))
                  ->evidence.has_value());
}

TEST(RegressionTest, IdFromTheFutureDoesNotKeepAnIdleNamespaceWriting) {
  Cluster cluster;
  cluster.default_config().options.pool_settings.receipt_retention = 10s;
  SimNode& leader = cluster.StartNode("leader");
  leader.runtime().ShiftWallClock(600min);
  ASSERT_EQ(leader.Run(PublishPart(leader, "part"))->kind, OutcomeKind::kCommitted);
  leader.runtime().ShiftWallClock(-600min);
  cluster.scheduler().RunFor(1min);
  EXPECT_LE(cluster.GetCounters().at("log.segments"), 2);
}

}  // namespace
}  // namespace deed::sim
