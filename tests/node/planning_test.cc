#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class PlanningTest : public testing::Test {
 protected:
  PlanningTest() { EXPECT_THAT(Publish(leader_, "table", "part"), IsCommitted()); }

  Outcome RestoreFrom(const std::string& source) {
    return Commit(leader_, {{Drop{"table"}, Snapshot{source, "table"}}});
  }

  sim::Cluster cluster_;
  sim::SimNode& leader_ = cluster_.StartNode("leader");
  sim::SimNode& peer_ = cluster_.StartNode("peer");
};

TEST_F(PlanningTest, SnapshotOfAnUnwrittenNamespaceIsRefused) {
  // These operations give a namespace a leader, but write nothing.
  EXPECT_THAT(Commit(leader_, {{Drop{"local"}}}), IsCommitted());
  EXPECT_THAT(Commit(peer_, {{Remove{"remote", "part"}}}), IsRefused(Reason::kNotFound));
  for (const char* source : {"unbound", "local", "remote"}) {
    const Outcome outcome = RestoreFrom(source);
    EXPECT_THAT(outcome, IsRefused(Reason::kNotFound));
    EXPECT_EQ(outcome.mutation_index, 1);
  }
  EXPECT_THAT(ListNames(peer_, "table"), ElementsAre("part"));
}

TEST_F(PlanningTest, SnapshotOfAnEmptiedNamespaceCanBeRestored) {
  EXPECT_THAT(Commit(leader_, {{Drop{"table"}}}), IsCommitted());
  EXPECT_THAT(Commit(peer_, {{Snapshot{"table", "backup"}}}), IsCommitted());
  EXPECT_THAT(Publish(leader_, "table", "later"), IsCommitted());
  EXPECT_THAT(RestoreFrom("backup"), IsCommitted());
  EXPECT_THAT(ListNames(peer_, "table"), IsEmpty());
}

TEST_F(PlanningTest, VersionOfAnotherPoolSelectsNoPart) {
  sim::Cluster other_pool({.latency = kS3Latency, .seed = 2});
  sim::SimNode& other_node = other_pool.StartNode("leader");
  ASSERT_THAT(Publish(other_node, "table", "part", "other content"), IsCommitted());
  const Part part = *other_node.Run(other_node.core().Resolve({"table", "part"}));
  EXPECT_EQ(leader_.Run(leader_.ReadFiles(part)).code(), StatusCode::kExpired);
  EXPECT_EQ(leader_.Run(leader_.Fetch({"table", "part", part.info.version})).code(),
            StatusCode::kExpired);
  EXPECT_THAT(Commit(leader_, {{Remove{"table", "part", part.info.version}}}),
              IsRefused(Reason::kVersionMismatch));
}

// A view that outlived its plan would make each append copy the whole table.
TEST_F(PlanningTest, WorkerPlansFewLargeManifestsAndNoAppendCopiesTheTable) {
  const NamespaceState& state = leader_.core().components().own_log.Find(ShardId("table"))->state();
  const void* map_address = &state.parts();
  sim::FileMap files;
  for (int index = 0; index < 2000; ++index) {
    files.emplace(fmt::format("column_{}", index), "x");
  }
  ASSERT_THAT(ExpectOutcome(peer_.Run(peer_.Publish({"table", "wide", {}}, files))), IsCommitted());
  EXPECT_EQ(&state.parts(), map_address);
  Transaction transaction;
  for (int index = 0; index < 5; ++index) {
    transaction.mutations.emplace_back(Clone{.namespace_name = "table",
                                             .name = "wide",
                                             .to_name = std::to_string(index),
                                             .remove_paths = {"column_0"}});
  }
  EXPECT_THAT(Commit(peer_, transaction), IsCommitted());
  EXPECT_EQ(cluster_.GetCounters().at("node.large_appends"), 1);
  EXPECT_EQ(&state.parts(), map_address);
}

}  // namespace
}  // namespace deed
