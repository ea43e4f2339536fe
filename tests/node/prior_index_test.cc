// The position that a receipt stores for the restore of the state before its operation.
#include "leader/catalog_maintainer.h"
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(PriorIndexTest, AnOperationThatWaitsAcrossASplitFollowsTheCommitsOfThatTime) {
  sim::Cluster cluster({.latency = {}});
  sim::NodeConfig& config = cluster.default_config();
  config.options.max_shard_count = 2;
  config.options.split_load = 50;
  config.tuning.sharding.max_shards_per_server = 8;
  sim::SimNode& loader = cluster.StartNode("loader");
  ASSERT_THAT(Publish(loader, "t", "stored"), IsCommitted());
  OwnLog& log = loader.core().components().own_log;
  ASSERT_TRUE(
      loader.Run(log.catalog_maintainer().FlushShard(log.GetSession(), log.Find(ShardId("t"))))
          .ok());
  cluster.CloseNode(loader);

  // The new leader has no block of the run, and a name after its last one needs none.
  sim::SimNode& node = cluster.StartNode("node");
  ASSERT_THAT(Publish(node, "t", "z0"), IsCommitted());
  node.store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    return event.method == StoreMethod::kGet && event.key.starts_with("packs/") && !event.is_reply
               ? 5s
               : 0s;
  });
  const auto outcome = SpawnFuture(
      node.tasks(), node.core().Commit({{Remove{"t", "stored"}, CreatePut(node, "t", "z1"),
                                         CreatePut(node, "t", "z2"), CreatePut(node, "t", "z3")}}));
  cluster.scheduler().RunFor(100ms);
  ASSERT_THAT(Publish(node, "t", "z_earlier"), IsCommitted());
  for (int count = 0; count < 2000 && cluster.GetCounters()["shard.splits"] == 0; ++count) {
    const Remove removal{"t", fmt::format("z_absent{}", count), std::nullopt, true};
    std::ignore = SpawnFuture(node.tasks(), node.core().Commit({{removal}}));
    cluster.scheduler().RunFor(2ms);
  }
  ASSERT_GT(cluster.GetCounters()["shard.splits"], 0);
  ASSERT_FALSE(outcome.IsReady());
  node.store().SetInterceptor({});
  cluster.scheduler().RunFor(20s);
  ASSERT_THAT(*outcome.Get(), IsCommitted());

  const Result<RestoreReport> point =
      node.Run(node.core().FindRestorePoint({"t", "copy", outcome.Get()->operation_id}));
  ASSERT_TRUE(point.ok()) << point.status().message();
  const Result<PartPage> page = node.Run(
      node.core().ListParts("t", {.prefix = "z", .revision = point->revision}, kNoDeadline));
  ASSERT_TRUE(page.ok()) << page.status().message();
  EXPECT_THAT(page->parts, testing::ElementsAre(testing::Field(&PartInfo::name, "z0"),
                                                testing::Field(&PartInfo::name, "z_earlier")));
}

}  // namespace
}  // namespace deed
