// Scenarios for bugs that seeds found. Unlike a seed, a scenario survives changes to the code.
#include <gtest/gtest.h>

#include "format/envelope.h"
#include "gc/index_root.h"
#include "routing/outcomes/evidence.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/stored_message.h"

namespace deed::sim {
namespace {

Task<Result<Outcome>> PublishPart(SimNode& node, std::string name) {
  return node.Publish({"table", std::move(name), nullptr}, {{"file", "bytes"}});
}

TEST(RegressionTest, ConcurrentTakeoversEnd) {
  Cluster cluster;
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

TEST(RegressionTest, ExchangeStagesNoPartBeforeItsSegmentIsStored) {
  Cluster cluster;
  SimNode& source = cluster.StartNode("source");
  ASSERT_EQ(source.Run(PublishPart(source, "first"))->kind, OutcomeKind::kCommitted);
  SimNode& target = cluster.StartNode("target");
  ASSERT_EQ(target.Run(target.Publish({"target", "first", nullptr}, {{"file", "bytes"}}))->kind,
            OutcomeKind::kCommitted);
  const Transaction exchange{{ExchangeNamespaces{"table", "target"}}};
  // The first exchange binds an internal namespace, which the delay would hold back.
  ASSERT_EQ(target.Run(target.core().Commit(exchange))->kind, OutcomeKind::kCommitted);
  cluster.scheduler().RunFor(2s);
  std::vector<std::string> writers;  // Of the segments that add the part "late" under any prefix.
  cluster.server().SetObserver([&](const AppliedChange& change) {
    if (change.is_delete || DecodeTrailer(change.body)->kind != ObjectKind::kSegment) {
      return;
    }
    const auto segment = DecodeOrAbort<pb::Segment>(change.body);
    for (const pb::Change& logged : segment.changes()) {
      for (const pb::Part& part : logged.added()) {
        if (part.name().ends_with("late")) {
          writers.emplace_back(change.client);
        }
      }
    }
  });
  const TimePoint end_time = cluster.scheduler().GetTime() + 1s;
  source.store().SetInterceptor([&](const StoreEvent& event) {
    return event.method == StoreMethod::kPut && !event.is_reply
               ? std::max(end_time - cluster.scheduler().GetTime(), Duration::zero())
               : Duration::zero();
  });
  const auto publish = SpawnFuture(source.tasks(), PublishPart(source, "late"));
  cluster.scheduler().RunFor(10ms);
  EXPECT_EQ(target.Run(target.core().Commit(exchange))->kind, OutcomeKind::kCommitted);
  EXPECT_EQ(source.Run(publish.Take())->kind, OutcomeKind::kCommitted);
  ASSERT_GT(std::ranges::count(writers, "target"), 0);
  EXPECT_EQ(writers.front(), "source");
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

TEST(RegressionTest, SweepDoesNotListTheObjectsOfABacklogAgain) {
  constexpr size_t kOrphanCount = 200;
  Cluster cluster;
  cluster.default_config().options.collector = {
      .is_enabled = false, .interval = 1s, .retention = 0s};
  cluster.default_config().tuning.collector.max_round_entry_count = 10;
  // A round takes whole runs, so only short runs leave a backlog.
  cluster.default_config().tuning.collector.index.max_run_entry_count = 10;
  SimNode& node = cluster.StartNode("node");
  for (size_t index = 0; index < kOrphanCount; ++index) {
    const ObjectId orphan = ObjectId::ForPack(0, node.pool().CreateAttemptId());
    ASSERT_TRUE(cluster.server().objects().Overwrite(orphan.ToKey(), Cord("bytes")).ok());
  }
  uint64_t max_backlog = 0;
  for (int round = 0; round < 40; ++round) {
    const TimePoint deadline = node.runtime().GetTime() + 5min;
    ASSERT_TRUE(node.Run(node.core().RunCollector({}, deadline)).ok());
    const CommittedIndex index = *node.Run(ReadCommittedIndex(node.pool(), deadline));
    uint64_t backlog = 0;
    for (const pb::GarbageList& list : index.root->candidates()) {
      backlog += list.run().entry_count();
    }
    max_backlog = std::max(max_backlog, backlog);
  }
  EXPECT_GE(max_backlog, kOrphanCount);
  EXPECT_LE(max_backlog, kOrphanCount + 10);
  EXPECT_TRUE(cluster.server().objects().ListKeys("packs/").empty());
}

// A node whose receipts are kept for 10 s.
class ExpiredReceiptTest : public testing::Test {
 protected:
  SimNode& StartNode() {
    cluster_.default_config().options.pool_settings.receipt_retention = 10s;
    return cluster_.StartNode("node");
  }

  Put CreatePut(std::string name) {
    return {"table", std::move(name), *node_.Run(node_.StageFiles({{"file", "bytes"}}))};
  }

  Outcome Commit(Transaction transaction) {
    return *node_.Run(node_.core().Commit(std::move(transaction)));
  }

  Cluster cluster_;
  SimNode& node_ = StartNode();
};

TEST_F(ExpiredReceiptTest, OutcomeListsTheRemainingPartsByNameAndHasNoEvidence) {
  const Outcome outcome = Commit({{CreatePut("c"), CreatePut("b"), CreatePut("a")}});
  ASSERT_EQ(Commit({{Remove{"table", "b"}}}).kind, OutcomeKind::kCommitted);
  cluster_.scheduler().RunFor(1min);
  const Outcome late_outcome =
      *node_.Run(node_.core().WaitForOperation({"table", outcome.operation_id}));
  EXPECT_EQ(late_outcome.kind, OutcomeKind::kCommitted);
  EXPECT_FALSE(late_outcome.evidence.has_value());
  ASSERT_EQ(late_outcome.parts.size(), 2);
  EXPECT_EQ(late_outcome.parts[0].version, outcome.parts[2].version);
  EXPECT_EQ(late_outcome.parts[1].version, outcome.parts[0].version);
}

TEST_F(ExpiredReceiptTest, AbortOfALaterTryDoesNotRefuseACommittedOperation) {
  const uint64_t first_try_time_ms = node_.runtime().GetWallTimeMs();
  ASSERT_EQ(Commit({{CreatePut("part")}, OperationId::Derive(first_try_time_ms, "key")}).kind,
            OutcomeKind::kCommitted);
  ASSERT_EQ(Commit({{Remove{"table", "part"}}}).kind, OutcomeKind::kCommitted);
  cluster_.scheduler().RunFor(1min);
  const Result<Outcome> outcome = node_.Run(node_.core().AbortOperation(
      {.home_namespace = "table",
       .operation_id = OperationId::Derive(node_.runtime().GetWallTimeMs(), "key"),
       .min_try_time_ms = first_try_time_ms}));
  EXPECT_EQ(outcome->reason, Reason::kBelowHorizon);
}

}  // namespace
}  // namespace deed::sim
