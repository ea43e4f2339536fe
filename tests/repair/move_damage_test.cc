#include <gtest/gtest-spi.h>

// Damage beside splits, joins and transfers.
#include "leader/catalog_maintainer.h"
#include "sim/damage/move_scenario.h"
#include "sim/stored_message.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

class MoveDamageSeedTest : public ::testing::TestWithParam<uint64_t> {};

TEST_P(MoveDamageSeedTest, RepairKeepsEachPartWithIntactRecords) {
  for (uint64_t seed = GetParam(); seed < GetParam() + 20; ++seed) {
    EXPECT_THAT(sim::RunMoveDamageScenario(seed, false).violations, IsEmpty()) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MoveDamageSeedTest, ::testing::Range<uint64_t>(0, 160, 20));

// Expected to fail. A change of the code can give this seed another run, which skips the test.
TEST(MoveDamageBugTest, KnownBugAnExchangeWithLostRecordsOnBothSidesLosesParts) {
  const auto violations = sim::RunMoveDamageScenario(20062048, false).violations;
  if (violations.empty()) {
    GTEST_SKIP() << "the seed no longer reaches this bug";
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(violations, IsEmpty()), "neither in a table nor copied");
}

class MoveDamageTest : public ::testing::Test, public RepairCluster {
 protected:
  MoveDamageTest() {
    GetConfig().options.max_shard_count = 2;
    GetConfig().options.join_delay = 60min;
  }

  void Flush(sim::SimNode& node) {
    OwnLog& log = node.core().components().own_log;
    const ShardLeaderPointer shard = log.Find(ShardId("table"));
    EXPECT_TRUE(node.Run(log.catalog_maintainer().FlushShard(log.GetSession(), shard)).ok());
    RunFor(500ms);
    run_ = shard->state().part_table().runs().GetRuns().at(0);
  }

  // Returns the two servers.
  std::vector<sim::SimNode*> SplitTable() {
    GetConfig().options.split_load = 10;
    std::vector nodes = {&cluster.StartNode("first"), &cluster.StartNode("second")};
    {
      const BackgroundLoad load(*nodes[0], "table");
      RunFor(8s);
    }
    RunFor(1s);
    return nodes;
  }

  void PublishClones(sim::SimNode& node, int count) {
    ASSERT_THAT(Publish(node, "table", "a"), IsCommitted());
    Transaction transaction;
    for (int index = 1; index < count; ++index) {
      transaction.mutations.emplace_back(Clone{"table", "a", fmt::format("b{:04}", index)});
    }
    ASSERT_THAT(Commit(node, std::move(transaction)), IsCommitted());
  }

  // Returns the blocks of a section of `run_`.
  std::vector<BlockDescriptor> ListBlocks(size_t section) {
    const pb::Span& copy = run_->copies(0);
    const std::string bytes(
        GetObjects().Get(GetCopyKey(*run_, 0))->body.Subcord(copy.offset(), copy.size()));
    const SortedRunIndexPointer index = DecodeSortedRun(GetIndexRange(*run_), bytes)->index;
    return {index->GetBlocks(section).begin(), index->GetBlocks(section).end()};
  }

  void CorruptBlock(int copy_index, const BlockDescriptor& block) {
    ASSERT_TRUE(GetObjects()
                    .Corrupt(GetCopyKey(*run_, copy_index),
                             run_->copies(copy_index).offset() + block.range.offset)
                    .ok());
  }

  // Returns the names that the undo of the latest drop has.
  std::vector<std::string> ListUndo(sim::SimNode& node) {
    const Result<PartPage> page = node.Run(node.core().ListParts(
        "table", {.limit = 1000, .revision = revision_before_drop_}, kNoDeadline));
    EXPECT_TRUE(page.ok()) << page.status().message();
    std::vector<std::string> names;
    for (const PartInfo& part : page.ok() ? page->parts : std::vector<PartInfo>()) {
      names.push_back(part.name);
    }
    return names;
  }

  void DropTable(sim::SimNode& node) {
    revision_before_drop_ = node.Run(node.core().ListParts("table", {}, kNoDeadline))->revision;
    ASSERT_THAT(Commit(node, {{Drop{"table", ""}}}), IsCommitted());
  }

  // Exchanges "table" during the purge of its 100 parts, and crashes its leader after that purge.
  // Returns the segments of the exchange and of the rest of the purge that `is_selected` accepts.
  std::vector<std::string> ExchangeDuringPurge(
      const std::function<bool(const pb::Change&)>& is_selected) {
    GetConfig().tuning.leader.purge_step_bytes = 1000;
    GetConfig().tuning.leader.max_parts_per_change = 8;
    GetConfig().tuning.leader.log.checkpoint_segment_count = 4096;
    GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
    sim::SimNode& node = cluster.StartNode("node");
    EXPECT_THAT(Publish(node, "other", "kept"), IsCommitted());
    for (int index = 0; index < 100; ++index) {
      EXPECT_THAT(Publish(node, "table", std::to_string(index)), IsCommitted());
    }
    Flush(node);
    RunFor(10s);
    node.store().SetInterceptor([](const sim::StoreEvent& event) {  // No checkpoint has the rest.
      return event.key.contains("checkpoints/") ? Duration(60min) : Duration::zero();
    });
    DropTable(node);
    EXPECT_THAT(Commit(node, {{ExchangeNamespaces{"table", "other"}}}), IsCommitted());
    const ShardLeaderPointer shard = node.core().components().own_log.Find(ShardId("table"));
    EXPECT_TRUE(
        cluster.scheduler().RunUntil([&] { return !shard->state().part_table().has_drops(); }));
    EXPECT_THAT(Publish(node, "later", "part"), IsCommitted());
    std::vector<std::string> keys = ListSegments(GetLog(node));
    std::erase_if(keys, [&](const std::string& key) {
      const auto segment = sim::DecodeOrAbort<pb::Segment>(GetObjects().Get(key)->body);
      return std::ranges::none_of(segment.changes(), is_selected);
    });
    cluster.CrashNode(node);
    return keys;
  }

  CatalogRunPointer run_;
  std::string revision_before_drop_;
};

TEST_F(MoveDamageTest, CopiesWithDifferentCorruptBlocksAreCombined) {
  GetConfig().tuning.leader.catalog.runs.block_bytes = 512;
  sim::SimNode& node = cluster.StartNode("node");
  PublishClones(node, 100);
  Flush(node);
  cluster.CloseNode(node);
  const std::vector<BlockDescriptor> blocks = ListBlocks(kContentSection);
  CorruptBlock(0, blocks.at(1));
  CorruptBlock(1, blocks.at(2));
  EXPECT_THAT(Repair({.verify_data = true}).losses, IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_EQ(ListStoredNames("table").size(), 100);
}

TEST_F(MoveDamageTest, DiscardLosesOnlyTheBlockWithoutACopy) {
  GetConfig().tuning.leader.catalog.runs.block_bytes = 512;
  sim::SimNode& node = cluster.StartNode("node");
  PublishClones(node, 100);
  Flush(node);
  cluster.CloseNode(node);
  const BlockDescriptor block = ListBlocks(kContentSection).at(1);
  std::vector<std::string> expected = ListStoredNames("table");
  std::erase_if(expected, [&](const std::string& name) {
    return block.first_key <= name && name <= block.last_key;
  });
  CorruptBlock(0, block);
  CorruptBlock(1, block);
  EXPECT_THAT(Repair(kDiscard).losses,
              ElementsAre(testing::Field(&RepairLoss::message, HasSubstr(block.first_key))));
  EXPECT_EQ(ListStoredNames("table"), expected);
}

TEST_F(MoveDamageTest, LostListingBlockIsRebuiltFromTheManifests) {
  sim::SimNode& node = cluster.StartNode("node");
  PublishClones(node, 100);
  Flush(node);
  cluster.CloseNode(node);
  CorruptBlock(0, ListBlocks(kListingSection).at(0));
  DeleteObjects({GetCopyKey(*run_, 1)});
  EXPECT_THAT(Repair({.verify_data = true}).losses, IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_EQ(ListStoredNames("table").size(), 100);
}

// Only the check after the actions verifies the data.
TEST_F(MoveDamageTest, OneRepairAlsoRestoresACopyThatItsLastCheckFinds) {
  sim::SimNode& node = cluster.StartNode("node");
  PublishClones(node, 10);
  Flush(node);
  cluster.CloseNode(node);
  CorruptBlock(1, ListBlocks(kListingSection).at(0));
  DeleteObjects({GetBindingKey("table")});
  EXPECT_THAT(Repair({.verify_data = true}).remaining_problems, IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(MoveDamageTest, DiscardEndsAFormerRunWithoutACopy) {
  sim::SimNode& node = cluster.StartNode("node");
  PublishClones(node, 10);
  Flush(node);
  const Result<View> view =
      node.Run(node.core().OpenView({.namespace_name = "table", .lease = 60min}));
  ASSERT_TRUE(view.ok());
  ASSERT_THAT(Commit(node, {{RenameNamespace{"table", "renamed"}}}), IsCommitted());
  RunFor(1s);
  OwnLog& log = node.core().components().own_log;
  ASSERT_TRUE(node.Run(log.catalog_maintainer().RewriteShard(log.GetSession(),
                                                             log.Find(ShardId("renamed"))))
                  .ok());
  cluster.CloseNode(node);
  DeleteObjects({GetCopyKey(*run_, 0), GetCopyKey(*run_, 1)});
  EXPECT_THAT(GetLostNames(Repair()), ElementsAre("table/"));
  EXPECT_THAT(Repair(kDiscard).remaining_problems, IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_EQ(ListStoredNames("renamed").size(), 10);
  sim::SimNode& server = cluster.StartNode("server");
  EXPECT_EQ(server.Run(server.core().RenewView({"table", view->id})).code(), StatusCode::kExpired);
}

TEST_F(MoveDamageTest, DiscardedPartLeavesTheViewOfARenamedTable) {
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "large", std::string(2048, 'x')), IsCommitted());
  ASSERT_THAT(Publish(node, "table", "small"), IsCommitted());
  Flush(node);
  const Result<View> view =
      node.Run(node.core().OpenView({.namespace_name = "table", .lease = 60min}));
  ASSERT_TRUE(view.ok());
  ASSERT_THAT(Commit(node, {{RenameNamespace{"table", "middle"}}}), IsCommitted());
  ASSERT_THAT(Commit(node, {{RenameNamespace{"middle", "last"}}}), IsCommitted());
  cluster.CloseNode(node);
  DeleteObjects(GetObjects().ListKeys("blobs/"));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("last/large"));
  sim::SimNode& server = cluster.StartNode("server");
  const Result<View> renewed = server.Run(server.core().RenewView({"table", view->id}));
  ASSERT_TRUE(renewed.ok());
  EXPECT_NE(renewed->revision, view->revision);
  const Result<PartPage> page =
      server.Run(server.core().ListParts("table", {.revision = renewed->revision}, kNoDeadline));
  ASSERT_TRUE(page.ok()) << page.status().message();
  EXPECT_THAT(page->parts, ElementsAre(testing::Field(&PartInfo::name, "small")));
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(MoveDamageTest, LostPartOfAnUnpurgedDropIsFoundAndDiscarded) {
  GetConfig().tuning.leader.max_parts_per_change = 4;
  GetConfig().tuning.leader.purge_step_bytes = 1;
  for (const bool is_renamed : {false, true}) {
    SCOPED_TRACE(is_renamed);
    sim::SimNode& node = cluster.StartNode("node");
    ASSERT_THAT(Commit(node, {{SetProperties{"table", {}, {}, true}}}), IsCommitted());
    ASSERT_THAT(Publish(node, "table", "z", std::string(2048, is_renamed ? 'x' : 'y')),
                IsCommitted());
    for (int index = 0; index < 300; ++index) {
      ASSERT_THAT(Publish(node, "table", fmt::format("{}-{}", is_renamed, index)), IsCommitted());
    }
    Flush(node);
    DropTable(node);
    if (is_renamed) {
      ASSERT_THAT(Commit(node, {{RenameNamespace{"table", "renamed"}}}), IsCommitted());
    }
    ASSERT_TRUE(
        node.core().components().own_log.Find(ShardId("table"))->state().part_table().has_drops());
    cluster.CrashNode(node);
    DeleteObjects(GetObjects().ListKeys("blobs/"));
    EXPECT_THAT(FindProblems(), ElementsAre(HasSubstr("does not exist")));
    const RepairReport report = Repair(kDiscard);
    EXPECT_THAT(GetLostNames(report), ElementsAre("table/z"));
    EXPECT_THAT(report.remaining_problems, IsEmpty());
    sim::SimNode& server = cluster.StartNode("server");
    ASSERT_THAT(Commit(server, {{SetProperties{"table", {}, {}, true}}}), IsCommitted());
    RunFor(2min);  // The purge ends.
    EXPECT_EQ(ListUndo(server).size(), 300);
    EXPECT_THAT(FindProblems(), IsEmpty());
    cluster.CloseNode(server);
  }
}

TEST_F(MoveDamageTest, LostResolutionOfAnExchangeBringsNoDroppedPartBack) {
  DeleteObjects(ExchangeDuringPurge([](const pb::Change& change) { return change.is_transfer(); }));
  Repair(kDiscard);
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("kept"));
  EXPECT_THAT(ListStoredNames("other"), IsEmpty());
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(MoveDamageTest, UndoKeepsThePartsOfALostRecordOfADetachedPurge) {
  DeleteObjects({ExchangeDuringPurge([](const pb::Change& change) {
                   return change.is_former_purge();
                 }).at(1)});
  Repair(kDiscard);
  EXPECT_THAT(FindProblems(), IsEmpty());
  sim::SimNode& server = cluster.StartNode("server");
  ASSERT_THAT(Publish(server, "table", "new"), IsCommitted());
  const PartTable& table =
      server.core().components().own_log.Find(ShardId("table"))->state().part_table();
  EXPECT_EQ(table.GetUsage().retained_count, 100);
}

TEST_F(MoveDamageTest, UndoKeepsTheDroppedPartsOfTheIntactFormerRuns) {
  GetConfig().tuning.leader.max_parts_per_change = 4;
  GetConfig().tuning.leader.purge_step_bytes = 1;
  sim::SimNode& node = cluster.StartNode("node");
  for (const char* prefix : {"a", "z"}) {
    for (int index = 0; index < 100; ++index) {
      ASSERT_THAT(Publish(node, "table", prefix + std::to_string(index)), IsCommitted());
    }
    Flush(node);
  }
  DropTable(node);
  ASSERT_THAT(Commit(node, {{RenameNamespace{"table", "renamed"}}}), IsCommitted());
  cluster.CrashNode(node);
  DeleteObjects({GetCopyKey(*run_, 0), GetCopyKey(*run_, 1)});
  EXPECT_THAT(Repair(kDiscard).losses,
              Contains(testing::Field(&RepairLoss::message, HasSubstr("from \"z0\" to \"z99\""))));
  EXPECT_THAT(FindProblems(), IsEmpty());
  sim::SimNode& server = cluster.StartNode("server");
  ASSERT_THAT(Commit(server, {{SetProperties{"table", {}}}}), IsCommitted());
  RunFor(1min);
  EXPECT_EQ(ListUndo(server).size(), 100);
}

TEST_F(MoveDamageTest, RunningNodeServesATableAfterItsSecondRepair) {
  sim::SimNode* observer = nullptr;
  for (const bool is_last : {false, true}) {
    const std::vector<sim::SimNode*> nodes = SplitTable();
    if (is_last) {
      observer = &cluster.StartNode("observer", NodeMode::kReadOnly);
      ASSERT_FALSE(ListNames(*observer, "table").empty());
    }
    for (sim::SimNode* node : nodes) {
      cluster.CrashNode(*node);
    }
    std::vector<std::string> keys = GetObjects().ListKeys("logs/");
    std::erase_if(keys, [](const std::string& key) { return key.ends_with("head"); });
    DeleteObjects(keys);
    Repair(kDiscard);
  }
  ASSERT_THAT(Publish(cluster.StartNode("server"), "table", "new"), IsCommitted());
  EXPECT_THAT(ListNames(*observer, "table"), ElementsAre("new"));
}

// No object shows that the log of one child has lost its end, but the other shards have a later
// map.
TEST_F(MoveDamageTest, ShardWithoutTheNewestMapIsReportedAndRepaired) {
  GetConfig().options.split_load = 10;
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& first = cluster.StartNode("first");
  sim::SimNode& second = cluster.StartNode("second");
  const LogId log = GetLog(second);
  std::vector<std::string> names;
  {
    const BackgroundLoad load(first, "table");
    ASSERT_TRUE(cluster.scheduler().RunUntil(
        [&] { return cluster.GetCounters()["shard.splits"] > 0; }, 1min));
    RunFor(200ms);
  }
  RunFor(200ms);
  names = ListNames(first, "table");
  cluster.CrashNode(first);
  cluster.CrashNode(second);
  RunFor(1s);
  DeleteObjects(ListSegments(log));
  EXPECT_THAT(FindProblems(), Contains(HasSubstr("lacks a split or a join")));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/"));
  EXPECT_THAT(FindProblems(), IsEmpty());
  EXPECT_GT(ListStoredNames("table").size(), names.size() / 2);
}

TEST_F(MoveDamageTest, SecondSealDoesNotHideALostEnd) {
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& leader = cluster.StartNode("leader");
  const LogId log = GetLog(leader);
  for (const char* name : {"first", "second"}) {
    ASSERT_THAT(Publish(leader, name, "early"), IsCommitted());
  }
  const auto kept_count = std::ssize(ListSegments(log));
  ASSERT_THAT(Publish(leader, "first", "last"), IsCommitted());
  cluster.CrashNode(leader);
  sim::SimNode& successor = cluster.StartNode("successor");
  ASSERT_THAT(Publish(successor, "first", "later"), IsCommitted());
  cluster.CrashNode(successor);
  const std::vector<std::string> keys = ListSegments(log);
  DeleteObjects({keys.begin() + kept_count, keys.end()});
  sim::SimNode& third = cluster.StartNode("third");
  ASSERT_THAT(Publish(third, "second", "later"), IsCommitted());
  cluster.CrashNode(third);
  EXPECT_THAT(GetLostNames(Repair()), Contains("first/"));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), Contains("first/"));
  EXPECT_THAT(ListStoredNames("first"), ElementsAre("early", "later"));
  EXPECT_THAT(ListStoredNames("second"), ElementsAre("early", "later"));
  EXPECT_THAT(FindProblems(), IsEmpty());
}

}  // namespace
}  // namespace deed
