// The creation of a pool in a prefix whose deletion was interrupted (S26).
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class PoolCreationTest : public ::testing::TestWithParam<std::string> {};

TEST_P(PoolCreationTest, FailsBesideAnObjectOfADeletedPool) {
  sim::Cluster cluster({.latency = kExpressLatency});
  cluster.default_config().options.collector.retention = 1s;
  sim::SimNode& node = cluster.StartNode("first");
  ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
  cluster.scheduler().RunFor(30s);
  cluster.CrashNode(node);
  ObjectTable& objects = cluster.server().objects();
  for (const std::string& key : objects.ListKeys()) {
    ASSERT_TRUE(key.starts_with(GetParam()) || objects.Delete(key).ok());
  }

  sim::NodeConfig config = cluster.default_config();
  config.options.server_id = "second";
  sim::SimNode& second = cluster.AddNode(config);
  EXPECT_THAT(second.Run(second.Start()).message(),
              ::testing::HasSubstr("the prefix holds " + GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Prefixes, PoolCreationTest,
                         ::testing::Values("registrations/", "unloaded/"));

}  // namespace
}  // namespace deed
