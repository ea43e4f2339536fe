// Release requests that reach the head of a leader before it has adopted their term.
#include "format/keys.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(ReleaseRequestTest, RequestThatACheckpointHasRemovedIsRepeated) {
  sim::Cluster cluster({.latency = kExpressLatency});
  cluster.default_config().tuning.leader.log.checkpoint_segment_count = 16;
  sim::SimNode& leader = cluster.StartNode("leader");
  sim::SimNode& peer = cluster.StartNode("peer");
  const BackgroundLoad load(leader, "private");
  cluster.scheduler().RunFor(2s);
  cluster.network().SetAllLinks("leader", sim::LinkState::kDropping);

  // The leader binds the term at once, and adopts it when its marker is written.
  leader.store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    const bool is_write = event.method == StoreMethod::kPut && !event.is_reply;
    return is_write && event.key == GetBindingMarkerKey("shared") ? 2s : 0s;
  });
  const BackgroundLoad shared_load(leader, "shared");
  cluster.scheduler().RunFor(200ms);
  EXPECT_THAT(Publish(peer, "shared", "part"), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["log.seals_created"], 0);
}

}  // namespace
}  // namespace deed
