// What a repair lists and invalidates after a loss of records, and what it must not list (S74).
#include "attempt/replacement.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "log/segment.h"
#include "pool/binding.h"
#include "sim/stored_message.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class LostRecordsTest : public ::testing::Test, public RepairCluster {
 protected:
  // The namespaces "source" and "target" get different leaders, which write no checkpoint.
  void StartTwoLeaders() {
    GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
    source_ = &cluster.StartNode("source");
    target_ = &cluster.StartNode("target");
    ASSERT_THAT(Publish(*source_, "source", "part"), IsCommitted());
    ASSERT_THAT(Publish(*target_, "target", "other"), IsCommitted());
  }

  Outcome RenamePart() { return Commit(*source_, {{Rename{"source", "part", "part", "target"}}}); }

  // Crashes both leaders after a further segment, and deletes `keys`.
  void LoseSegments(const std::vector<std::string>& keys) {
    ASSERT_THAT(Publish(*source_, "source", "later"), IsCommitted());
    ASSERT_THAT(Publish(*target_, "target", "later"), IsCommitted());
    cluster.CrashNode(*source_);
    cluster.CrashNode(*target_);
    DeleteObjects(keys);
  }

  // Deletes `target_keys`, and the segments of "source" that the collector may delete.
  void CollectSourceAndLose(const std::vector<std::string>& target_keys) {
    ASSERT_THAT(Publish(*target_, "target", "later"), IsCommitted());
    RunFor(1s);
    std::vector<std::string> source_keys = ListSegments(GetLog(*source_));
    std::erase_if(source_keys, [&](const std::string& key) {  // A part uses these.
      return std::string(GetObjects().Get(key)->body).starts_with("content");
    });
    cluster.CrashNode(*target_);
    // The round seals the log of the target, and cannot adopt its namespace.
    cluster.server().SetFaults({{.key_prefix = GetBindingKey("target"),
                                 .methods = {StoreMethod::kPut},
                                 .error_before_apply = 1}});
    ASSERT_TRUE(
        source_->Run(source_->core().RunCollector({.max_round_count = 1}, kNoDeadline)).ok());
    cluster.CloseNode(*source_);
    cluster.server().SetFaults({});
    DeleteObjects(source_keys);
    DeleteObjects(target_keys);
  }

  void ExpectBothNamespacesListed() {
    EXPECT_THAT(GetLostNames(Repair({.is_dry_run = true})), ElementsAre("source/", "target/"));
    const RepairReport report = Repair(kDiscard);
    EXPECT_THAT(GetLostNames(report), ElementsAre("source/", "target/"));
    EXPECT_THAT(report.losses, Contains(Field(&RepairLoss::message, HasSubstr("name \"part\""))));
  }

  void EnableCollector() {
    GetConfig().options.collector = {.interval = 1s, .retention = 0s};
    GetConfig().tuning.collector.max_idle_interval_factor = 1;
  }

  // Returns a sealed log, which the collector retires although the binding of "table" lists it.
  LogId CloseLogWithEmptyTerm() {
    EnableCollector();
    cluster.StartNode("actor");
    GetConfig().options.collector.is_enabled = false;
    sim::SimNode& writer = cluster.StartNode("writer");
    EXPECT_THAT(Publish(writer, "other", "part"), IsCommitted());
    EXPECT_THAT(Commit(writer, {{Remove{"other", "part"}}}), IsCommitted());
    const LogId log = GetLog(writer);
    // The writer crashes after it has bound a term.
    const auto bind = [&](pb::Binding& binding) {
      binding.add_terms()->set_term(1);
      binding.mutable_terms(0)->set_log_id(log.value);
      return true;
    };
    EXPECT_TRUE(writer
                    .Run(UpdateBinding(writer.pool(), ShardId("table"), bind, kNoDeadline,
                                       BindingRevision()))
                    .ok());
    cluster.CloseNode(writer);
    return log;
  }

  sim::SimNode* source_ = nullptr;
  sim::SimNode* target_ = nullptr;
};

