// Restores of disjoint prefixes share the proof that their target was empty (S175).
#include <fmt/core.h>

#include "runtime/combinators.h"
#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

TEST(ParallelRestoreTest, PrefixesOfADroppedPartitionOfASplitTableDoNotRefuseEachOther) {
  sim::Cluster cluster({.latency = kExpressLatency});
  cluster.default_config().options.max_shard_count = 2;
  cluster.default_config().options.split_load = 50;
  sim::SimNode& node = cluster.StartNode("n0");
  cluster.StartNode("n1");
  {
    const BackgroundLoad load(node, "t");
    ASSERT_TRUE(cluster.scheduler().RunUntil(
        [&] { return cluster.GetCounters()["shard.splits"] > 0; }, 1min));
  }
  Transaction inserts;
  for (int index = 100; index < 300; ++index) {
    inserts.mutations.emplace_back(CreatePut(node, "t", fmt::format("p/{}", index)));
  }
  ASSERT_THAT(Commit(node, std::move(inserts)), IsCommitted());
  const Outcome drop = Commit(node, {{Drop{"t", "p/"}}});
  ASSERT_THAT(drop, IsCommitted());
  sim::SimNode& command = cluster.StartNode("command", NodeMode::kTransient);
  // Some of these pauses lie between the load of the record and the check of the target.
  for (int delay_ms = 3; delay_ms <= 120; delay_ms += 3) {
    const std::string target = fmt::format("u{}", delay_ms);
    const auto restore_prefix = [&](sim::SimNode& caller, std::string prefix) {
      const RestoreRequest request{.namespace_name = "t",
                                   .to_namespace = target,
                                   .before = drop.operation_id,
                                   .prefix = std::move(prefix)};
      return RestoreParts(caller.runtime(), caller.core(), nullptr, request, kNoDeadline);
    };
    ASSERT_THAT(Commit(node, {{Drop{target}}}), IsCommitted());  // `node` leads the target.
    const auto paused = SpawnFuture(command.tasks(), restore_prefix(command, "p/1"));
    cluster.scheduler().RunFor(delay_ms * 1ms);
    command.runtime().Pause();
    ASSERT_TRUE(node.Run(restore_prefix(node, "p/2")).ok());
    command.runtime().Resume();
    ASSERT_TRUE(cluster.scheduler().RunUntil([&] { return paused.IsReady(); }, 1min));
    ASSERT_TRUE(paused.Get().ok()) << paused.Get().status().message();
    EXPECT_EQ(ListNames(node, target).size(), 200);
  }
}

}  // namespace
}  // namespace deed
