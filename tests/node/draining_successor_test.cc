#include <list>

#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(DrainingSuccessorTest, CallersLeaveTheTakeoverToTheNextSuccessor) {
  constexpr size_t kCallerCount = 10;
  sim::Cluster cluster({.latency = kS3Latency});
  cluster.default_config().tuning.placement.min_tenure = 60min;
  sim::SimNode& leader = cluster.StartNode("leader");
  ASSERT_THAT(Publish(leader, "shared", "first"), IsCommitted());
  std::map<std::string, sim::SimNode*> callers_by_address;
  std::list<BackgroundLoad> loads;
  for (size_t index = 0; index < kCallerCount; ++index) {
    sim::SimNode& caller = cluster.StartNode(fmt::format("caller-{}", index));
    callers_by_address[caller.core().components().identity.peer_address] = &caller;
    loads.emplace_back(caller, "shared");
  }
  cluster.scheduler().RunFor(10s);

  const std::vector<std::string> successors =
      leader.core().components().placement_service.members.RankSuccessors(
          leader.core().components().identity.peer_address, ShardId("shared"));
  callers_by_address.at(successors.front())->core().components().placement.SetDegradation("test");
  cluster.CrashNode(leader);
  cluster.scheduler().RunFor(5s);

  EXPECT_EQ(cluster.GetCounters()["log.heads_fenced"], 1);
  // All callers but the two successors.
  EXPECT_GE(cluster.GetCounters()["node.takeovers_delegated"], kCallerCount - 2);
  for (const BackgroundLoad& load : loads) {
    EXPECT_EQ(load.failed_count(), 0);
  }
}

}  // namespace
}  // namespace deed