TEST_F(LostRecordsTest, ListsTheTargetOfARenameWhoseSourceHasLostItsRecords) {
  StartTwoLeaders();
  // The repair would repeat a share that has only removed the part.
  LoseSegments(RecordSegments(*source_, [&] {
    return Commit(*source_, {{Rename{"source", "part", "part", "target"},
                              CreatePut(*source_, "source", "new")}});
  }));
  ExpectBothNamespacesListed();
}

TEST_F(LostRecordsTest, ListsTheSourceOfARenameWhoseTargetHasLostItsRecords) {
  StartTwoLeaders();
  LoseSegments(RecordSegments(*target_, [&] { return RenamePart(); }));
  ExpectBothNamespacesListed();
}

TEST_F(LostRecordsTest, ListsTheTargetThatStillHasItsIntentWhenTheDecisionIsLost) {
  StartTwoLeaders();
  const size_t segment_count = ListSegments(GetLog(*target_)).size();
  const LogId target_log = GetLog(*target_);
  std::vector<std::string> keys = RecordSegments(*source_, [&] { return RenamePart(); });
  keys.erase(keys.begin());  // The intent of the home remains.
  ASSERT_THAT(Publish(*source_, "source", "later"), IsCommitted());
  cluster.CrashNode(*source_);
  cluster.CrashNode(*target_);
  DeleteObjects(keys);
  // As if the target had crashed after its claim of the id and its intent, before its resolution.
  const std::vector<std::string> target_keys = ListSegments(target_log);
  DeleteObjects({target_keys.begin() + static_cast<int>(segment_count) + 2, target_keys.end()});
  ExpectBothNamespacesListed();
}

TEST_F(LostRecordsTest, IntentWhoseResolutionIsLostDoesNotRemoveALaterPart) {
  StartTwoLeaders();
  std::vector<std::string> keys = RecordSegments(*source_, [&] { return RenamePart(); });
  keys.erase(keys.begin(), keys.begin() + 2);  // The intent and the decision remain.
  ASSERT_THAT(Publish(*source_, "source", "part", "new content"), IsCommitted());
  LoseSegments(keys);
  Repair(kDiscard);
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "source", "other"), IsCommitted());
  RunFor(10s);
  EXPECT_THAT(ListNames(node, "source"), ElementsAre("later", "other", "part"));
}

TEST_F(LostRecordsTest, DoesNotListTheOtherNamespaceOfAWholeTransaction) {
  StartTwoLeaders();
  ASSERT_THAT(RenamePart(), IsCommitted());
  RunFor(1s);
  LoseSegments(RecordSegments(*source_, [&] { return Publish(*source_, "source", "lost"); }));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("source/"));
}

TEST_F(LostRecordsTest, DiscardExpiresEarlierRevisionsAndKeepsViews) {
  StartTwoLeaders();
  const auto list = [](sim::SimNode& node, std::string revision) {
    return node.Run(
        node.core().ListParts("source", {.revision = std::move(revision)}, kNoDeadline));
  };
  std::vector<std::string> revisions = {list(*source_, "")->revision};
  const auto keys = RecordSegments(*source_, [&] { return Publish(*source_, "source", "lost"); });
  revisions.push_back(source_->Run(source_->core().OpenView({"source", 60min}))->revision);
  ASSERT_THAT(Publish(*source_, "source", "last"), IsCommitted());
  revisions.push_back(list(*source_, "")->revision);
  cluster.CrashNode(*source_);
  DeleteObjects(keys);
  Repair(kDiscard);

  const std::string current = list(*target_, "")->revision;
  ASSERT_THAT(Publish(*target_, "source", "new"), IsCommitted());
  for (const std::string& revision : revisions) {
    EXPECT_EQ(list(*target_, revision).code(), StatusCode::kExpired);
    EXPECT_EQ(target_->Run(target_->core().ReadChanges({"source", revision})).code(),
              StatusCode::kExpired);
  }
  EXPECT_TRUE(target_->Run(target_->core().ReadChanges({"source", current})).ok());
  const Result<ViewList> views = target_->Run(target_->core().ListViews("source", kNoDeadline));
  ASSERT_TRUE(views.ok() && views->views.size() == 1);
  EXPECT_TRUE(list(*target_, views->views[0].revision).ok());
}

