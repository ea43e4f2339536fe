// The loss of the last segments of a log, which only running nodes know of (S97).
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

class LostEndTest : public ::testing::Test, public RepairCluster {
 protected:
  LostEndTest() { EXPECT_THAT(Publish(writer_, "table", "intact"), IsCommitted()); }

  sim::SimNode& StartWriter() {
    const Duration delay =
        std::exchange(GetConfig().tuning.leader.adoption_checkpoint_delay, 60min);
    sim::SimNode& writer = cluster.StartNode("writer");
    GetConfig().tuning.leader.adoption_checkpoint_delay = delay;
    return writer;
  }

  void CrashAndLoseAllButTheFirstSegment() {
    cluster.CrashNode(writer_);
    RunFor(1s);
    const std::vector<std::string> keys = ListSegments(log_);
    DeleteObjects({keys.begin() + 1, keys.end()});
  }

  void PublishThroughWitnessAndLoseIt() {
    EXPECT_THAT(Publish(cluster.StartNode("witness"), "table", "lost"), IsCommitted());
    CrashAndLoseAllButTheFirstSegment();
  }

  static StatusCode ResolveLostPart(sim::SimNode& node) {
    return node.Run(node.core().Resolve({"table", "lost"})).code();
  }

  void ExpectRepairListsTheLoss() {
    const RepairReport report = Repair(kDiscard);
    EXPECT_THAT(report.losses, testing::Not(testing::IsEmpty()));
    EXPECT_THAT(FindProblems(), testing::IsEmpty());
  }

  sim::SimNode& writer_ = StartWriter();
  const LogId log_ = GetLog(writer_);
};

TEST_F(LostEndTest, CallerReportsTheLossUntilADiscard) {
  sim::SimNode& caller = cluster.StartNode("caller", NodeMode::kTransient);
  EXPECT_THAT(Publish(caller, "table", "lost"), IsCommitted());
  CrashAndLoseAllButTheFirstSegment();
  EXPECT_EQ(Publish(caller, "table", "lost", "second owner").kind, OutcomeKind::kUnresolved);
  EXPECT_EQ(ResolveLostPart(caller), StatusCode::kCorrupt);
  EXPECT_EQ(ResolveLostPart(cluster.StartNode("reader", NodeMode::kReadOnly)),
            StatusCode::kCorrupt);
  ExpectRepairListsTheLoss();
  EXPECT_THAT(Publish(caller, "table", "later"), IsCommitted());
  EXPECT_THAT(ListNames(caller, "table"), testing::IsSupersetOf({"intact", "later"}));
}

TEST_F(LostEndTest, CommandAsksTheWitnessesBeforeItSeals) {
  PublishThroughWitnessAndLoseIt();
  sim::SimNode& command = cluster.StartNode("command", NodeMode::kTransient);
  EXPECT_EQ(Publish(command, "table", "lost", "second owner").kind, OutcomeKind::kUnresolved);
  ExpectRepairListsTheLoss();
}

// The parameter exchanges the addresses of two servers, which select the successor.
class SlowWitnessTest : public LostEndTest, public ::testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(LostEnd, SlowWitnessTest, ::testing::Bool());

// Both servers have heard from the writer, but only the second has heard of the lost segment.
TEST_P(SlowWitnessTest, SuccessorWaitsForItsAnswerBeforeItSeals) {
  sim::SimNode& first = cluster.StartNode(GetParam() ? "a" : "b");
  sim::SimNode& second = cluster.StartNode(GetParam() ? "b" : "a");
  sim::SimNode& third = cluster.StartNode("c");
  cluster.server().SetFaults({{.latency_multiplier = 0.01}});
  for (int count = 0; count < 100; ++count) {  // The time of a seal follows the measured latency.
    ASSERT_THAT(Publish(first, "first", std::to_string(count)), IsCommitted());
    ASSERT_THAT(Publish(third, "third", std::to_string(count)), IsCommitted());
  }
  RunFor(10s);
  EXPECT_THAT(Publish(first, "table", "earlier"), IsCommitted());
  EXPECT_THAT(Publish(second, "table", "later"), IsCommitted());
  RunFor(10s);
  const std::vector<std::string> keys = ListSegments(log_);
  EXPECT_THAT(Publish(second, "table", "lost"), IsCommitted());
  cluster.CrashNode(writer_);
  std::vector<std::string> lost_keys = ListSegments(log_);
  std::erase_if(lost_keys, [&](const std::string& key) { return key <= keys.back(); });
  DeleteObjects(lost_keys);
  ASSERT_LT(first.pool().guard->GetAcknowledgedPosition(log_),
            second.pool().guard->GetAcknowledgedPosition(log_));
  const auto outcome = SpawnFuture(
      first.tasks(),
      first.core().Commit(
          {{Put{.namespace_name = "table", .name = "lost", .upload = {}, .is_empty = true}}}));
  second.runtime().PauseMachine();
  RunFor(200ms);
  second.runtime().Resume();
  EXPECT_EQ(first.Run(outcome.Take())->kind, OutcomeKind::kUnresolved);
  ExpectRepairListsTheLoss();
}

