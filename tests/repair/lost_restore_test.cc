// A discard ends the proofs of restores, since the lost records may have bound their parts (S175).
#include "service/restore.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

class LostRestoreTest : public ::testing::Test, public RepairCluster {
 protected:
  static Status Restore(sim::SimNode& node, const RestoreRequest& request) {
    const auto stage_part = [&node](const Part& part) -> Task<Result<Upload>> {
      DEED_CO_ASSIGN_OR_RETURN(sim::FileMap files, co_await node.ReadFiles(part));
      co_return co_await node.StageFiles(std::move(files));
    };
    return node.Run(RestoreParts(node.runtime(), node.core(), stage_part, request, kNoDeadline))
        .status();
  }
};

TEST_F(LostRestoreTest, UndoIsNotRepeatedBesideAMergeOfItsLostParts) {
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& node = cluster.StartNode("first");
  ASSERT_THAT(Publish(node, "t", "source"), IsCommitted());
  const Outcome drop = Commit(node, {{Drop{"t"}}});
  RestoreRequest undo{.namespace_name = "t", .to_namespace = "t", .keeps_existing = true};
  undo.before = drop.operation_id;
  const std::vector<std::string> undo_keys = RecordSegments(node, [&] {
    EXPECT_EQ(Restore(node, undo).message(), "");
    return Publish(node, "other", "part");
  });
  ASSERT_THAT(Commit(node, {{Remove{"t", "source"}, CreatePut(node, "t", "merged")}}),
              IsCommitted());
  ASSERT_THAT(Publish(node, "other", "later"), IsCommitted());
  cluster.CrashNode(node);
  DeleteObjects(undo_keys);
  Repair(kDiscard);

  sim::SimNode& successor = cluster.StartNode("second");
  EXPECT_THAT(Restore(successor, undo).message(), ::testing::HasSubstr("may duplicate its rows"));
  EXPECT_THAT(ListNames(successor, "t"), ::testing::ElementsAre("merged"));
  undo.restarts = true;
  EXPECT_EQ(Restore(successor, undo).message(), "");
}

}  // namespace
}  // namespace deed
