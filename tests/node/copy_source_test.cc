// The instant at which a transaction reads its sources (S100).
#include <fmt/core.h>

#include <functional>

#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

Mutation CreateOptionalClone(const std::string& source, const std::string& target) {
  return Clone{.namespace_name = source,
               .name = "moved",
               .to_name = "moved",
               .to_namespace = target,
               .ignore_missing = true};
}

// Each of the tables "a" and "b" has a leader of its own, and a third node copies them.
class CopySourceTest : public ::testing::Test {
 protected:
  CopySourceTest() {
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
    EXPECT_THAT(Publish(*nodes_[0], "a", "moved"), IsCommitted());
    EXPECT_THAT(Publish(*nodes_[1], "b", "removed"), IsCommitted());
    EXPECT_THAT(Commit(*nodes_[1], {{Remove{"b", "removed"}}}), IsCommitted());
    nodes_[0]->tasks().Spawn(RenameBetweenTables());
  }

  Task<> RenameBetweenTables() {
    for (std::string source = "a", target = "b";; std::swap(source, target)) {
      EXPECT_THAT(ExpectOutcome(co_await nodes_[0]->core().Commit(
                      {{Rename{source, "moved", "moved", target}}})),
                  IsCommitted());
      ++rename_count_;
    }
  }

  // `create_copy` receives a source table and a new target.
  void ExpectOneCopyOfThePart(
      const std::function<Mutation(const std::string&, const std::string&)>& create_copy) {
    for (int index = 0; index < 100; ++index) {
      const std::string first = fmt::format("copy{}a", index);
      const std::string second = fmt::format("copy{}b", index);
      ASSERT_THAT(Commit(*nodes_[2], {{create_copy("a", first), create_copy("b", second)}}),
                  IsCommitted());
      ASSERT_EQ(ListNames(*nodes_[2], first).size() + ListNames(*nodes_[2], second).size(), 1);
    }
    EXPECT_GT(rename_count_, 50);
  }