// Only one of 64 servers has heard of the lost segment. The parameter is its index.
class SoleWitnessTest : public LostEndTest, public ::testing::WithParamInterface<size_t> {
 protected:
  SoleWitnessTest() {
    for (size_t index = 0; index < servers_.size(); ++index) {
      servers_[index] = &cluster.StartNode(fmt::format("server-{}", index));
    }
    EXPECT_THAT(Publish(*servers_.back(), "table", "earlier"), IsCommitted());
    RunFor(20s);
    const std::vector<std::string> keys = ListSegments(log_);
    EXPECT_THAT(Publish(*servers_[GetParam()], "table", "lost"), IsCommitted());
    cluster.CrashNode(writer_);
    std::vector<std::string> lost_keys = ListSegments(log_);
    std::erase_if(lost_keys, [&](const std::string& key) { return key <= keys.back(); });
    DeleteObjects(lost_keys);
  }

  static OutcomeKind PublishSecondOwner(sim::SimNode& node) {
    return Commit(
               node,
               {{Put{.namespace_name = "table", .name = "lost", .upload = {}, .is_empty = true}}})
        .kind;
  }

  std::vector<sim::SimNode*> servers_{64};
};

INSTANTIATE_TEST_SUITE_P(LostEnd, SoleWitnessTest, ::testing::Values(0, 20, 40));

TEST_P(SoleWitnessTest, SuccessorAsksAllServersBeforeItSeals) {
  EXPECT_EQ(PublishSecondOwner(*servers_.back()), OutcomeKind::kUnresolved);
}

TEST_P(SoleWitnessTest, RestartedWriterAsksAllServersBeforeItSeals) {
  EXPECT_EQ(PublishSecondOwner(cluster.StartNode("writer")), OutcomeKind::kUnresolved);
}

TEST_F(LostEndTest, CommandAsksTheWitnessesBeforeItReadsTheStore) {
  PublishThroughWitnessAndLoseIt();
  EXPECT_EQ(ResolveLostPart(cluster.StartNode("command", NodeMode::kTransient)),
            StatusCode::kCorrupt);
}

TEST_F(LostEndTest, RestartedWriterAsksTheWitnessesBeforeItSeals) {
  PublishThroughWitnessAndLoseIt();
  sim::SimNode& writer = cluster.StartNode("writer");
  RunFor(5s);
  EXPECT_EQ(Publish(writer, "table", "lost", "second owner").kind, OutcomeKind::kUnresolved);
  ExpectRepairListsTheLoss();
}

TEST_F(LostEndTest, CollectorOfACommandAsksTheWitnessesBeforeItSeals) {
  PublishThroughWitnessAndLoseIt();
  sim::SimNode& command = cluster.StartNode("command", NodeMode::kTransient);
  std::ignore = command.Run(command.core().RunCollector({}, command.runtime().GetTime() + 5min));
  EXPECT_THAT(FindProblems(), testing::Contains(testing::HasSubstr("segment is missing")));
}

TEST_F(LostEndTest, EveryServerLearnsThePositionByGossip) {
  std::vector<sim::SimNode*> servers(20);
  for (size_t index = 0; index < servers.size(); ++index) {
    servers[index] = &cluster.StartNode(fmt::format("server-{}", index));
  }
  RunFor(10s);
  EXPECT_THAT(Publish(writer_, "table", "lost"), IsCommitted());
  const uint64_t position = writer_.pool().guard->GetAcknowledgedPosition(log_);
  RunFor(20s);
  for (sim::SimNode* server : servers) {
    EXPECT_GE(server->pool().guard->GetAcknowledgedPosition(log_), position);
  }
  CrashAndLoseAllButTheFirstSegment();
  EXPECT_EQ(ResolveLostPart(*servers.front()), StatusCode::kCorrupt);
}

TEST_F(LostEndTest, CollectorRetiresNoLogThatALateWitnessContradicts) {
  EXPECT_THAT(Publish(writer_, "table", "lost"), IsCommitted());
  CrashAndLoseAllButTheFirstSegment();
  GetConfig().options.collector.is_enabled = true;
  sim::SimNode& successor = cluster.StartNode("successor");
  const auto is_folded = [&] {
    RunFor(1s);
    return successor.Run(FindCommittedCut(successor.pool(), log_, kNoDeadline))->has_sealed();
  };
  for (int second = 0; !is_folded(); ++second) {
    ASSERT_LT(second, 600);
  }
  successor.pool().guard->RecordAcknowledgedPosition(log_, 2);
  RunFor(10min);
  EXPECT_THAT(FindProblems(), testing::Contains(testing::HasSubstr("segment is missing")));
  ExpectRepairListsTheLoss();
  EXPECT_THAT(Publish(successor, "table", "later"), IsCommitted());
  const uint64_t round_count = cluster.GetCounters().at("gc.rounds");
  RunFor(10min);
  EXPECT_GT(cluster.GetCounters().at("gc.rounds"), round_count + 2);
  EXPECT_THAT(FindProblems(), testing::IsEmpty());
}

TEST_F(LostEndTest, CopyOfThePoolIgnoresThePositionOfTheOriginal) {
  ModelServer copy(cluster.runtime(), {.latency = kS3Latency});
  for (const std::string& key : GetObjects().ListKeys()) {
    copy.objects().Restore(key, *GetObjects().Get(key));
  }
  EXPECT_THAT(Publish(writer_, "table", "original"), IsCommitted());
  sim::NodeConfig config = GetConfig();
  config.address = config.options.server_id = "copy";
  sim::SimNode node(cluster.scheduler(), copy, cluster.zonal_buckets(), cluster.network(), config);
  ASSERT_TRUE(node.Run(node.Start()).ok());
  EXPECT_THAT(Publish(node, "table", "copy"), IsCommitted());
  EXPECT_THAT(ListNames(node, "table"), testing::ElementsAre("copy", "intact"));
}

}  // namespace
}  // namespace deed