TEST_F(LostRecordsTest, InterruptedDiscardHasAnnouncedWhatItsRepetitionDoesNotList) {
  StartTwoLeaders();
  LoseSegments(RecordSegments(*source_, [&] { return Publish(*source_, "source", "lost"); }));
  std::vector<std::string> namespace_names;
  const auto record = [&](const RepairLoss& loss) {
    namespace_names.push_back(loss.namespace_name);
  };
  const auto repair = StartRepair({.discards_lost = true, .on_discard = record});
  repair->PauseAt([](const sim::StoreEvent& event) {
    return event.method == StoreMethod::kPut && event.key == GetBindingKey("source");
  });
  ASSERT_FALSE(repair->RunUntilPaused());
  EXPECT_THAT(namespace_names, ElementsAre("source"));
}

TEST_F(LostRecordsTest, RunningNodeServesATableWhoseShardsHaveAllLostTheirMap) {
  GetConfig().options.collector.retention = 0s;
  GetConfig().options.max_shard_count = 2;
  GetConfig().options.split_load = 10;
  GetConfig().options.join_delay = 60min;
  GetConfig().tuning.unload = {.idle_timeout = 5s, .min_led_time = 5s};
  sim::SimNode& first = cluster.StartNode("first");
  sim::SimNode& second = cluster.StartNode("second");
  {
    const BackgroundLoad load(first, "table");
    RunFor(8s);
  }
  ASSERT_FALSE(ListNames(second, "table").empty());
  RunFor(2min);
  for (int count = 0; count < 3; ++count) {  // This deletes the older checkpoints.
    ASSERT_TRUE(first.Run(first.core().EraseGarbage(0s, kNoDeadline)).ok());
  }
  const std::vector<std::string> keys = GetObjects().ListKeys(std::string(kBindingMarkerPrefix));
  ASSERT_EQ(keys.size(), 3);
  DeleteObjects(keys);

  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/"));
  EXPECT_THAT(Publish(first, "table", "new"), IsCommitted());
  EXPECT_THAT(ListNames(second, "table"), ElementsAre("new"));
}

TEST(LostMarkerTest, LostBindingAndMarkerOfAnUnloadedTableAreALoss) {
  for (const bool is_deleted : {false, true}) {
    RepairCluster test;
    test.GetConfig().options.collector.retention = 0s;
    test.GetConfig().tuning.unload = {.idle_timeout = 1s, .min_led_time = 1s};
    sim::SimNode& node = test.cluster.StartNode("node");
    ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
    test.RunFor(1min);
    for (int count = 0; count < 3; ++count) {  // This deletes the older checkpoints.
      ASSERT_TRUE(node.Run(node.core().EraseGarbage(0s, kNoDeadline)).ok());
    }
    test.cluster.CloseNode(node);
    ObjectTable& objects = test.GetObjects();
    const std::string marker_key = GetBindingMarkerKey("table");
    const Cord marker = objects.Get(marker_key)->body;
    for (const std::string& key : {marker_key, GetBindingKey("table")}) {
      ASSERT_TRUE(is_deleted ? objects.Delete(key).ok() : objects.Corrupt(key, 0).ok());
    }
    const RepairReport report = test.Repair();
    EXPECT_THAT(GetLostNames(report), ElementsAre("table/"));
    EXPECT_TRUE(report.is_collector_stopped);

    ASSERT_TRUE(objects.Overwrite(marker_key, marker).ok());
    EXPECT_THAT(test.Repair().losses, IsEmpty());
    EXPECT_THAT(test.ListStoredNames("table"), ElementsAre("part"));
  }
}

