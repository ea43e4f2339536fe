// The TTLs of a leader that has exited end, although no read seals a log (S143).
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

  // Returns once gossip has spread the leader's record, and before the TTL has ended.
  void PutMarkers(std::chrono::milliseconds ttl) {
    for (const char* table : {"a", "b"}) {
      const Put put{.namespace_name = table, .name = "marker", .is_empty = true, .ttl = ttl};
      ASSERT_THAT(Commit(*leader_, {{put}}), IsCommitted());
    }
    cluster_.scheduler().RunFor(4s);
  }

  StatusCode ResolveMarker(const std::string& table) {
    return reader_->Run(reader_->core().Resolve({table, "marker"})).code();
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

TEST_F(ExitedLeaderTest, ALogWithoutATtlStaysOpen) {
  PutMarkers(0s);
  cluster_.CrashNode(*leader_);
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(ResolveMarker("a"), StatusCode::kOk);
  cluster_.scheduler().RunFor(3s);
  EXPECT_EQ(GetSealCount(), 0);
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

}  // namespace
}  // namespace deed
