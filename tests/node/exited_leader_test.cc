// The TTLs of a leader that has exited end, and no read seals the log of a paused one (S143).
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class ExitedLeaderTest : public ::testing::Test {
 protected:
  ExitedLeaderTest() {
    cluster_.default_config().options.collector.is_enabled = false;
    cluster_.default_config().tuning.placement.min_tenure = 60min;
    leader_ = &cluster_.StartNode("leader");
    reader_ = &cluster_.StartNode("reader");
  }

  void PutMarker(const std::string& table, std::chrono::milliseconds ttl) {
    const Put put{.namespace_name = table, .name = "marker", .is_empty = true, .ttl = ttl};
    ASSERT_THAT(Commit(*leader_, {{put}}), IsCommitted());
  }

  // Returns once gossip has spread the leader's record, and before the TTL has ended.
  void PutMarkers(std::chrono::milliseconds ttl) {
    PutMarker("a", ttl);
    PutMarker("b", ttl);
    cluster_.scheduler().RunFor(4s);
  }

  StatusCode ResolveMarker(const std::string& table) {
    return reader_->Run(reader_->core().Resolve({table, "marker"})).code();
  }

  void ExpectReadToEndOverdueTtl() {
    cluster_.scheduler().RunFor(10s);
    ResolveMarker("a");
    cluster_.scheduler().RunFor(3s);
    EXPECT_EQ(ResolveMarker("a"), StatusCode::kNotFound);
  }

  uint64_t GetSealCount() { return cluster_.GetCounters()["log.seals_created"]; }

  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode* leader_ = nullptr;
  sim::SimNode* reader_ = nullptr;
};

TEST_F(ExitedLeaderTest, AServerSealsTheLogWithoutARead) {
  PutMarkers(6s);
  cluster_.CrashNode(*leader_);
  cluster_.scheduler().RunFor(10s);
  EXPECT_GT(GetSealCount(), 0);
  EXPECT_EQ(ResolveMarker("a"), StatusCode::kNotFound);
  ResolveMarker("b");  // This gives the other table a leader.
  cluster_.scheduler().RunFor(3s);
  EXPECT_EQ(ResolveMarker("b"), StatusCode::kNotFound);
}

TEST_F(ExitedLeaderTest, AReadEndsATtlThatGossipHasNotSpread) {
  cluster_.CloseNode(*leader_);
  cluster_.CloseNode(*reader_);
  cluster_.default_config().tuning.placement.gossip_interval = 60min;
  leader_ = &cluster_.StartNode("leader-without-gossip");
  reader_ = &cluster_.StartNode("reader-without-gossip");
  PutMarker("a", 2s);
  cluster_.CrashNode(*leader_);
  ExpectReadToEndOverdueTtl();
}

TEST_F(ExitedLeaderTest, AReadEndsATtlAfterACrashOfAllServers) {
  PutMarkers(6s);
  cluster_.CrashNode(*leader_);
  cluster_.CrashNode(*reader_);
  reader_ = &cluster_.StartNode("replacement");
  ExpectReadToEndOverdueTtl();
}

TEST_F(ExitedLeaderTest, AReadEndsATtlInACatalogRunAfterACrashOfAllServers) {
  cluster_.CloseNode(*leader_);
  cluster_.default_config().tuning.leader.catalog.flush_bytes = 4096;
  leader_ = &cluster_.StartNode("flushing-leader");
  PutMarker("a", 12s);
  Transaction puts;
  for (int index = 0; index < 1000; ++index) {
    puts.mutations.emplace_back(
        Put{.namespace_name = "a", .name = fmt::format("part{}", index), .is_empty = true});
  }
  ASSERT_THAT(Commit(*leader_, puts), IsCommitted());
  cluster_.scheduler().RunFor(8s);
  const NamespaceState& state = leader_->core().components().own_log.Find(ShardId("a"))->state();
  ASSERT_TRUE(state.expiry_index().entries().empty());
  ASSERT_EQ(ResolveMarker("a"), StatusCode::kOk);
  cluster_.CrashNode(*leader_);
  cluster_.CrashNode(*reader_);
  reader_ = &cluster_.StartNode("replacement");
  ExpectReadToEndOverdueTtl();
}

TEST_F(ExitedLeaderTest, AReadEndsATtlAtTheAddressOfTheExitedLeader) {
  PutMarker("a", 2s);
  sim::NodeConfig config = cluster_.default_config();
  config.options.server_id = "replacement";
  config.address = leader_->address();
  cluster_.CrashNode(*leader_);
  cluster_.CrashNode(*reader_);
  reader_ = &cluster_.AddNode(std::move(config));
  ASSERT_TRUE(reader_->Run(reader_->Start()).ok());
  ExpectReadToEndOverdueTtl();
}

TEST_F(ExitedLeaderTest, ALogWithoutATtlStaysOpenUntilARead) {
  PutMarkers(0s);
  cluster_.CrashNode(*leader_);
  cluster_.scheduler().RunFor(13s);
  EXPECT_EQ(GetSealCount(), 0);
  EXPECT_EQ(ResolveMarker("a"), StatusCode::kOk);
  EXPECT_EQ(GetSealCount(), 1);
}

TEST_F(ExitedLeaderTest, AReadOfAnOverduePartDoesNotSealTheLogOfAPausedLeader) {
  PutMarkers(6s);
  leader_->runtime().Pause();
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(ResolveMarker("a"), StatusCode::kOk);
  cluster_.scheduler().RunFor(5s);
  EXPECT_EQ(GetSealCount(), 0);
  leader_->runtime().Resume();
  cluster_.scheduler().RunFor(3s);
  EXPECT_EQ(ResolveMarker("a"), StatusCode::kNotFound);
}

TEST_F(ExitedLeaderTest, AnEarlierRefusalDoesNotSealTheLogOfAPausedLeader) {
  cluster_.default_config().tuning.placement.gossip_interval = 60min;
  reader_ = &cluster_.StartNode("reader-without-gossip");
  PutMarker("b", 0s);
  cluster_.CrashNode(*leader_);
  EXPECT_EQ(ResolveMarker("b"), StatusCode::kOk);
  cluster_.scheduler().RunFor(3s);
  leader_ = &cluster_.StartNode("leader");
  cluster_.scheduler().RunFor(3s);
  PutMarker("a", 2s);
  leader_->runtime().Pause();
  cluster_.scheduler().RunFor(10s);
  const uint64_t seal_count = GetSealCount();
  EXPECT_EQ(ResolveMarker("a"), StatusCode::kOk);
  cluster_.scheduler().RunFor(5s);
  EXPECT_EQ(GetSealCount(), seal_count);
  leader_->runtime().Resume();
}

}  // namespace
}  // namespace deed