TEST_F(LostRecordsTest, RolledBackTermWithoutRecordsInARetiredLogIsNoLoss) {
  sim::SimNode& first = cluster.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "part"), IsCommitted());
  cluster.CloseNode(first);
  const Cord old_binding = GetObjects().Get(GetBindingKey("table"))->body;

  // The node exits between the marker of term 2 and the adoption.
  sim::SimNode& second = cluster.StartNode("second");
  ASSERT_THAT(Publish(second, "other", "part"), IsCommitted());
  const ShardId shard("table");
  const LogId log = GetLog(second);
  const auto add_term = [&](pb::Binding& binding) {
    pb::Binding::Term& added = *binding.add_terms();
    added.set_term(2);
    added.set_log_id(log.value);
    return true;
  };
  ASSERT_TRUE(second.Run(UpdateBinding(second.pool(), shard, add_term, kNoDeadline)).ok());
  const Status status = second.Run(RecordServedTerm(second.pool(), shard, 2, log, MarkerRevision(),
                                                    /*is_new_shard=*/true, kNoDeadline));
  ASSERT_TRUE(status.ok()) << status.message();
  cluster.CloseNode(second);
  ASSERT_TRUE(GetObjects().Overwrite(GetBindingKey("table"), old_binding).ok());

  sim::SimNode& third = cluster.StartNode("third");
  ASSERT_THAT(Publish(third, "other", "later"), IsCommitted());
  RunFor(10s);
  ASSERT_TRUE(third.Run(third.core().RunCollector({.max_round_count = 3}, kNoDeadline)).ok());
  ASSERT_EQ(third.Run(FindHead(third.pool(), log, kNoDeadline))->value.state(), pb::Head::RETIRED);
  EXPECT_THAT(Repair().losses, IsEmpty());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("part"));
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(LostRecordsTest, RestoresAServedTermThatALateUnloadReplacedAfterARollback) {
  GetConfig().options.collector.retention = 0s;
  const UnloadTuning default_tuning =
      std::exchange(GetConfig().tuning.unload, {.idle_timeout = 1s, .min_led_time = 1s});
  sim::SimNode& first = cluster.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "old"), IsCommitted());
  const std::string key = GetBindingKey("table");
  const Cord old_binding = GetObjects().Get(key)->body;
  cluster.server().SetFaults({{.key_prefix = key,
                               .methods = {StoreMethod::kPut},
                               .client = "first",
                               .error_before_apply = 1}});
  RunFor(15s);
  GetConfig().tuning.unload = default_tuning;
  sim::SimNode& second = cluster.StartNode("second", NodeMode::kTransient);
  first.runtime().Pause();
  ASSERT_THAT(Publish(second, "table", "new"), IsCommitted());
  cluster.CrashNode(second);
  ASSERT_TRUE(GetObjects().Overwrite(key, old_binding).ok());
  cluster.server().SetFaults({});
  first.runtime().Resume();
  const auto is_unloaded = [&] {
    const auto stored = sim::DecodeOrAbort<pb::Register>(GetObjects().Get(key)->body);
    return IsUnloaded(sim::ParseOrAbort<pb::Binding>(stored.value()));
  };
  ASSERT_TRUE(cluster.scheduler().RunUntil(is_unloaded, 1min));
  cluster.CrashNode(first);

  sim::SimNode& third = cluster.StartNode("third");
  EXPECT_EQ(third.Run(third.core().Resolve({"table", "new"})).code(), StatusCode::kCorrupt);
  EXPECT_THAT(Repair().losses, IsEmpty());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("new", "old"));
}

// Leaves term 1 of "table" in a sealed log with two checkpoints, of which the second is corrupt.
// Term 2 has no checkpoint. Returns the keys of the first log's slots.
std::vector<std::string> CreateSealedLogWithCorruptCheckpoint(RepairCluster& test) {
  test.GetConfig().tuning.leader.log.repeat_distance = 0;
  sim::SimNode& first = test.cluster.StartNode("first");
  const LogId log = test.GetLog(first);
  EXPECT_THAT(Publish(first, "table", "old", ""), IsCommitted());
  test.RunFor(5s);
  const auto request_checkpoint = [](pb::Head& head) {
    head.set_min_checkpoint_number(2);
    return true;
  };
  EXPECT_TRUE(first
                  .Run(UpdateRegister<pb::Head>(first.pool(), GetHeadKey(log), request_checkpoint,
                                                kNoDeadline))
                  .ok());
  test.RunFor(10s);
  test.cluster.CrashNode(first);
  test.GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& second = test.cluster.StartNode("second");
  EXPECT_THAT(Publish(second, "table", "new"), IsCommitted());
  test.cluster.CrashNode(second);
  EXPECT_TRUE(
      test.GetObjects().Overwrite(ObjectId::ForCheckpoint(log, 2).ToKey(), Cord("corrupt")).ok());
  return test.ListSegments(log);
}

