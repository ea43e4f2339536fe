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
  for (int index = 1000; index < 9000; ++index) {
    inserts.mutations.emplace_back(CreatePut(node, "t", fmt::format("p/{}", index)));
  }
  ASSERT_THAT(Commit(node, std::move(inserts)), IsCommitted());
  const Outcome drop = Commit(node, {{Drop{"t", "p/"}}});
  ASSERT_THAT(drop, IsCommitted());
  std::vector<sim::SimNode*> commands(8);
  for (size_t index = 0; index < commands.size(); ++index) {
    commands[index] = &cluster.StartNode(fmt::format("command{}", index), NodeMode::kTransient);
  }
  // Some delay lets a restore load the record just before the first commit of another.
  for (int delay_ms = 0; delay_ms <= 30; delay_ms += 10) {
    const std::string target = fmt::format("u{}", delay_ms);
    std::vector<Future<Result<RestoreProgress>>> restores;
    for (int digit = 1; digit <= 8; ++digit) {
      const RestoreRequest request{.namespace_name = "t",
                                   .to_namespace = target,
                                   .before = drop.operation_id,
                                   .prefix = fmt::format("p/{}", digit)};
      sim::SimNode& command = *commands[digit - 1];
      restores.push_back(SpawnFuture(
          command.tasks(),
          RestoreParts(command.runtime(), command.core(), nullptr, request, kNoDeadline)));
      cluster.scheduler().RunFor(delay_ms * 1ms);
    }
    for (const auto& restore : restores) {
      ASSERT_TRUE(cluster.scheduler().RunUntil([&] { return restore.IsReady(); }, 1min));
      ASSERT_TRUE(restore.Get().ok()) << restore.Get().status().message();
    }
    EXPECT_EQ(ListNames(node, target).size(), 8000);
  }
}

}  // namespace
}  // namespace deed