  int rename_count_ = 0;
  sim::Cluster cluster_{{.latency = kS3Latency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(CopySourceTest, SnapshotsOfOneTransactionHaveARenamedPartOnce) {
  ExpectOneCopyOfThePart([](const std::string& source, const std::string& target) {
    return Snapshot{source, target};
  });
}

TEST_F(CopySourceTest, RefusedCopiesCreateNoSource) {
  sim::SimNode& node = *nodes_[2];
  EXPECT_THAT(
      Commit(node, {{Snapshot{"missing1", "copy"}, Clone{"missing2", "part", "part", "copy"}}}),
      IsRefused(Reason::kNotFound));
  EXPECT_THAT(
      node.Run(node.core().ListNamespaces({.prefix = "missing"}, node.runtime().GetTime() + 30s))
          ->namespace_names,
      testing::IsEmpty());
}

TEST_F(CopySourceTest, ClonesOfOneTransactionHaveARenamedPartOnce) {
  ExpectOneCopyOfThePart(CreateOptionalClone);
}

TEST_F(CopySourceTest, CloneWithIgnoreMissingCreatesNoSource) {
  sim::SimNode& node = *nodes_[2];
  EXPECT_THAT(Publish(*nodes_[1], "present", "moved"), IsCommitted());
  EXPECT_THAT(Commit(node, {{CreateOptionalClone("missing", "copy"),
                             CreateOptionalClone("present", "copy")}}),
              IsCommitted());
  EXPECT_THAT(ListNames(node, "copy"), testing::ElementsAre("moved"));
  EXPECT_THAT(
      node.Run(node.core().ListNamespaces({.prefix = "missing"}, node.runtime().GetTime() + 30s))
          ->namespace_names,
      testing::IsEmpty());
}

// The copying node receives the absence of the binding so late that a rename fits in between.
TEST(SnapshotSourceTest, WritesDoNotWaitWhileTwoSnapshotsReadTheirRuns) {
  sim::Cluster cluster({.latency = kS3Latency});
  cluster.default_config().tuning.leader.catalog.flush_bytes = 40'000;
  cluster.default_config().tuning.placement.min_tenure = 60min;
  sim::SimNode& leader = cluster.StartNode("leader");
  sim::SimNode& copier = cluster.StartNode("copier");
  for (const char* table : {"a", "b"}) {
    Transaction transaction;
    for (int index = 0; index < 1000; ++index) {
      transaction.mutations.emplace_back(
          Put{.namespace_name = table, .name = fmt::format("z{}", index), .is_empty = true});
    }
    ASSERT_THAT(Commit(leader, std::move(transaction)), IsCommitted());
    ASSERT_THAT(Publish(copier, table + std::string("_copy"), "part"), IsCommitted());
    ASSERT_THAT(Commit(copier, {{Remove{table + std::string("_copy"), "part"}}}), IsCommitted());
  }
  cluster.scheduler().RunFor(3s);
  cluster.server().SetFaults(
      {{.key_prefix = "packs/", .methods = {StoreMethod::kGet}, .latency_multiplier = 100}});
  const BackgroundLoad load(leader, "a");
  cluster.scheduler().RunFor(500ms);
  const TimePoint start_time = cluster.scheduler().GetTime();
  EXPECT_THAT(Commit(copier, {{Snapshot{"a", "a_copy"}, Snapshot{"b", "b_copy"}}}), IsCommitted());
  EXPECT_GT(cluster.scheduler().GetTime() - start_time, 2s);
  cluster.scheduler().RunFor(1s);
  EXPECT_LT(load.max_latency(), 1s);
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_GT(cluster.GetCounters()["shard.briefly_locked_snapshots"], 0);
  cluster.server().SetFaults({});
  EXPECT_GT(ListNames(copier, "a_copy").size(), 1000);
  EXPECT_EQ(ListNames(copier, "b_copy").size(), 1000);
}

// The writer binds each name in "a" before it does so in "b", in transactions of their own.
TEST(SnapshotSourceTest, TwoSnapshotsKeepTheOrderOfSeparateCommits) {
  sim::Cluster cluster({.latency = kExpressLatency});
  cluster.default_config().tuning.placement.min_tenure = 60min;
  sim::SimNode& writer = cluster.StartNode("writer");
  sim::SimNode& other = cluster.StartNode("other");
  sim::SimNode& copier = cluster.StartNode("copier");
  ASSERT_THAT(Publish(writer, "a", "first"), IsCommitted());
  ASSERT_THAT(Publish(other, "b", "first"), IsCommitted());
  const auto write = [](sim::SimNode& node) -> Task<> {
    for (int index = 0;; ++index) {
      const Put put{.namespace_name = index % 2 == 0 ? "a" : "b",
                    .name = std::to_string(index / 2),
                    .is_empty = true};
      EXPECT_THAT(ExpectOutcome(co_await node.core().Commit({{put}})), IsCommitted());
    }
  };
  writer.tasks().Spawn(write(writer));
  // The reads of the two logs end far apart.
  cluster.server().SetFaults(
      {{.methods = {StoreMethod::kGet}, .client = "copier", .latency_multiplier = 20}});
  for (int index = 0; index < 20; ++index) {
    const std::string first = fmt::format("copy{}a", index);
    const std::string second = fmt::format("copy{}b", index);
    ASSERT_THAT(Commit(copier, {{Snapshot{"a", first}, Snapshot{"b", second}}}), IsCommitted());
    EXPECT_THAT(ListNames(copier, first).size() - ListNames(copier, second).size(),
                ::testing::AnyOf(0, 1));
  }
}

TEST(AbsentSourceTest, PartThatMovesIntoANewSourceIsClonedOnce) {
  sim::Cluster cluster{{.latency = kS3Latency}};
  sim::SimNode& renaming_node = cluster.StartNode("renaming");
  sim::SimNode& copying_node = cluster.StartNode("copying");
  const auto rename = [&](std::string source, std::string target, Duration delay) -> Task<> {
    co_await Sleep(renaming_node.runtime(), delay);
    EXPECT_THAT(ExpectOutcome(co_await renaming_node.core().Commit(
                    {{Rename{source, "moved", "moved", target}}})),
                IsCommitted());
  };
  for (int index = 0; index < 30; ++index) {
    const std::string old_source = fmt::format("old{}", index);
    const std::string new_source = fmt::format("recent{}", index);
    const std::string target = fmt::format("copy{}", index);
    cluster.server().SetFaults({});
    ASSERT_THAT(Publish(renaming_node, old_source, "moved"), IsCommitted());
    ASSERT_THAT(Publish(copying_node, old_source, "other"), IsCommitted());
    ASSERT_THAT(Publish(copying_node, target, "other"), IsCommitted());
    cluster.server().SetFaults(
        {{.key_prefix = "namespaces/", .client = "copying", .latency_multiplier = 50}});
    renaming_node.tasks().Spawn(rename(old_source, new_source, index * 30ms));
    ASSERT_THAT(Commit(copying_node, {{CreateOptionalClone(old_source, target),
                                       CreateOptionalClone(new_source, target)}}),
                IsCommitted());
    ASSERT_THAT(ListNames(copying_node, target), testing::ElementsAre("moved", "other"));
    cluster.scheduler().RunFor(3s);
  }
  EXPECT_GT(cluster.GetCounters()["node.sources_created_during_copy"], 0);
}

}  // namespace
}  // namespace deed
