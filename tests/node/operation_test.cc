#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class OperationTest : public ::testing::Test {
 public:
  void SetLogFaults(FaultSettings faults) {
    faults.key_prefix = "logs/";
    faults.methods = {StoreMethod::kPut};
    cluster.server().SetFaults({faults});
  }

  sim::Cluster cluster;
  sim::SimNode& leader = cluster.StartNode("leader");
  sim::SimNode& peer = cluster.StartNode("peer");
  Outcome first_outcome = Publish(leader, "table", "first");
};

TEST_F(OperationTest, OwnAppendThatLostItsReplyCommitsAndTheLogStaysOpen) {
  const std::string log_id = leader.core().GetStatus().log_id;
  SetLogFaults({.drop_reply = 1});
  EXPECT_THAT(Publish(leader, "table", "second"), IsCommitted());
  EXPECT_THAT(Publish(leader, "table", "third"), IsCommitted());
  EXPECT_EQ(leader.core().GetStatus().log_id, log_id);
  EXPECT_GE(cluster.GetCounters()["attempt.committed_by_read_back"], 2);
}

TEST_F(OperationTest, OneOfTwoWritersOfIdenticalBytesOwnsANewNamespaceAndName) {
  cluster.server().SetFaults({{.methods = {StoreMethod::kPut}, .drop_reply = 1}});
  const auto race = [](sim::SimNode& node) {
    return SpawnFuture(node.tasks(), node.Publish({"new", "part", {}}, {{"data.bin", "same"}}));
  };
  const auto first = race(leader);
  const auto second = race(peer);
  ASSERT_TRUE(
      cluster.scheduler().RunUntil([&] { return first.IsReady() && second.IsReady(); }, 1min));
  const bool has_first_won = first.Get()->kind == OutcomeKind::kCommitted;
  EXPECT_THAT(*(has_first_won ? first : second).Get(), IsCommitted());
  EXPECT_THAT(*(has_first_won ? second : first).Get(), IsRefused(Reason::kAlreadyExists));
  EXPECT_EQ(peer.Run(peer.core().Resolve({"new", "part"}))->info.owner,
            has_first_won ? "leader" : "peer");
}

