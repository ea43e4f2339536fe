// Calls that pass through a third node while the direct path drops packets, on virtual time.
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class RelayTest : public ::testing::TestWithParam<int> {
 protected:
  RelayTest() {
    EXPECT_THAT(Publish(leader_, "shared", "first"), IsCommitted());
    cluster_.scheduler().RunFor(5s + GetParam() * 170ms);
  }

  sim::SimNode& StartNode(const std::string& name, const std::string& zone) {
    cluster_.default_config().tuning.placement.min_tenure = 60min;
    cluster_.default_config().options.zone = zone;
    return cluster_.StartNode(name);
  }

  void CutLink(const std::string& first, const std::string& second) {
    cluster_.network().SetLink(first, second, sim::LinkState::kRetransmitting);
    cluster_.network().SetLink(second, first, sim::LinkState::kRetransmitting);
  }

  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }

  void ExpectUndisturbedLeader() {
    EXPECT_THAT(leader_.core().GetStatus().led_namespaces, ::testing::ElementsAre("shared"));
    EXPECT_EQ(GetCounter("node.terms_bound"), 1);
    EXPECT_EQ(GetCounter("node.release_requests_withdrawn"), 0);
    EXPECT_EQ(GetCounter("node.reads_from_store"), 0);
  }

  sim::Cluster cluster_{{.latency = kS3Latency, .seed = static_cast<uint64_t>(GetParam())}};
  sim::SimNode& leader_ = StartNode("leader", "a");
  sim::SimNode& caller_ = StartNode("caller", "b");
  sim::SimNode& relay_ = StartNode("relay", "c");
};

TEST_P(RelayTest, ShortLinkFailureCausesNoReleaseRequest) {
  const BackgroundLoad load(caller_, "shared");
  const BackgroundLoad other_load(relay_, "shared");
  cluster_.scheduler().RunFor(2s);
  cluster_.network().SetLink("caller", "leader", sim::LinkState::kDropping);
  cluster_.scheduler().RunFor(1s);
  cluster_.network().RestoreLinks();
  cluster_.scheduler().RunFor(10s);
  ExpectUndisturbedLeader();
  EXPECT_LT(std::max(load.max_latency(), other_load.max_latency()), 1s);
  EXPECT_EQ(load.failed_count() + other_load.failed_count(), 0);
}

TEST_P(RelayTest, CallsCrossAPartitionOfTwoZonesAndReturnToTheDirectPath) {
  for (int index = 0; index < 4;
       ++index) {  // The caller reaches these, but they lack the path too.
    StartNode(fmt::format("neighbor-{}", index), "b");
  }
  const BackgroundLoad load(caller_, "shared");
  cluster_.scheduler().RunFor(5s);
  for (sim::SimNode& node : cluster_.nodes()) {
    if (node.core().GetOptions().zone == "b") {
      CutLink("leader", node.address());
    }
  }
  cluster_.scheduler().RunFor(10s);
  EXPECT_THAT(Publish(caller_, "shared", "large", std::string(500'000, 'x')), IsCommitted());
  EXPECT_THAT(ListNames(caller_, "shared"), ::testing::Contains("large"));
  EXPECT_GT(GetCounter("peer.relay_requests_served"), 500);

  cluster_.network().RestoreLinks();
  cluster_.scheduler().RunFor(30s);  // The backoff of the retransmissions has grown.
  const uint64_t relayed_count = caller_.runtime().counters().GetAll().at("peer.relayed_calls");
  cluster_.scheduler().RunFor(5s);
  EXPECT_EQ(caller_.runtime().counters().GetAll().at("peer.relayed_calls"), relayed_count);
  ExpectUndisturbedLeader();
  EXPECT_LT(load.max_latency(), 1s);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST_P(RelayTest, CallsMoveToAnotherRelayWhenTheirsIsKilledOrPaused) {
  const BackgroundLoad load(caller_, "shared");
  CutLink("caller", "leader");
  cluster_.scheduler().RunFor(2s);
  sim::SimNode& second_relay = StartNode("second-relay", "c");
  cluster_.scheduler().RunFor(10s);
  cluster_.CrashNode(relay_);
  cluster_.scheduler().RunFor(2s);
  StartNode("third-relay", "c");
  cluster_.scheduler().RunFor(10s);
  second_relay.runtime().Pause();
  cluster_.scheduler().RunFor(3s);
  second_relay.runtime().Resume();
  ExpectUndisturbedLeader();
  EXPECT_LT(load.max_latency(), 1s);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST_P(RelayTest, LeaderThatIsKilledBehindARelayIsReplaced) {
  const BackgroundLoad load(caller_, "shared");
  CutLink("caller", "leader");
  cluster_.scheduler().RunFor(2s);
  cluster_.CrashNode(leader_);
  cluster_.scheduler().RunFor(5s);
  EXPECT_EQ(GetCounter("node.terms_bound"), 2);
  EXPECT_LT(load.max_latency(), 2s);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST_P(RelayTest, BrieflyPausedLeaderGetsNoRelay) {
  const BackgroundLoad load(caller_, "shared");
  cluster_.scheduler().RunFor(1s);
  leader_.runtime().Pause();
  cluster_.scheduler().RunFor(250ms);
  leader_.runtime().Resume();
  cluster_.scheduler().RunFor(2s);
  EXPECT_EQ(GetCounter("peer.relays_selected"), 0);
}

TEST_P(RelayTest, RelaySendsNothingToAnAddressOutsideThePool) {
  sim::SimTransport outsider(cluster_.network(), cluster_.runtime(), "outsider");
  int request_count = 0;
  outsider.SetHandler([&](Cord) -> Task<Cord> {
    ++request_count;
    co_return Cord();
  });
  PeerRequest request{.payload = EncodePeerRequest({})};
  request.message.set_relay_to_address("outsider");
  const Result<pb::Reply> reply = caller_.Run(
      caller_.core().components().peers.Call("relay", request, caller_.runtime().GetTime() + 5s));
  ASSERT_TRUE(reply.ok());
  EXPECT_THAT(reply->error_message(), ::testing::HasSubstr("no direct path to outsider"));
  EXPECT_EQ(request_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RelayTest, ::testing::Range(1, 6));

}  // namespace
}  // namespace deed
