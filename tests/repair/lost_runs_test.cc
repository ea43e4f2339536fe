// Damage to the runs of a catalog (S124).
#include "leader/catalog_maintainer.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

// The oldest run has "a" and "b", the next one removes "a" and adds "c", and the newest has "d".
class LostRunsTest : public ::testing::Test, public RepairCluster {
 protected:
  LostRunsTest() {
    EXPECT_THAT(Publish(node_, "table", "a", std::string(2048, 'a')), IsCommitted());
    EXPECT_THAT(Publish(node_, "table", "b", std::string(2048, 'b')), IsCommitted());
    Flush(node_);
    EXPECT_THAT(Commit(node_, {{Remove{"table", "a"}, CreatePut(node_, "table", "c")}}),
                IsCommitted());
    run_ = Flush(node_);
    EXPECT_THAT(Publish(node_, "table", "d"), IsCommitted());
    Flush(node_);
  }

  CatalogRunPointer Flush(sim::SimNode& node) {
    OwnLog& log = node.core().components().own_log;
    const ShardLeaderPointer shard = log.Find(ShardId("table"));
    EXPECT_TRUE(node.Run(log.catalog_maintainer().FlushShard(log.GetSession(), shard)).ok());
    RunFor(500ms);
    return shard->state().part_table().runs().GetRuns().at(0);
  }

  void ExpectRestoredCopy(int copy_index) {
    ASSERT_THAT(FindProblems(), ElementsAre(HasSubstr("one of the two copies")));
    const RepairReport report = Repair({.verify_data = true});
    EXPECT_THAT(report.losses, IsEmpty());
    EXPECT_FALSE(report.is_collector_stopped);
    EXPECT_THAT(FindProblems(), IsEmpty());
    cluster.CloseNode(node_);
    DeleteObjects({GetCopyKey(*run_, 1 - copy_index)});
    EXPECT_THAT(ListStoredNames("table"), ElementsAre("b", "c", "d"));
  }

  sim::SimNode& node_ = cluster.StartNode("node");
  CatalogRunPointer run_;
};

TEST_F(LostRunsTest, RestoresAMissingCopy) {
  DeleteObjects({GetCopyKey(*run_, 0)});
  ExpectRestoredCopy(0);
}

TEST_F(LostRunsTest, RestoresACorruptSecondCopy) {
  ASSERT_TRUE(GetObjects().Corrupt(GetCopyKey(*run_, 1), 3).ok());
  ExpectRestoredCopy(1);
}