TEST_F(LostRecordsTest, SealAfterACollectedSegmentEndsItsTermWithoutLoss) {
  std::vector<std::string> keys = CreateSealedLogWithCorruptCheckpoint(*this);
  keys.pop_back();
  DeleteObjects(keys);
  EXPECT_THAT(Repair().losses, IsEmpty());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("new", "old"));
}

TEST_F(LostRecordsTest, DiscardListsALostEndThatItsOwnSealReplaces) {
  const std::string seal_key = CreateSealedLogWithCorruptCheckpoint(*this).back();
  DeleteObjects({seal_key});
  const auto lists_end = ElementsAre(Field(&RepairLoss::object_key, seal_key));
  EXPECT_THAT(Repair().losses, lists_end);
  EXPECT_THAT(Repair(kDiscard).losses, lists_end);
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("new", "old"));
}

// A listing omits each part that was bound after the last index.
TEST(SalvagedReplicaTest, LastIndexCoversPartsWhoseOwnRecordsAreLost) {
  ShardReplica replica(ShardId("table"));
  replica.StartNextTerm();
  replica.TolerateLostChanges();
  pb::Segment segment;
  pb::Change& relocation = *segment.add_changes();
  relocation.set_namespace_name("table");
  relocation.set_term(1);
  pb::Part& part = *relocation.add_added();
  part.set_name("part");
  part.mutable_version()->set_index(7);
  *relocation.add_removed() = part;
  ASSERT_EQ(replica.ApplySegment(segment).message(), "");
  EXPECT_EQ(replica.state().last_index(), 7);

  pb::SnapshotPiece piece;
  part.mutable_version()->set_bound_index(9);
  *piece.add_parts() = part;
  ASSERT_EQ(replica.ApplyPiece(DecodedPiece(std::move(piece))).message(), "");
  EXPECT_EQ(replica.state().last_index(), 9);
}

TEST_F(LostRecordsTest, NamesAHeadThatIsRolledBackBehindTheMarker) {
  GetConfig().options.collector.retention = 0s;
  const UnloadTuning default_tuning =
      std::exchange(GetConfig().tuning.unload, {.idle_timeout = 1s, .min_led_time = 1s});
  sim::SimNode& first = cluster.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "old"), IsCommitted());
  RunFor(1min);
  cluster.CloseNode(first);
  GetConfig().tuning.unload = default_tuning;
  sim::SimNode& second = cluster.StartNode("second");
  ASSERT_THAT(Publish(second, "table", "new"), IsCommitted());
  const std::string key = GetHeadKey(GetLog(second));
  const Cord old_head = GetObjects().Get(key)->body;
  cluster.server().SetFaults({{.key_prefix = GetBindingKey("table"),
                               .methods = {StoreMethod::kPut},
                               .error_before_apply = 1}});
  RunFor(5s);
  cluster.CrashNode(second);
  RunFor(1s);
  cluster.server().SetFaults({});
  ASSERT_TRUE(GetObjects().Overwrite(key, old_head).ok());
  EXPECT_THAT(FindProblems(), Contains(HasSubstr(key)));
  EXPECT_THAT(Repair().losses, IsEmpty());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("new", "old"));
}

