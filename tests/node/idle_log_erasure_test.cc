#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(IdleLogErasureTest, ErasureReplacesTheCheckpointOfALogWithoutTerms) {
  sim::Cluster cluster;
  cluster.default_config().options.collector = {.interval = 1s, .retention = 0s};
  cluster.default_config().tuning.unload = {.idle_timeout = 1s, .min_led_time = 1s};
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
  ASSERT_THAT(Commit(node, {{Remove{"table", "part"}}}), IsCommitted());
  cluster.scheduler().RunFor(2min);
  ObjectTable& objects = cluster.server().objects();
  const std::vector<std::string> keys =
      objects.ListKeys("logs/" + node.core().GetStatus().log_id + "/checkpoints/");
  ASSERT_FALSE(keys.empty());

  ASSERT_TRUE(node.Run(node.core().EraseGarbage(0s, kNoDeadline)).ok());
  for (const std::string& key : keys) {
    EXPECT_FALSE(objects.Contains(key)) << key;
  }
}

}  // namespace
}  // namespace deed
