// Repairs, fsck and unloading, where they meet the collector and takeovers.
#include "format/keys.h"
#include "fsck/fsck.h"
#include "node/node_components.h"
#include "repair/repair.h"
#include "sim/world/store_client.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::HasSubstr;
using ::testing::IsEmpty;

class MaintenanceTest : public ::testing::Test {
 protected:
  sim::NodeConfig& GetConfig() { return cluster_.default_config(); }
  ObjectTable& GetObjects() { return cluster_.server().objects(); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }

  static LogId GetLog(sim::SimNode& node) {
    return node.core().components().own_log.GetSession()->log();
  }

  std::vector<std::string> FindProblems() {
    sim::StoreClient client(cluster_.scheduler(), cluster_.server(), "fsck");
    const Result<FsckReport> report =
        client.runtime.Run(CheckPool(client.pool, PoolSettings().member_shard_count, {}, 30s));
    std::vector<std::string> messages;
    for (const FsckProblem& problem : report->problems) {
      messages.push_back(problem.message);
    }
    return messages;
  }

  sim::Cluster cluster_;
};

TEST_F(MaintenanceTest, RunningCollectorKeepsTheSealsThatARepairAddsToARetiredLog) {
  GetConfig().options.collector = {.interval = 1s, .retention = 0s};
  GetConfig().tuning.collector.max_idle_interval_factor = 1;
  cluster_.StartNode("actor");
  GetConfig().options.collector.is_enabled = false;
  sim::SimNode& writer = cluster_.StartNode("writer");
  ASSERT_THAT(Publish(writer, "table", "part"), IsCommitted());
  ASSERT_THAT(Commit(writer, {{Remove{"table", "part"}}}), IsCommitted());
  const LogId log = GetLog(writer);
  cluster_.CloseNode(writer);
  RunFor(1min);
  ASSERT_EQ(cluster_.GetCounters().at("gc.retirements"), 1);

  ASSERT_TRUE(GetObjects().Delete(GetHeadKey(log)).ok());
  sim::StoreClient client(cluster_.scheduler(), cluster_.server(), "repair");
  ASSERT_TRUE(client.runtime.Run(RepairStoredObjects(client.pool, {}, 30s)).ok());
  RunFor(1min);
  EXPECT_THAT(FindProblems(), IsEmpty());
}

TEST_F(MaintenanceTest, FsckNamesALostSealAfterTheEndOfTheLog) {
  GetConfig().options.collector.is_enabled = false;
  GetConfig().tuning.leader.log.min_overlap_count = 0;
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& first = cluster_.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "part"), IsCommitted());
  const LogId log = GetLog(first);
  cluster_.CrashNode(first);
  ASSERT_THAT(Publish(cluster_.StartNode("second"), "table", "later"), IsCommitted());
  ASSERT_GT(cluster_.GetCounters().at("log.extra_seals_created"), 0);

  const std::string key = GetObjects().ListKeys("logs/" + log.ToString() + "/0").back();
  ASSERT_TRUE(GetObjects().Delete(key).ok());
  EXPECT_THAT(FindProblems(), ::testing::Contains(HasSubstr(key)));
}

TEST_F(MaintenanceTest, RepairLosesNothingIfAnUnnamedCheckpointCoversTheCorruptLastSegment) {
  GetConfig().options.collector.is_enabled = false;
  sim::SimNode& first = cluster_.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "part"), IsCommitted());
  ASSERT_THAT(Commit(first, {{Remove{"table", "part"}}}), IsCommitted());
  const LogId log = GetLog(first);
  const std::string segment_key = GetObjects().ListKeys("logs/" + log.ToString() + "/0").back();
  cluster_.server().SetFaults(
      {{.key_prefix = GetHeadKey(log), .client = "first", .error_before_apply = 1}});
  const auto has_checkpoint = [&] {
    return GetObjects().Contains(ObjectId::ForCheckpoint(log, 1).ToKey());
  };
  ASSERT_TRUE(cluster_.scheduler().RunUntil(has_checkpoint, 10s));
  cluster_.CrashNode(first);
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& second = cluster_.StartNode("second");
  ASSERT_THAT(Publish(second, "table", "later"), IsCommitted());
  cluster_.CrashNode(second);

  ASSERT_TRUE(GetObjects().Overwrite(segment_key, Cord("corrupt")).ok());
  sim::StoreClient client(cluster_.scheduler(), cluster_.server(), "repair");
  const Result<RepairReport> report = client.runtime.Run(RepairStoredObjects(client.pool, {}, 30s));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_THAT(report->losses, IsEmpty());
  EXPECT_THAT(ListNames(cluster_.StartNode("third"), "table"), ::testing::ElementsAre("later"));
}

// After the exit, the checkpoint is the only copy of the state (S31).
TEST_F(MaintenanceTest, ClosingNodeRewritesItsCorruptCheckpoint) {
  GetConfig().options.collector.is_enabled = false;
  sim::SimNode& node = cluster_.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
  RunFor(10s);
  const std::string key = ObjectId::ForCheckpoint(GetLog(node), 1).ToKey();
  ASSERT_TRUE(GetObjects().Contains(key));
  ASSERT_TRUE(GetObjects().Overwrite(key, Cord("corrupt")).ok());
  cluster_.CloseNode(node);
  EXPECT_THAT(ListNames(cluster_.StartNode("reader", NodeMode::kReadOnly), "table"),
              ::testing::ElementsAre("part"));
}

TEST_F(MaintenanceTest, RepairReplacesACorruptDirectoryOfUnloadedNamespaces) {
  GetConfig().options.collector.is_enabled = false;
  GetConfig().tuning.unload = {.idle_timeout = 1s, .min_led_time = 1s};
  ASSERT_THAT(Publish(cluster_.StartNode("node"), "table", "part"), IsCommitted());
  RunFor(1min);
  const std::vector<std::string> keys = GetObjects().ListKeys("unloaded/");
  ASSERT_EQ(keys.size(), 1);
  ASSERT_TRUE(GetObjects().Overwrite(keys.front(), Cord("corrupt")).ok());
  ASSERT_THAT(FindProblems(), ::testing::Contains(HasSubstr(keys.front())));

  sim::StoreClient client(cluster_.scheduler(), cluster_.server(), "repair");
  ASSERT_TRUE(client.runtime.Run(RepairStoredObjects(client.pool, {}, 30s)).ok());
  EXPECT_THAT(FindProblems(), IsEmpty());
}

}  // namespace
}  // namespace deed