TEST_F(OperationTest, WriteThatLandsLongAfterItsReadBackIsUnresolvedThenCommitted) {
  SetLogFaults({.late_apply = 1, .late_apply_ms = 20'000});
  const Outcome outcome = Commit(leader, {{CreatePut(leader, "table", "late")}, {}, 2s});
  EXPECT_EQ(outcome.kind, OutcomeKind::kUnresolved);
  EXPECT_GT(cluster.GetCounters()["attempt.read_back_absent"], 0);
  EXPECT_THAT(*peer.Run(peer.core().WaitForOperation({"table", outcome.operation_id, 1min})),
              IsCommitted());
}

TEST_F(OperationTest, RetryAfterACrashReturnsTheOriginalOutcome) {
  cluster.CrashNode(leader);
  const Outcome retry =
      Commit(peer, {{CreatePut(peer, "table", "first")}, first_outcome.operation_id});
  ASSERT_THAT(retry, IsCommitted());
  EXPECT_EQ(retry.parts[0].version, first_outcome.parts[0].version);
  EXPECT_EQ(retry.evidence->attempt_id, first_outcome.evidence->attempt_id);
  EXPECT_THAT(Commit(peer, {{Put{"table", "first", nullptr}}, first_outcome.operation_id}),
              IsCommitted());
}

TEST_F(OperationTest, OperationIdWithOtherContentIsAnError) {
  for (const Put& put :
       {CreatePut(peer, "table", "first", "other"), CreatePut(peer, "table", "x")}) {
    EXPECT_EQ(peer.Run(peer.core().Commit({{put}, first_outcome.operation_id})).code(),
              StatusCode::kOperationIdReused);
  }
  EXPECT_THAT(ListNames(peer, "table"), ElementsAre("first"));
}

TEST_F(OperationTest, DuplicateCannotCommitAfterAnAbortOrARefusal) {
  const OperationId aborted_id = peer.core().CreateOperationId();
  EXPECT_THAT(*peer.Run(peer.core().AbortOperation({"table", aborted_id})),
              IsRefused(Reason::kAborted));
  EXPECT_THAT(Commit(leader, {{CreatePut(leader, "table", "x")}, aborted_id}),
              IsRefused(Reason::kAborted));

  const Outcome refused = Publish(peer, "table", "first");
  EXPECT_THAT(Commit(peer, {{Remove{"table", "first"}}}), IsCommitted());
  EXPECT_THAT(Commit(peer, {{CreatePut(peer, "table", "first")}, refused.operation_id}),
              IsRefused(Reason::kAlreadyExists));
}

TEST_F(OperationTest, RenameAcrossLeadersCompletesOnceOrLeavesTheSource) {
  ASSERT_THAT(Publish(peer, "other", "taken"), IsCommitted());
  EXPECT_THAT(Commit(peer, {{Rename{"table", "first", "taken", "other"}}}),
              IsRefused(Reason::kAlreadyExists));
  EXPECT_THAT(ListNames(leader, "table"), ElementsAre("first"));
  EXPECT_THAT(Commit(leader, {{Rename{"table", "first", "moved", "other"}}}), IsCommitted());
  EXPECT_THAT(ListNames(leader, "table"), IsEmpty());
  EXPECT_THAT(ListNames(leader, "other"), ElementsAre("moved", "taken"));
  EXPECT_EQ(cluster.GetCounters()["log.seals_created"], 0);
}

TEST(LargeRecordTest, OtherNamespaceCommitsWhileTheRecordIsPlanned) {
  sim::Cluster cluster({.latency = kExpressLatency});
  cluster.default_config().runtime.max_offload_delay = 10s;
  cluster.default_config().tuning.leader.max_parts_per_change = 2;
  sim::SimNode& node = cluster.StartNode("node");
  for (const std::string name : {"a", "b", "c"}) {
    ASSERT_THAT(Publish(node, "table", name), IsCommitted());
  }
  ASSERT_THAT(Publish(node, "other", "first"), IsCommitted());
  const BackgroundLoad load(node, "other");
  const TimePoint start_time = node.runtime().GetTime();
  ASSERT_THAT(Commit(node, {{Snapshot{"table", "backup"}}}), IsCommitted());
  ASSERT_THAT(Commit(node, {{Drop{"table"}}}), IsCommitted());
  EXPECT_GT(node.runtime().GetTime() - start_time, 2s);
  EXPECT_LT(load.max_latency(), 200ms);
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_THAT(ListNames(node, "backup"), ElementsAre("a", "b", "c"));
}

TEST_F(OperationTest, LargeSnapshotAndDropSurviveATakeover) {
  Transaction transaction;
  for (int index = 0; index < 2500; ++index) {
    transaction.mutations.emplace_back(Clone{"table", "first", std::to_string(index)});
  }
  ASSERT_THAT(Commit(leader, transaction), IsCommitted());
  ASSERT_THAT(Commit(peer, {{Snapshot{"table", "backup"}}}), IsCommitted());
  ASSERT_THAT(Commit(peer, {{Drop{"table"}}}), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.large_appends"], 2);  // The drop is deferred.
  transaction = {};
  cluster.CrashNode(leader);
  cluster.CrashNode(peer);
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  EXPECT_THAT(ListNames(reader, "table"), IsEmpty());
  EXPECT_EQ(ListNames(reader, "backup").size(), 2501);
}

TEST_F(OperationTest, ReplacedVersionIsReadableAfterATakeoverUntilRetentionEnds) {
  ASSERT_THAT(Commit(peer, {{Remove{"table", "first"}}}), IsCommitted());
  cluster.CrashNode(leader);
  const PartRequest request{"table", "first", first_outcome.parts[0].version};
  const CollectorOptions collector;
  cluster.scheduler().RunFor(collector.retention - 1s);
  EXPECT_EQ(peer.Run(peer.Fetch(request))->at("data.bin"), "content");
  // One round seals the log after 15 s without progress, and the next one condemns its segment.
  cluster.scheduler().RunFor(2 * collector.interval + 17s);
  EXPECT_EQ(peer.Run(peer.Fetch(request)).code(), StatusCode::kExpired);
}

TEST_F(OperationTest, ReplacedVersionIsReadableAfterATakeoverByANodeWhoseClockIsAhead) {
  peer.runtime().ShiftWallClock(10min);
  ASSERT_THAT(Commit(leader, {{Remove{"table", "first"}}}), IsCommitted());
  cluster.CrashNode(leader);
  ASSERT_THAT(Publish(peer, "table", "second"), IsCommitted());
  cluster.scheduler().RunFor(7min);
  const PartRequest request{"table", "first", first_outcome.parts[0].version};
  EXPECT_EQ(peer.Run(peer.Fetch(request)).code(), StatusCode::kOk);
}

TEST_F(OperationTest, ReplacedVersionIsReadableAfterAForwardJumpOfTheLeadersClock) {
  cluster.scheduler().RunFor(10min);  // Ends the allowance for the clocks of earlier leaders.
  ASSERT_THAT(Commit(leader, {{Remove{"table", "first"}}}), IsCommitted());
  leader.runtime().ShiftWallClock(60min);
  cluster.scheduler().RunFor(7min);
  const PartRequest request{"table", "first", first_outcome.parts[0].version};
  EXPECT_EQ(peer.Run(peer.Fetch(request)).code(), StatusCode::kOk);
  cluster.scheduler().RunFor(2min);
  EXPECT_EQ(peer.Run(peer.Fetch(request)).code(), StatusCode::kExpired);
}

TEST_F(OperationTest, VersionThatWasReplacedDuringABriefBackwardClockJumpIsReadable) {
  cluster.scheduler().RunFor(20min);  // Ends the allowance for the clocks of earlier leaders.
  const uint64_t retention_ms = NodeOptions().collector.retention.count();
  const Duration jump = std::chrono::milliseconds(retention_ms) + 1min;
  const OperationId id = leader.core().CreateOperationId();
  leader.runtime().ShiftWallClock(-jump);
  const Future<Result<Outcome>> outcome =
      SpawnFuture(leader.tasks(), leader.core().Commit({{Remove{"table", "first"}}, id}));
  cluster.scheduler().RunFor(1us);
  leader.runtime().ShiftWallClock(jump);
  ASSERT_THAT(ExpectOutcome(leader.Run(outcome.Take())), IsCommitted());
  const PartRequest request{"table", "first", first_outcome.parts[0].version};
  EXPECT_EQ(peer.Run(peer.Fetch(request)).code(), StatusCode::kOk);
}

TEST_F(OperationTest, ReplacedVersionIsReadableForTheGreatestRetentionOfTheServers) {
  cluster.default_config().options.collector.retention = 0s;
  sim::SimNode& other_leader = cluster.StartNode("other-leader");
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  const Outcome outcome = Publish(other_leader, "other", "part");
  cluster.scheduler().RunFor(2min);  // A round stores the servers' retention period.
  ASSERT_THAT(Commit(other_leader, {{Remove{"other", "part"}}}), IsCommitted());
  cluster.scheduler().RunFor(7min);
  const PartRequest request{"other", "part", outcome.parts[0].version};
  EXPECT_EQ(peer.Run(peer.Fetch(request)).code(), StatusCode::kOk);
  EXPECT_EQ(reader.Run(reader.Fetch(request)).code(), StatusCode::kOk);
}

TEST(ReceiptRetentionTest, ReceiptOutlivesAnOutageAndThenFallsBelowTheHorizon) {
  sim::Cluster cluster;
  cluster.default_config().options.pool_settings.receipt_retention = 15min;
  ASSERT_THAT(Publish(cluster.StartNode("leader"), "table", "first"), IsCommitted());
  sim::SimNode& peer = cluster.StartNode("peer");
  const Outcome removal = Commit(peer, {{Remove{"table", "first"}}});
  const auto retry = [&] {
    return Commit(peer, {{Remove{"table", "first"}}, removal.operation_id});
  };
  cluster.server().SetFaults({{.error_before_apply = 1, .read_error = 1}});
  cluster.scheduler().RunFor(30min);
  cluster.server().SetFaults({});
  cluster.scheduler().RunFor(14min);
  EXPECT_THAT(retry(), IsCommitted());
  cluster.scheduler().RunFor(10min);
  ASSERT_THAT(Publish(peer, "table", "first"), IsCommitted());
  EXPECT_EQ(retry().reason, Reason::kBelowHorizon);
  EXPECT_THAT(ListNames(peer, "table"), ElementsAre("first"));
}

// The collector's rounds cost about 0.8 requests a second, which the nodes of a pool share.
TEST_F(OperationTest, TenIdleNodesSendAtMostOneRequestPerSecondEach) {
  for (int index = 2; index < 10; ++index) {
    cluster.StartNode(std::to_string(index));
  }
  const auto count_requests = [&] {
    const StoreCounters counters = cluster.server().GetCounters();
    return counters.GetRequestCount(StoreMethod::kGet) +
           counters.GetRequestCount(StoreMethod::kPut) +
           counters.GetRequestCount(StoreMethod::kList);
  };
  cluster.scheduler().RunFor(10s);
  const uint64_t start_count = count_requests();
  cluster.scheduler().RunFor(600s);
  EXPECT_LE(count_requests() - start_count, 10 * 600);
}

}  // namespace
}  // namespace deed