TEST_F(LostRecordsTest, RebuildsAHeadWhoseRollbackTheCollectorHasSealed) {
  GetConfig().tuning.leader.log.checkpoint_segment_count = 1;
  sim::SimNode& node = cluster.StartNode("node");
  const std::string key = GetHeadKey(GetLog(node));
  const Cord first_head = GetObjects().Get(key)->body;
  for (int index = 0; index < 8; ++index) {
    ASSERT_THAT(Publish(node, "table", std::to_string(index)), IsCommitted());
    RunFor(1s);
  }
  cluster.CrashNode(node);
  ASSERT_TRUE(GetObjects().Overwrite(key, first_head).ok());
  // The restart seals the log, and its adoption of the table fails.
  cluster.server().SetFaults({{.key_prefix = GetBindingKey("table"),
                               .methods = {StoreMethod::kPut},
                               .error_before_apply = 1}});
  sim::SimNode& restarted = cluster.StartNode("node");
  RunFor(2s);
  ASSERT_TRUE(
      restarted.Run(restarted.core().RunCollector({.max_round_count = 1}, kNoDeadline)).ok());
  cluster.CrashNode(restarted);
  cluster.server().SetFaults({});

  const RepairReport report = Repair();
  EXPECT_THAT(report.losses, IsEmpty());
  EXPECT_THAT(report.remaining_problems, IsEmpty());
  EnableCollector();
  cluster.StartNode("actor");
  RunFor(1min);
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_EQ(ListStoredNames("table").size(), 8);
}

TEST_F(LostRecordsTest, HeadThatWasRetiredAfterItsRollbackStaysRetired) {
  GetConfig().tuning.leader.log.checkpoint_segment_count = 1;
  sim::SimNode& node = cluster.StartNode("node");
  const LogId log = GetLog(node);
  const Cord first_head = GetObjects().Get(GetHeadKey(log))->body;
  for (int index = 0; index < 8; ++index) {
    ASSERT_THAT(Publish(node, "table", std::to_string(index)), IsCommitted());
    RunFor(1s);
  }
  cluster.CrashNode(node);
  ASSERT_TRUE(GetObjects().Overwrite(GetHeadKey(log), first_head).ok());
  EnableCollector();
  cluster.StartNode("node");
  ASSERT_TRUE(cluster.scheduler().RunUntil(
      [&] { return !GetObjects().Contains(GetRegistrationKey(log)); }, 5min));
  ASSERT_THAT(FindProblems(), Contains(HasSubstr(GetHeadKey(log) + " is outdated")));

  const RepairReport report = Repair();
  EXPECT_THAT(report.losses, IsEmpty());
  EXPECT_THAT(report.remaining_problems, IsEmpty());
  RunFor(1min);
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_EQ(ListStoredNames("table").size(), 8);
}

TEST_F(LostRecordsTest, RebuildsTheMarkerOfAWokenTableWhoseBindingIsNotPruned) {
  GetConfig().options.collector.retention = 0s;
  const UnloadTuning default_tuning =
      std::exchange(GetConfig().tuning.unload, {.idle_timeout = 1s, .min_led_time = 1s});
  const std::string key = GetBindingMarkerKey("table");
  sim::SimNode& first = cluster.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "a"), IsCommitted());
  RunFor(1min);
  const Cord old_marker = GetObjects().Get(key)->body;
  ASSERT_THAT(Publish(first, "table", "b"), IsCommitted());
  RunFor(1min);
  cluster.CloseNode(first);
  GetConfig().tuning.unload = default_tuning;
  sim::SimNode& second = cluster.StartNode("second");
  ASSERT_THAT(Publish(second, "table", "c"), IsCommitted());
  cluster.server().SetFaults({{.key_prefix = GetBindingKey("table"),
                               .methods = {StoreMethod::kPut},
                               .error_before_apply = 1}});
  RunFor(5s);
  cluster.CrashNode(second);
  RunFor(1s);
  cluster.server().SetFaults({});

  for (const Cord& body : {old_marker, Cord("corrupt"), Cord()}) {
    ASSERT_TRUE(body.empty() ? GetObjects().Delete(key).ok()
                             : GetObjects().Overwrite(key, body).ok());
    ASSERT_THAT(FindProblems(), Contains(HasSubstr(key)));
    const RepairReport report = Repair();
    EXPECT_THAT(report.losses, IsEmpty());
    EXPECT_THAT(report.remaining_problems, IsEmpty());
    EXPECT_THAT(ListStoredNames("table"), ElementsAre("a", "b", "c"));
  }
  ASSERT_THAT(Publish(cluster.StartNode("second"), "table", "d"), IsCommitted());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("a", "b", "c", "d"));
}

