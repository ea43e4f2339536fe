// A repair that discards one share of the rename of a namespace with catalog runs.
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

class LostTransferTest : public ::testing::Test, public RepairCluster {
 protected:
  static constexpr size_t kPartCount = 30;

  // Renames "source", and loses all that the leader of `lost_namespace` has logged for that.
  void LoseShareOfRename(const std::string& lost_namespace) {
    GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
    GetConfig().tuning.leader.catalog.flush_bytes = 2000;
    std::map<std::string, sim::SimNode*> leaders;
    for (const char* name : {"other", "source", "target"}) {
      leaders[name] = &cluster.StartNode(name);
    }
    ASSERT_THAT(Commit(*leaders["other"], {{DeleteNamespace{"other"}}}), IsCommitted());
    ASSERT_THAT(Publish(*leaders["target"], "target", "part"), IsCommitted());
    ASSERT_THAT(Commit(*leaders["target"], {{Remove{"target", "part"}}}), IsCommitted());
    for (size_t index = 0; index < kPartCount; ++index) {
      ASSERT_THAT(Publish(*leaders["source"], "source", std::to_string(index)), IsCommitted());
    }
    RunFor(3s);
    ASSERT_GT(cluster.GetCounters()["catalog.flushes"], 0);
    sim::SimNode& leader = *leaders[lost_namespace];
    const std::vector<std::string> keys = RecordSegments(
        leader, [&] { return Commit(*leaders["other"], {{RenameNamespace{"source", "target"}}}); });
    ASSERT_THAT(Publish(leader, "later", "part"), IsCommitted());  // Shows the loss.
    for (const auto& [name, node] : leaders) {
      cluster.CrashNode(*node);
    }
    DeleteObjects(keys);
    EXPECT_EQ(StartRepair({.discards_lost = true})->Finish().code(),
              StatusCode::kPreconditionFailed);
    Repair(kDiscard);
    EXPECT_THAT(FindProblems(), testing::IsEmpty());
  }
};

TEST_F(LostTransferTest, ThePartsThatReachedNoTargetAreCopied) {
  LoseShareOfRename("target");
  EXPECT_EQ(ListStoredNames(".deed-lost").size(), kPartCount);
}

TEST_F(LostTransferTest, ThePartsThatNeverLeftAreInBothNamespaces) {
  LoseShareOfRename("source");
  EXPECT_EQ(ListStoredNames("source").size(), kPartCount);
  EXPECT_EQ(ListStoredNames("target").size(), kPartCount);
}

}  // namespace
}  // namespace deed
