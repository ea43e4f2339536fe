// A repair beside writers, restarts and a second repair (S73). Most tests pause the repair before
// each of its writes in turn.
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::IsSupersetOf;
using ::testing::SizeIs;

// Calls `test` with 0, 1 and so on, until it returns false.
void RunForEachWrite(const std::function<bool(RepairCluster&, int)>& test) {
  int index = 0;
  for (bool has_paused = true; has_paused && !::testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(fmt::format("pause before write {}", index));
    RepairCluster cluster;
    has_paused = test(cluster, index);
  }
  EXPECT_GT(index, 5);
}

sim::SimNode& StartNodeWithLostReceipts(RepairCluster& test) {
  test.GetConfig().tuning.leader.receipts.archive_interval = 1s;
  test.GetConfig().tuning.leader.receipts.min_bytes_per_run = 1;
  sim::SimNode& node = test.cluster.StartNode("node");
  EXPECT_THAT(Publish(node, "table", "old"), IsCommitted());
  test.RunFor(3s);
  test.DeleteObjects(test.GetObjects().ListKeys("packs/"));
  test.GetConfig().tuning.leader.receipts.archive_interval = 15min;
  return node;
}

// Leaves the parts "first" and "last", and a lost segment between them. Returns their log.
LogId CreateTableWithLostSegment(RepairCluster& test) {
  test.GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& node = test.cluster.StartNode("crashed");
  EXPECT_THAT(Publish(node, "table", "first"), IsCommitted());
  const auto keys = test.RecordSegments(node, [&] { return Publish(node, "table", "lost"); });
  EXPECT_THAT(Publish(node, "table", "last"), IsCommitted());
  const LogId log = test.GetLog(node);
  test.cluster.CrashNode(node);
  test.DeleteObjects(keys);
  test.GetConfig().tuning.leader.adoption_checkpoint_delay = 3s;
  return log;
}

TEST(RepairConcurrencyTest, KeepsWhatAResumedLeaderOfADamagedLogAcknowledges) {
  int committed_count = 0;
  RunForEachWrite([&](RepairCluster& test, int index) {
    sim::SimNode& node = test.cluster.StartNode("node");
    EXPECT_THAT(Publish(node, "table", "part"), IsCommitted());
    test.RunFor(5s);
    const std::string key = ObjectId::ForCheckpoint(test.GetLog(node), 1).ToKey();
    node.runtime().Pause();
    EXPECT_TRUE(test.GetObjects().Overwrite(key, Cord("corrupt")).ok());
    const auto repair = test.StartRepair();
    const bool has_paused = RunUntilWrite(*repair, index);
    node.runtime().Resume();
    // It is unresolved if the node binds the table to its log after the repair has fenced that.
    const bool is_committed = Publish(node, "new_table", "part").kind == OutcomeKind::kCommitted;
    committed_count += is_committed ? 1 : 0;
    EXPECT_THAT(test.FinishRepair(*repair).losses, IsEmpty());
    test.cluster.CrashNode(node);
    EXPECT_THAT(test.ListStoredNames("table"), ElementsAre("part"));
    EXPECT_GE(test.ListStoredNames("new_table").size(), is_committed ? 1 : 0);
    return has_paused;
  });
  EXPECT_GT(committed_count, 5);
}

TEST(RepairConcurrencyTest, DiscardOfReceiptsKeepsWhatARestartedNodeAcknowledges) {
  RunForEachWrite([](RepairCluster& test, int index) {
    sim::SimNode& node = StartNodeWithLostReceipts(test);
    const auto repair = test.StartRepair(kDiscard);
    const bool has_paused = RunUntilWrite(*repair, index);
    test.cluster.CloseNode(node);
    EXPECT_THAT(Publish(test.cluster.StartNode("node"), "table", "new"), IsCommitted());
    if (!repair->Finish().ok()) {  // The node has sealed the log of the paused repair.
      test.Repair(kDiscard);
    }
    EXPECT_THAT(test.ListStoredNames("table"), ElementsAre("new", "old"));
    EXPECT_THAT(test.FindProblems(), IsEmpty());
    return has_paused;
  });
}