TEST_F(LostRunsTest, DiscardsOnlyTheEntriesOfARunWithoutACopy) {
  ASSERT_THAT(Publish(node_, "table", "a"), IsCommitted());
  DeleteObjects({GetCopyKey(*run_, 0), GetCopyKey(*run_, 1)});
  const RepairReport report = Repair();
  EXPECT_THAT(report.losses,
              ElementsAre(testing::Field(&RepairLoss::message, HasSubstr("from \"a\" to \"c\""))));
  EXPECT_TRUE(report.is_collector_stopped);

  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/"));
  EXPECT_THAT(FindProblems(), IsEmpty());
  // The lost run had the only shadow of the first "a".
  EXPECT_THAT(Commit(node_, {{Remove{"table", "a"}}}), IsCommitted());
  EXPECT_THAT(ListNames(node_, "table"), ElementsAre("b", "d"));
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST(LostRunListTest, SalvageOmitsTheShadowsOfRunsInALostSection) {
  pb::SnapshotPiece piece;
  piece.add_shadows()->set_name("part");
  ShardReplica replica(ShardId("table"));
  EXPECT_EQ(replica.ApplyPiece(DecodedPiece(piece)).code(), StatusCode::kCorrupt);
  replica.TolerateLostChanges();
  EXPECT_EQ(replica.ApplyPiece(DecodedPiece(piece)).message(), "");
  EXPECT_THAT(replica.state().part_table().shadows(), IsEmpty());
}

TEST_F(LostRunsTest, DiscardsAStoredPartWhoseBlobIsLost) {
  DeleteObjects(GetObjects().ListKeys("blobs/"));
  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/b"));
  EXPECT_THAT(ListNames(node_, "table"), ElementsAre("c", "d"));
}

TEST_F(LostRunsTest, LostFlushLosesNoPartOfAnIntactRecord) {
  RunFor(10s);  // No further checkpoint is due.
  ASSERT_THAT(Publish(node_, "table", "e"), IsCommitted());
  const auto kept_count = std::ssize(ListSegments(GetLog(node_)));
  Flush(node_);
  const std::vector<std::string> keys = ListSegments(GetLog(node_));
  ASSERT_THAT(Publish(node_, "table", "f"), IsCommitted());
  Flush(node_);
  ASSERT_THAT(Commit(node_, {{Remove{"table", "f"}, Remove{"table", "b"}}}), IsCommitted());
  cluster.CrashNode(node_);
  DeleteObjects({keys.begin() + kept_count, keys.end()});

  EXPECT_THAT(GetLostNames(Repair(kDiscard)), ElementsAre("table/"));
  EXPECT_THAT(ListStoredNames("table"), ElementsAre("c", "d", "e"));
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(LostRunsTest, CheckContinuesAfterACompactionHasDeletedItsRuns) {
  for (int batch = 0; batch < 3; ++batch) {  // The scan visits some of them before it is paused.
    Transaction transaction;
    for (int index = 0; index < 200; ++index) {
      transaction.mutations.emplace_back(Clone{"table", "b", fmt::format("b{}-{}", batch, index)});
    }
    ASSERT_THAT(Commit(node_, std::move(transaction)), IsCommitted());
  }
  cluster.CloseNode(node_);
  GetConfig().tuning.leader.catalog.runs = {.block_bytes = 512, .run_bytes = 1024};
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "z"), IsCommitted());
  Flush(node);
  OwnLog& log = node.core().components().own_log;
  const ShardLeaderPointer shard = log.Find(ShardId("table"));
  const std::string key = GetCopyKey(*shard->state().part_table().runs().GetRuns().at(0), 0);
  const auto repair = StartRepair();
  repair->PauseAt([&, is_paused = false](const sim::StoreEvent& event) mutable {
    return event.key == key && !event.is_reply && !std::exchange(is_paused, true);
  });
  ASSERT_FALSE(repair->RunUntilPaused());
  const std::vector<CatalogRunPointer> runs = shard->state().part_table().runs().GetRuns();
  ASSERT_THAT(Commit(node, {{Rename{"table", "b", "y"}}}), IsCommitted());
  ASSERT_TRUE(node.Run(log.catalog_maintainer().RewriteShard(log.GetSession(), shard)).ok());
  RunFor(500ms);
  DeleteObjects({GetCopyKey(*runs[0], 0), GetCopyKey(*runs[0], 1)});
  const RepairReport report = FinishRepair(*repair);
  EXPECT_THAT(report.actions, IsEmpty());
  EXPECT_THAT(report.remaining_problems, IsEmpty());
}

// The references of stored parts move without a record, and the shards resolve a split separately.
TEST(SplitRunsTest, CheckCountsEachPartOnceWheneverTheNodesCrashDuringASplit) {
  for (int write_count = 0; write_count < 16; ++write_count) {
    SCOPED_TRACE(write_count);
    RepairCluster pool;
    pool.GetConfig().options.max_shard_count = 2;
    pool.GetConfig().options.split_load = 10;
    pool.GetConfig().tuning.leader.catalog.flush_bytes = 1;
    sim::SimNode& first = pool.cluster.StartNode("first");
    sim::SimNode& second = pool.cluster.StartNode("second");
    for (int index = 0; index < 8; ++index) {
      ASSERT_THAT(Publish(first, "table", std::to_string(index)), IsCommitted());
      pool.RunFor(500ms);
    }
    ASSERT_TRUE(first.Run(first.core().RunCollector({}, kNoDeadline)).ok());
    // The shard of this node resolves the split last.
    second.store().SetInterceptor([](const sim::StoreEvent& /*event*/) { return Duration(40ms); });
    const BackgroundLoad load(first, "table");
    const auto is_splitting = [&] {
      const ShardLeaderPointer root = first.core().components().own_log.Find(ShardId("table"));
      return root != nullptr && !root->control().IsSoleShard();
    };
    ASSERT_TRUE(pool.cluster.scheduler().RunUntil(is_splitting, 1min));
    int count = 0;
    pool.cluster.server().SetObserver([&](const AppliedChange& /*change*/) { ++count; });
    ASSERT_TRUE(pool.cluster.scheduler().RunUntil([&] { return count >= write_count; }, 1min));
    pool.cluster.server().SetObserver(nullptr);
    pool.cluster.CrashNode(first);
    pool.cluster.CrashNode(second);
    pool.RunFor(1s);
    EXPECT_THAT(pool.FindProblems(), IsEmpty());
  }
}

}  // namespace
}  // namespace deed
