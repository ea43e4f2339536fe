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

TEST(ParallelRestoreTest, ArrivingUndosOfOtherDropsStarveNoUndo) {
  constexpr int kUndoCount = 60;
  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("n0");
  std::vector<RestoreRequest> requests;
  for (int index = 0; index < kUndoCount; ++index) {
    const std::string prefix = fmt::format("{}/", index);
    ASSERT_THAT(Publish(node, "t", prefix + "part"), IsCommitted());
    requests.push_back({.namespace_name = "t",
                        .to_namespace = "t",
                        .before = Commit(node, {{Drop{"t", prefix}}}).operation_id,
                        .prefix = prefix,
                        .keeps_existing = true});
  }
  std::vector<Future<Result<RestoreProgress>>> undos;
  for (RestoreRequest& request : requests) {
    request.call_id = node.core().CreateOperationId();
    undos.push_back(SpawnFuture(
        node.tasks(), RestoreParts(node.runtime(), node.core(), nullptr, request, kNoDeadline)));
    cluster.scheduler().RunFor(200ms);
    constexpr size_t kMaxLaterUndoCount = 30;  // They arrive within 6 s.
    ASSERT_TRUE(undos.size() <= kMaxLaterUndoCount ||
                undos[undos.size() - kMaxLaterUndoCount - 1].IsReady());
  }
  for (const auto& undo : undos) {
    EXPECT_EQ(node.Run(undo.Take()).status().message(), "");
  }
  EXPECT_EQ(ListNames(node, "t").size(), kUndoCount);
}

// Some of these pauses lie between the load of the record and the commit.
TEST(ParallelRestoreTest, APausedUndoNoticesAnotherUndoOfItsDrop) {
  sim::Cluster cluster({.latency = kExpressLatency});
  sim::SimNode& node = cluster.StartNode("n0");
  sim::SimNode& command = cluster.StartNode("command", NodeMode::kTransient);
  ASSERT_THAT(Publish(node, ".deed-restore", "unrelated"), IsCommitted());  // So `node` leads it.
  for (int delay_ms = 3; delay_ms <= 150; delay_ms += 3) {
    const std::string table = fmt::format("t{}", delay_ms);
    ASSERT_THAT(Publish(node, table, "p/source"), IsCommitted());
    RestoreRequest request{.namespace_name = table,
                           .to_namespace = table,
                           .before = Commit(node, {{Drop{table, "p/"}}}).operation_id,
                           .prefix = "p/",
                           .keeps_existing = true};
    const auto paused = SpawnFuture(command.tasks(), RestoreParts(command.runtime(), command.core(),
                                                                  nullptr, request, kNoDeadline));
    cluster.scheduler().RunFor(delay_ms * 1ms);
    command.runtime().Pause();
    ASSERT_TRUE(
        node.Run(RestoreParts(node.runtime(), node.core(), nullptr, request, kNoDeadline)).ok());
    ASSERT_THAT(Commit(node, {{Remove{table, "p/source"}, CreatePut(node, table, "p/merged")}}),
                IsCommitted());
    command.runtime().Resume();
    ASSERT_TRUE(cluster.scheduler().RunUntil([&] { return paused.IsReady(); }, 1min));
    EXPECT_THAT(ListNames(node, table), ::testing::ElementsAre("p/merged")) << delay_ms;
  }
}

}  // namespace
}  // namespace deed
