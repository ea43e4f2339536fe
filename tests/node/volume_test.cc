// Unloaded namespaces, deferred drops (S36, S37) and takeovers of large tables.
#include "format/keys.h"
#include "fsck/fsck.h"
#include "pool/binding.h"
#include "pool/unloaded_directory.h"
#include "repair/repair.h"
#include "sim/stored_message.h"
#include "sim/world/store_client.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::SizeIs;

class VolumeTest : public ::testing::Test {
 protected:
  VolumeTest() {
    cluster_.default_config().options.collector = {.retention = 1s, .undo_period = 0s};
  }

  NodeTuning& GetTuning() { return cluster_.default_config().tuning; }
  ObjectTable& GetObjects() { return cluster_.server().objects(); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters().at(name); }

  bool IsTableUnloaded() {
    return IsUnloaded(
        client_.runtime.Run(ReadBinding(client_.pool, ShardId("table"), kNoDeadline))->value);
  }

  std::vector<FsckProblem> FindProblems() {
    sim::StoreClient client(cluster_.scheduler(), cluster_.server(), "fsck");
    return client.runtime
        .Run(CheckPool(client.pool, PoolSettings().member_shard_count, {.verify_data = true}, 30s))
        ->problems;
  }

  RepairReport Repair(bool discards_lost) {
    sim::StoreClient client(cluster_.scheduler(), cluster_.server(), "repair");
    const Result<RepairReport> report = client.runtime.Run(RepairStoredObjects(
        client.pool, {.verify_data = true, .discards_lost = discards_lost}, 30s));
    EXPECT_TRUE(report.ok()) << report.status().message();
    return report.ok() ? *report : RepairReport();
  }

  // Leaves a pool without nodes, in which no log has the table.
  void CreateUnloadedTable() {
    sim::SimNode& node = cluster_.StartNode("first");
    ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
    RunFor(30s);
    ASSERT_TRUE(IsTableUnloaded());
    cluster_.CloseNode(node);
  }