TEST(RepairConcurrencyTest, DiscardsReceiptsBesideAWriter) {
  RepairCluster test;
  sim::SimNode& node = StartNodeWithLostReceipts(test);
  const BackgroundLoad load(node, "table");
  const RepairReport report = test.Repair(kDiscard);
  EXPECT_THAT(report.losses, SizeIs(1));
  EXPECT_THAT(report.remaining_problems, IsEmpty());
  EXPECT_THAT(test.FindProblems(), IsEmpty());
  EXPECT_EQ(load.failed_count(), 0);
  const size_t committed_count = load.committed_count();
  EXPECT_GT(test.ListStoredNames("table").size(), committed_count);
}

TEST(RepairConcurrencyTest, WriterDoesNotSealTheRepairBeforeItsSlowCheckpoint) {
  RepairCluster test;
  const LogId log = CreateTableWithLostSegment(test);
  const BackgroundLoad load(test.cluster.StartNode("writer"), "table");
  // The writer's loads outlast the time after which a takeover seals a log that stands still.
  test.cluster.server().SetFaults(
      {{.key_prefix = "logs/" + log.ToString(), .client = "writer", .latency_multiplier = 30}});
  const auto repair = test.StartRepair(kDiscard);
  repair->PauseAt([](const sim::StoreEvent& event) {
    return event.method == StoreMethod::kPut && event.key.contains("/checkpoints/");
  });
  ASSERT_FALSE(repair->RunUntilPaused());
  test.RunFor(kRepairTimeout / 2);
  EXPECT_THAT(test.FinishRepair(*repair).remaining_problems, IsEmpty());
  EXPECT_EQ(test.cluster.GetCounters().at("repair.repeated_tries"), 0);
  EXPECT_THAT(test.ListStoredNames("table"), IsSupersetOf({"first", "last"}));
}

TEST(RepairConcurrencyTest, PausedRepairKeepsWhatFollowsASecondRepair) {
  for (const bool is_binding_lost : {false, true}) {
    RunForEachWrite([&](RepairCluster& test, int index) {
      CreateTableWithLostSegment(test);
      if (is_binding_lost) {
        test.DeleteObjects({GetBindingKey("table")});
      }
      const auto first = test.StartRepair(kDiscard);
      const bool has_paused = RunUntilWrite(*first, index);
      test.Repair(kDiscard);
      EXPECT_THAT(Publish(test.cluster.StartNode("node"), "table", "new"), IsCommitted());
      if (!first->Finish().ok()) {  // The pause has exceeded its timeout.
        EXPECT_THAT(test.Repair().losses, IsEmpty());
      }
      EXPECT_THAT(test.ListStoredNames("table"), ElementsAre("first", "last", "new"));
      EXPECT_THAT(test.FindProblems(), IsEmpty());
      return has_paused;
    });
  }
}

TEST(RepairConcurrencyTest, RepairThatSucceedsAfterATimeoutLeavesNoOpenLog) {
  RepairCluster test;
  CreateTableWithLostSegment(test);
  const auto repair = test.StartRepair(kDiscard);
  std::optional<LogId> log;
  repair->PauseAt([&](const sim::StoreEvent& event) {
    const std::optional<ObjectId> id = ObjectId::ParseKey(event.key);
    if (event.method == StoreMethod::kPut && id && id->kind() == ObjectId::Kind::kCheckpoint) {
      log = id->GetLog();
    }
    return log && event.method == StoreMethod::kPut && event.key == GetBindingKey("table");
  });
  ASSERT_FALSE(repair->RunUntilPaused());
  test.RunFor(2 * kRepairTimeout);
  test.FinishRepair(*repair);
  EXPECT_THAT(test.ListSegments(log.value_or(LogId())), SizeIs(1));  // Its seal.
}