TEST_F(LostRecordsTest, SnapshotInTheMarkerOfTheBoundTermIsNoLoss) {
  GetConfig().options.collector.retention = 0s;
  GetConfig().tuning.unload = {.idle_timeout = 5s, .min_led_time = 5s};
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
  const LogId log = GetLog(node);
  cluster.server().SetFaults({{.key_prefix = GetBindingKey("table"),
                               .methods = {StoreMethod::kPut},
                               .error_before_apply = 1}});
  const auto has_snapshot = [&] {
    return GetObjects().Get(GetBindingMarkerKey("table"))->body.size() > 200;
  };
  ASSERT_TRUE(cluster.scheduler().RunUntil(has_snapshot, 2min));
  cluster.CrashNode(node);
  cluster.server().SetFaults({});
  const std::string key = GetObjects().ListKeys("logs/" + log.ToString() + "/checkpoints/").back();
  ASSERT_TRUE(GetObjects().Overwrite(key, Cord("corrupt")).ok());

  const RepairReport report = Repair();
  EXPECT_THAT(report.losses, IsEmpty());
  EXPECT_THAT(report.remaining_problems, IsEmpty());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("part"));
}

TEST_F(LostRecordsTest, LostHeadOfARetiredLogWithAnEmptyTermIsNoLoss) {
  const LogId log = CloseLogWithEmptyTerm();
  ASSERT_TRUE(cluster.scheduler().RunUntil(
      [&] { return !GetObjects().Contains(GetRegistrationKey(log)); }, 5min));
  RunFor(10s);
  DeleteObjects({GetHeadKey(log)});

  const RepairReport report = Repair();
  EXPECT_THAT(report.losses, IsEmpty());
  EXPECT_THAT(report.remaining_problems, IsEmpty());
  RunFor(1min);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(LostRecordsTest, LostHeadOfARetiredLogWithItsRegistrationIsNoLoss) {
  const LogId log = CloseLogWithEmptyTerm();
  cluster.server().SetFaults({{.key_prefix = GetRegistrationKey(log), .delete_key_error = 1}});
  RunFor(2min);
  ASSERT_TRUE(GetObjects().Contains(GetRegistrationKey(log)));
  ASSERT_FALSE(GetObjects().Contains(ObjectId::ForSegment(log, 0).ToKey()));
  DeleteObjects({GetHeadKey(log)});
  cluster.server().SetFaults({});

  const RepairReport report = Repair();
  EXPECT_THAT(report.losses, IsEmpty());
  EXPECT_THAT(report.remaining_problems, IsEmpty());
}

TEST_F(LostRecordsTest, ListsTheNamespaceWhoseRecordsAreCollected) {
  StartTwoLeaders();
  CollectSourceAndLose(RecordSegments(*target_, [&] { return RenamePart(); }));
  EXPECT_THAT(GetLostNames(Repair({.is_dry_run = true})), ElementsAre("source/", "target/"));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("source/", "target/"));

  // The next loss is another one, in a log that does not lead "source".
  sim::SimNode& other = cluster.StartNode("other");
  ASSERT_THAT(Publish(other, "source", "kept"), IsCommitted());
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "target", "kept"), IsCommitted());
  ASSERT_TRUE(node.Run(node.core().RunCollector({.max_round_count = 1}, kNoDeadline)).ok());
  const auto keys = RecordSegments(node, [&] { return Publish(node, "target", "lost"); });
  ASSERT_THAT(Publish(node, "target", "last"), IsCommitted());
  cluster.CrashNode(node);
  DeleteObjects(keys);
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("target/"));
}

