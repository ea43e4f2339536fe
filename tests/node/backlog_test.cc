#include "peer/inline_limit.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(InlineLimitTest, FallsWithTheSquareOfTheBacklog) {
  const NodeTuning tuning;
  EXPECT_EQ(GetInlineLimit(tuning.peer, 4 << 20), std::nullopt);
  EXPECT_EQ(GetInlineLimit(tuning.peer, 8 << 20), 64 << 10);
  EXPECT_EQ(GetInlineLimit(tuning.peer, 16 << 20), 16 << 10);
  EXPECT_EQ(GetInlineLimit(tuning.peer, 256 << 20), tuning.peer.min_inline_limit_bytes);
}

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

TEST(SlowLeaderTest, PayloadGoesToAPackWhileAnEarlierOneIsLate) {
  sim::Cluster cluster{{.latency = kS3Latency}};
  sim::SimNode& leader = cluster.StartNode("leader");
  sim::SimNode& peer = cluster.StartNode("peer");
  EXPECT_THAT(Publish(leader, "shared", "first"), IsCommitted());
  const std::string content(100'000, 'x');
  EXPECT_THAT(Publish(peer, "shared", "inline", content), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 0);

  cluster.server().SetFaults({{.client = "leader", .latency_multiplier = 40}});
  const BackgroundLoad load(peer, "shared");
  cluster.scheduler().RunFor(1s);
  EXPECT_THAT(Publish(peer, "shared", "packed", content), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 1);
}

TEST(BusyLeaderTest, CallersBatchOnlyWhileTheLeaderServesManyRequests) {
  sim::Cluster cluster{{.latency = kS3Latency}};
  cluster.default_config().tuning.peer.batching_request_count = 3;
  sim::SimNode& leader = cluster.StartNode("leader");
  sim::SimNode& peer = cluster.StartNode("peer");
  EXPECT_THAT(Publish(leader, "shared", "first"), IsCommitted());
  {
    const BackgroundLoad load(peer, "shared");
    cluster.scheduler().RunFor(2s);
    EXPECT_EQ(load.failed_count(), 0);
  }
  cluster.scheduler().RunFor(2s);
  // The last reply to the load may still have asked for batches.
  EXPECT_THAT(Publish(peer, "shared", "idle"), IsCommitted());
  const uint64_t batched_count = cluster.GetCounters()["node.operations_batched"];
  EXPECT_GT(batched_count, 50);
  EXPECT_THAT(Publish(peer, "shared", "last"), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.operations_batched"], batched_count);
}

// Any unproven record counts as a backlog, and the leader always has one.
class BacklogTest : public ::testing::Test {
 public:
  BacklogTest() {
    EXPECT_THAT(Publish(leader, "shared", "first"), IsCommitted());
    load.emplace(leader, "shared");
    cluster.scheduler().RunFor(1s);
    EXPECT_THAT(Publish(peer, "shared", "small"), IsCommitted());
  }

  sim::SimNode& StartLeader() {
    cluster.default_config().tuning.peer.shedding_unproven_bytes = 1;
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

TEST_F(BacklogTest, PayloadGoesToTheLeaderIfThePackCannotBeWritten) {
  cluster.server().SetFaults({{.key_prefix = "packs/", .error_before_apply = 1}});
  EXPECT_THAT(Publish(peer, "shared", "large", content), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 0);
  EXPECT_EQ(leader.Run(leader.Fetch({"shared", "large"}))->at("data.bin"), content);
}

}  // namespace
}  // namespace deed