TEST(RepairConcurrencyTest, RepairWhoseLogIsSealedLeavesNoOpenLog) {
  RepairCluster test;
  CreateTableWithLostSegment(test);
  const auto repair = test.StartRepair(kDiscard);
  repair->PauseAt([](const sim::StoreEvent& event) {
    return event.method == StoreMethod::kPut && event.key == GetBindingKey("table");
  });
  ASSERT_FALSE(repair->RunUntilPaused());
  sim::SimNode& node = test.cluster.StartNode("node", NodeMode::kReadOnly);
  const auto read_logs = [&] {
    return *node.Run(ReadMembers(node.pool(), PoolSettings().member_shard_count, kNoDeadline));
  };
  for (const pb::Member& member : read_logs()) {
    LogTail tail(node.pool(), {member.log_id()});
    ASSERT_TRUE(member.server_id() != "repair" || node.Run(tail.Seal(kNoDeadline)).ok());
  }
  // The repair notices the seal, and its next log is still opening when it has bound the term.
  test.cluster.server().SetFaults({{.key_prefix = kRegistrationDirectory,
                                    .methods = {StoreMethod::kPut},
                                    .latency_multiplier = 100}});
  test.RunFor(5s);
  test.FinishRepair(*repair);
  for (const pb::Member& member : read_logs()) {
    EXPECT_FALSE(test.ListSegments({member.log_id()}).empty()) << member.server_id();
  }
}

TEST(RepairConcurrencyTest, RestoresARegistrationWhoseLogGetsItsFirstSegmentMeanwhile) {
  bool has_paused = true;
  for (int index = 0; has_paused; ++index) {
    RepairCluster test;
    sim::SimNode& node = test.cluster.StartNode("node");
    test.DeleteObjects({GetRegistrationKey(test.GetLog(node))});
    const auto repair = test.StartRepair({.verify_data = true});
    repair->PauseAt([index](const sim::StoreEvent& event) mutable {
      return event.method == StoreMethod::kList && !event.is_reply && index-- == 0;
    });
    has_paused = !repair->RunUntilPaused();
    for (const char* name : {"first", "second"}) {  // The second segment proves the first.
      EXPECT_THAT(Publish(node, "table", name), IsCommitted());
    }
    EXPECT_THAT(test.FinishRepair(*repair).remaining_problems, IsEmpty()) << "LIST " << index;
  }
}

TEST(RepairConcurrencyTest, InterruptedRepairCanBeRepeated) {
  RunForEachWrite([](RepairCluster& test, int index) {
    CreateTableWithLostSegment(test);
    const bool has_paused = RunUntilWrite(*test.StartRepair(kDiscard), index);
    EXPECT_THAT(test.Repair(kDiscard).remaining_problems, IsEmpty());
    EXPECT_THAT(test.ListStoredNames("table"), ElementsAre("first", "last"));
    return has_paused;
  });
}

TEST(RepairConcurrencyTest, RebuiltHeadDoesNotUndoTheCheckpointsOfARestoredHead) {
  RepairCluster test;
  sim::SimNode& node = test.cluster.StartNode("node");
  EXPECT_THAT(Publish(node, "table", "part"), IsCommitted());
  test.RunFor(5s);
  const std::string key = GetHeadKey(test.GetLog(node));
  const Cord head = test.GetObjects().Get(key)->body;
  node.runtime().Pause();
  ASSERT_TRUE(test.GetObjects().Overwrite(key, Cord("corrupt")).ok());
  const auto repair = test.StartRepair();
  repair->PauseAt([&](const sim::StoreEvent& event) {
    return event.method == StoreMethod::kPut && event.key == key;
  });
  ASSERT_FALSE(repair->RunUntilPaused());
  ASSERT_TRUE(test.GetObjects().Overwrite(key, head).ok());
  node.runtime().Resume();
  sim::SimNode& other = test.cluster.StartNode("other");
  EXPECT_THAT(Publish(other, "moved", "part"), IsCommitted());
  test.cluster.CloseNode(other);
  EXPECT_THAT(Publish(node, "moved", "later"), IsCommitted());
  test.RunFor(5s);
  const auto read_head = [&] {
    sim::StoreClient client(test.cluster.scheduler(), test.cluster.server(), "test");
    return client.runtime.Run(ReadRegister<pb::Head>(client.pool, key, kNoDeadline))->value;
  };
  const uint64_t number = read_head().checkpoint_number();
  EXPECT_THAT(test.FinishRepair(*repair).losses, IsEmpty());
  EXPECT_GE(read_head().checkpoint_number(), number);
  EXPECT_THAT(test.ListStoredNames("moved"), Contains("part"));
}

}  // namespace
}  // namespace deed
