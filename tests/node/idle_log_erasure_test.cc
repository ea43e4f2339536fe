#include "format/keys.h"
#include "node/node_components.h"
#include "runtime/combinators.h"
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

TEST(IdleLogErasureTest, ErasureFinishesAfterANodeHasBoundATableInUnloadingAndCrashed) {
  sim::Cluster cluster;
  cluster.default_config().options.collector = {.interval = 1s, .retention = 0s};
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "table", "kept"), IsCommitted());
  ASSERT_THAT(Publish(node, "table", "removed", "secret"), IsCommitted());
  ASSERT_THAT(Commit(node, {{Remove{"table", "removed"}}}), IsCommitted());
  // The unloader names no successor.
  const SessionPointer session = node.core().components().own_log.GetSession();
  ASSERT_TRUE(node.Run(session->Release(session->Find(ShardId("table")), kNoDeadline)).ok());
  sim::SimNode& other = cluster.StartNode("other", NodeMode::kTransient);
  bool is_bound = false;
  other.store().SetInterceptor([&](const sim::StoreEvent& event) -> Duration {
    is_bound = is_bound || (event.method == StoreMethod::kPut && event.is_reply &&
                            event.key == GetBindingKey("table"));
    return is_bound ? 1min : 0min;
  });
  SpawnFuture(other.tasks(), other.Publish({"table", "unsent", {}}, {}));
  ASSERT_TRUE(cluster.scheduler().RunUntil([&] { return is_bound; }, 5s));
  cluster.CrashNode(other);

  const TimePoint deadline = node.runtime().GetTime() + 5min;
  EXPECT_EQ(node.Run(node.core().EraseGarbage(0s, deadline)).status().message(), "");
  const ObjectTable& objects = cluster.server().objects();
  for (const std::string& key : objects.ListKeys()) {
    EXPECT_FALSE(std::string(objects.Get(key)->body).contains("secret")) << key;
  }
  EXPECT_THAT(ListNames(node, "table"), testing::ElementsAre("kept"));
}

}  // namespace
}  // namespace deed