  static void CreateClones(sim::SimNode& node, int count) {
    ASSERT_THAT(Publish(node, "table", "source"), IsCommitted());
    Transaction clones;
    for (int index = 0; index < count; ++index) {
      clones.mutations.emplace_back(Clone{.namespace_name = "table",
                                          .name = "source",
                                          .to_name = fmt::format("part_{:04}", index)});
    }
    ASSERT_THAT(Commit(node, std::move(clones)), IsCommitted());
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::StoreClient client_{cluster_.scheduler(), cluster_.server(), "reader"};
};

TEST_F(VolumeTest, UnloadedNamespaceIsReadWithoutALeaderAndKeepsItsReceipts) {
  sim::SimNode& node = cluster_.StartNode("first");
  const Transaction transaction{{CreatePut(node, "table", "part")},
                                node.core().CreateOperationId()};
  ASSERT_THAT(Commit(node, transaction), IsCommitted());
  RunFor(30s);
  ASSERT_TRUE(IsTableUnloaded());

  sim::SimNode& other = cluster_.StartNode("second");
  EXPECT_EQ(other.Run(other.Fetch({"table", "part"}))->at("data.bin"), "content");
  RunFor(1s);
  EXPECT_TRUE(IsTableUnloaded());
  EXPECT_THAT(FindProblems(), IsEmpty());

  EXPECT_THAT(Commit(node, transaction), IsCommitted());
  EXPECT_THAT(Publish(node, "table", "later"), IsCommitted());
  EXPECT_THAT(ListNames(other, "table"), ElementsAre("later", "part"));
}

TEST_F(VolumeTest, RarelyWrittenTableStaysLoadedUntilItsWritesEnd) {
  sim::SimNode& node = cluster_.StartNode("first");
  for (int index = 0; index < 5; ++index) {
    ASSERT_THAT(Publish(node, "table", fmt::format("part_{}", index)), IsCommitted());
    RunFor(40s);
  }
  EXPECT_EQ(GetCounter("node.shards_unloaded"), 1);
  RunFor(3min);
  EXPECT_TRUE(IsTableUnloaded());
}

TEST_F(VolumeTest, DroppedNamespaceLosesItsReceiptsAndItsDirectoryEntry) {
  cluster_.default_config().options.pool_settings.receipt_retention = 60s;
  sim::SimNode& node = cluster_.StartNode("first");
  ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
  ASSERT_THAT(Commit(node, {{Drop{"table"}}}), IsCommitted());
  const auto read_entries = [&] {
    return *client_.runtime.Run(ReadUnloadedDirectory(
        client_.pool, GetUnloadedDirectoryIndex(ShardId("table")), kNoDeadline));
  };
  RunFor(30s);
  EXPECT_THAT(read_entries(), SizeIs(1));
  RunFor(150s);
  EXPECT_THAT(read_entries(), IsEmpty());
  EXPECT_TRUE(IsTableUnloaded());
}

TEST_F(VolumeTest, RepairRestoresTheBindingAndTheDirectoryOfAnUnloadedNamespace) {
  CreateUnloadedTable();
  for (const std::string& key :
       {GetUnloadedDirectoryKey(GetUnloadedDirectoryIndex(ShardId("table"))),
        GetBindingKey("table")}) {
    ASSERT_TRUE(GetObjects().Delete(key).ok());
    EXPECT_THAT(FindProblems(), SizeIs(1)) << key;
    EXPECT_THAT(Repair(/*discards_lost=*/false).losses, IsEmpty()) << key;
    EXPECT_THAT(FindProblems(), IsEmpty()) << key;
  }
  EXPECT_THAT(ListNames(cluster_.StartNode("second"), "table"), ElementsAre("part"));
}

TEST_F(VolumeTest, LateSnapshotOfAnEarlierTermLeavesTheMarker) {
  CreateUnloadedTable();
  const auto old_marker = sim::ParseOrAbort<pb::BindingMarker>(
      sim::DecodeOrAbort<pb::Register>(GetObjects().Get(GetBindingMarkerKey("table"))->body)
          .value());
  sim::SimNode& node = cluster_.StartNode("second");
  ASSERT_THAT(Publish(node, "table", "second"), IsCommitted());
  RunFor(10min);
  ASSERT_TRUE(IsTableUnloaded());
  cluster_.CloseNode(node);
  EXPECT_TRUE(
      client_.runtime.Run(BindUnloadedTerm(client_.pool, ShardId("table"), old_marker, kNoDeadline))
          .ok());
  EXPECT_THAT(ListNames(cluster_.StartNode("third"), "table"), ElementsAre("part", "second"));
}

TEST_F(VolumeTest, LostMarkerOfAnUnloadedNamespaceIsALossAndNotAnEmptyTable) {
  CreateUnloadedTable();
  ASSERT_TRUE(GetObjects().Delete(GetBindingMarkerKey("table")).ok());
  sim::SimNode& node = cluster_.StartNode("second");
  EXPECT_EQ(node.Run(node.Fetch({"table", "part"})).code(), StatusCode::kCorrupt);
  EXPECT_THAT(Repair(/*discards_lost=*/false).losses, SizeIs(1));
  EXPECT_EQ(node.Run(node.Fetch({"table", "part"})).code(), StatusCode::kCorrupt);
  EXPECT_THAT(Repair(/*discards_lost=*/true).remaining_problems, IsEmpty());
  EXPECT_THAT(ListNames(node, "table"), IsEmpty());
}

TEST_F(VolumeTest, DeferredDropSurvivesInTheDeltaOfACheckpoint) {
  GetTuning().leader.max_parts_per_change = 2;
  GetTuning().leader.purge_step_bytes = 1;
  GetTuning().leader.log.checkpoint_segment_count = 2;
  sim::SimNode& node = cluster_.StartNode("first");
  CreateClones(node, 1000);
  RunFor(5s);
  ASSERT_THAT(Commit(node, {{Drop{"table"}}}), IsCommitted());
  RunFor(300ms);
  cluster_.CrashNode(node);
  EXPECT_THAT(ListNames(cluster_.StartNode("reader", NodeMode::kReadOnly), "table"), IsEmpty());
  EXPECT_GT(GetCounter("node.checkpoint_deltas_read"), 0);
  EXPECT_LT(GetCounter("node.parts_purged"), 500);
}

TEST_F(VolumeTest, DeferredDropKeepsRevisionsAndSurvivesATakeover) {
  GetTuning().leader.max_parts_per_change = 2;
  cluster_.default_config().options.collector.retention = 5min;
  sim::SimNode& node = cluster_.StartNode("first");
  sim::SimNode& other = cluster_.StartNode("second");
  CreateClones(node, 1000);
  const auto list = [&](ListOptions options) {
    return *other.Run(other.core().ListParts("table", std::move(options), kNoDeadline));
  };
  const std::string revision = list({.limit = 1}).revision;

  ASSERT_THAT(Commit(node, {{Drop{"table"}}}), IsCommitted());
  ASSERT_THAT(Publish(node, "table", "source", "new content"), IsCommitted());
  RunFor(300ms);
  ASSERT_LT(GetCounter("node.parts_purged"), 500);
  cluster_.CrashNode(node);

  ASSERT_THAT(Publish(other, "table", "later"), IsCommitted());
  EXPECT_THAT(ListNames(other, "table"), ElementsAre("later", "source"));
  EXPECT_THAT(list({.limit = 2000, .revision = revision}).parts, SizeIs(1001));
  EXPECT_THAT(FindProblems(), IsEmpty());
  RunFor(2min);
  EXPECT_GE(GetCounter("node.parts_purged"), 1000);
  EXPECT_THAT(list({.limit = 2000, .revision = revision}).parts, SizeIs(1001));
}

TEST_F(VolumeTest, SuccessorCommitsBeforeItHasReadAllParts) {
  GetTuning().leader.catalog.flush_bytes = 4096;
  GetTuning().leader.catalog.runs.block_bytes = 64;
  cluster_.default_config().options.collector.retention = 5min;
  sim::SimNode& node = cluster_.StartNode("first");
  sim::SimNode& other = cluster_.StartNode("second");
  CreateClones(node, 100);
  RunFor(5s);
  cluster_.CrashNode(node);

  EXPECT_THAT(Commit(other, {{Remove{"table", "part_0007"}}}), IsCommitted());
  EXPECT_EQ(GetCounter("catalog.reads"), 2);  // An index and a block.
  EXPECT_THAT(Publish(other, "table", "part_0008"), IsRefused(Reason::kAlreadyExists));
  EXPECT_THAT(ListNames(other, "table"), SizeIs(100));
  RunFor(5s);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

}  // namespace
}  // namespace deed
