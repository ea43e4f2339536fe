// A copy of the stopped pool replaces it while several nodes run, whose last writes follow (S27).
#include <map>

#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

using testing::Contains;

struct RestoreCase {
  const char* written_namespace;
  bool is_written_before_restore;
};

class RestoredPoolTest : public ::testing::TestWithParam<RestoreCase>, public RepairCluster {
 protected:
  RestoredPoolTest() {
    sim::SimNode& writer = cluster.StartNode("first");
    EXPECT_THAT(Publish(writer, "led", "old"), IsCommitted());
    EXPECT_THAT(Publish(writer, "unused", "old"), IsCommitted());
    cluster.CloseNode(writer);
    for (const std::string& key : GetObjects().ListKeys()) {
      copy_[key] = GetObjects().Get(key)->body;
    }
  }

  void RestoreCopy() {
    DeleteObjects(GetObjects().ListKeys());
    for (const auto& [key, body] : copy_) {
      ASSERT_TRUE(GetObjects().Overwrite(key, body).ok());
    }
  }

  std::map<std::string, Cord> copy_;
};

TEST_P(RestoredPoolTest, NodesStopAndARepairKeepsThePartsOfTheCopy) {
  const std::vector nodes = {&cluster.StartNode("first"), &cluster.StartNode("second"),
                             &cluster.StartNode("third")};
  ASSERT_THAT(Publish(*nodes[0], "led", "new"), IsCommitted());
  std::optional<BackgroundLoad> load;
  if (GetParam().is_written_before_restore) {
    load.emplace(*nodes[2], GetParam().written_namespace);
  }
  RunFor(6s);
  RestoreCopy();
  load.emplace(*nodes[2], GetParam().written_namespace);
  RunFor(5s);
  EXPECT_EQ(load->committed_count(), 0);
  for (sim::SimNode* node : nodes) {
    EXPECT_NE(node->core().GetStatus().stop_reason, "");
    cluster.CrashNode(*node);
  }
  ASSERT_THAT(FindProblems(), Contains(testing::HasSubstr("missing from the store")));

  Repair(kDiscard);
  EXPECT_THAT(FindProblems(), testing::IsEmpty());
  EXPECT_THAT(ListStoredNames("led"), Contains("old"));
  EXPECT_THAT(ListStoredNames("unused"), Contains("old"));
}

INSTANTIATE_TEST_SUITE_P(Writes, RestoredPoolTest,
                         testing::Values(RestoreCase{"led", true}, RestoreCase{"led", false},
                                         RestoreCase{"unused", false}, RestoreCase{"new", false}),
                         [](const auto& test) {
                           return fmt::format("{}_{}", test.param.written_namespace, test.index);
                         });

}  // namespace
}  // namespace deed