TEST_F(LostRecordsTest, ListsTheCollectedNamespaceAlthoughALaterTransactionIsWhole) {
  StartTwoLeaders();
  ASSERT_THAT(RenamePart(), IsCommitted());
  const auto keys = RecordSegments(
      *target_, [&] { return Commit(*source_, {{Rename{"target", "other", "other", "source"}}}); });
  ASSERT_THAT(Commit(*source_, {{Rename{"target", "part", "part", "source"}}}), IsCommitted());
  CollectSourceAndLose(keys);
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("source/", "target/"));
}

TEST_F(LostRecordsTest, DoesNotListTheCollectedNamespaceOfWholeTransactions) {
  StartTwoLeaders();
  ASSERT_THAT(RenamePart(), IsCommitted());
  RunFor(1s);
  const auto keys = RecordSegments(*target_, [&] { return Publish(*target_, "target", "lost"); });
  ASSERT_THAT(Commit(*source_, {{Rename{"target", "part", "part", "source"}}}), IsCommitted());
  CollectSourceAndLose(keys);
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("target/"));
}

// One leader logs such a transaction as one record, but each namespace has its own sections.
TEST_F(LostRecordsTest, ListsTheOtherNamespaceOfARenameInALostDelta) {
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;  // The first round has snapshots.
  sim::SimNode& node = cluster.StartNode("node");
  for (const char* name : {"source", "target", "unrelated"}) {
    for (int index = 0; index < 30; ++index) {  // A delta is then cheaper than a snapshot.
      ASSERT_THAT(Publish(node, name, std::to_string(index)), IsCommitted());
    }
  }
  const auto run_round = [&] {
    ASSERT_TRUE(node.Run(node.core().RunCollector({.max_round_count = 1}, kNoDeadline)).ok());
  };
  run_round();
  const std::vector<std::string> segment_keys = RecordSegments(
      node, [&] { return Commit(node, {{Rename{"source", "0", "renamed", "target"}}}); });
  run_round();
  const LogId log = GetLog(node);
  const std::string key = GetObjects().ListKeys("logs/" + log.ToString() + "/checkpoints/").back();
  cluster.CrashNode(node);
  DeleteObjects(segment_keys);  // They are below the cut, so the collector may do this.
  std::string body(GetObjects().Get(key)->body);
  const auto checkpoint = sim::DecodeOrAbort<pb::Checkpoint>(GetObjects().Get(key)->body);
  const auto& deltas = FindTerm(checkpoint, {"source", 1})->deltas();
  ASSERT_FALSE(deltas.empty());
  body.at(deltas.rbegin()->offset()) ^= 1;
  ASSERT_TRUE(GetObjects().Overwrite(key, Cord(body)).ok());

  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("source/", "target/"));
}

TEST_F(LostRecordsTest, DiscardsBothVersionsOfASlotOfARestoredProcess) {
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  GetConfig().tuning.leader.log.min_overlap_count = 0;
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "first"), IsCommitted());
  const LogId log = GetLog(node);
  const std::string key =
      RecordSegments(node, [&] { return Publish(node, "table", "forked"); }).at(0);
  cluster.CrashNode(node);
  // The other run has left a segment that carries another version of that slot.
  const auto forked = sim::DecodeOrAbort<pb::Segment>(GetObjects().Get(key)->body);
  pb::Segment carrier;
  *carrier.mutable_slot() = forked.slot();
  carrier.mutable_slot()->set_sequence(forked.slot().sequence() + 1);
  carrier.set_previous_attempt_id(std::string(16, 'x'));
  carrier.add_copies()->set_sequence(forked.slot().sequence());
  carrier.mutable_copies(0)->set_attempt_id(carrier.previous_attempt_id());
  ASSERT_TRUE(GetObjects()
                  .Overwrite(ObjectId::ForSegment(log, carrier.slot().sequence()).ToKey(),
                             EncodeObject({ObjectKind::kSegment, carrier.SerializeAsString()}, {}))
                  .ok());
  ASSERT_THAT(FindProblems(), ElementsAre(HasSubstr("has two versions")));

  EXPECT_THAT(Repair().losses, ElementsAre(Field(&RepairLoss::object_key, key)));
  EXPECT_THAT(Repair(kDiscard).remaining_problems, IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("first"));
}

}  // namespace
}  // namespace deed
