#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(RecentRemovalsTest, ReadOfAJustReplacedVersionReadsNoSegment) {
  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("leader");
  const std::string version = Publish(node, "table", "part", "old").parts.at(0).version;
  EXPECT_THAT(Commit(node, {{Remove{"table", "part"}}}), IsCommitted());
  EXPECT_EQ(node.Run(node.Fetch({"table", "part", version}))->at("data.bin"), "old");
  EXPECT_EQ(cluster.GetCounters()["node.replaced_versions_read"], 0);

  cluster.scheduler().RunFor(10s);
  EXPECT_THAT(Publish(node, "table", "other"), IsCommitted());
  EXPECT_EQ(node.Run(node.Fetch({"table", "part", version}))->at("data.bin"), "old");
  EXPECT_EQ(cluster.GetCounters()["node.replaced_versions_read"], 1);
}

TEST(SlowStoreTest, LateOperationCostsNoPack) {
  sim::Cluster cluster{{.latency = kS3Latency}};
  sim::SimNode& leader = cluster.StartNode("leader");
  sim::SimNode& peer = cluster.StartNode("peer");
  EXPECT_THAT(Publish(leader, "shared", "first"), IsCommitted());
  cluster.server().SetFaults({{.client = "leader", .latency_multiplier = 10}});
  const BackgroundLoad load(peer, "shared");
  cluster.scheduler().RunFor(1s);
  EXPECT_THAT(Publish(peer, "shared", "late", std::string(100'000, 'x')), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 0);
}

// The load keeps the small log of the leader nearly full.
class BacklogTest : public ::testing::Test {
 public:
  BacklogTest() {
    EXPECT_THAT(Publish(leader, "shared", "first"), IsCommitted());
    load.emplace(leader, "shared");
    cluster.scheduler().RunFor(2s);
    EXPECT_THAT(Publish(peer, "shared", "small"), IsCommitted());
  }

  sim::SimNode& StartLeader() {
    cluster.default_config().tuning.leader.log.max_unproven_bytes = 4096;
    return cluster.StartNode("leader");
  }

  sim::Cluster cluster{{.latency = kS3Latency}};
  sim::SimNode& leader = StartLeader();
  sim::SimNode& peer = cluster.StartNode("peer");
  std::optional<BackgroundLoad> load;
  const std::string content = std::string(100'000, 'x');
};

TEST_F(BacklogTest, LargePayloadGoesToAPackAndIsReadable) {
  EXPECT_THAT(Publish(peer, "shared", "large", content), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 1);
  EXPECT_EQ(leader.Run(leader.Fetch({"shared", "large"}))->at("data.bin"), content);
}

TEST_F(BacklogTest, LimitEndsWithTheBacklog) {
  load.reset();
  cluster.scheduler().RunFor(15s);
  EXPECT_THAT(Publish(peer, "shared", "idle"), IsCommitted());
  EXPECT_THAT(Publish(peer, "shared", "large", content), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 0);
  EXPECT_EQ(leader.core().GetStatus().admission.reason, "");
}

TEST_F(BacklogTest, PayloadGoesToTheLeaderIfThePackCannotBeWritten) {
  cluster.server().SetFaults({{.key_prefix = "packs/", .error_before_apply = 1}});
  EXPECT_THAT(Publish(peer, "shared", "large", content), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 0);
  EXPECT_EQ(leader.Run(leader.Fetch({"shared", "large"}))->at("data.bin"), content);
}

}  // namespace
}  // namespace deed
