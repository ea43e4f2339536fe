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
