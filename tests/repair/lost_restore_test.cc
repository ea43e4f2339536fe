// A discard ends the proofs of restores, since the lost records may have bound their parts (S175).
#include "service/restore.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

class LostRestoreTest : public ::testing::Test, public RepairCluster {
 protected:
  static Status Restore(sim::SimNode& node, const RestoreRequest& request) {
    return RestoreUntil(node, request, kNoDeadline).status();
  }

  // It commits three parts at a time.
  static Result<RestoreProgress> RestoreUntil(sim::SimNode& node, const RestoreRequest& request,
                                              TimePoint stop_time) {
    const auto stage_part = [&node](const Part& part) -> Task<Result<Upload>> {
      DEED_CO_ASSIGN_OR_RETURN(sim::FileMap files, co_await node.ReadFiles(part));
      co_return co_await node.StageFiles(std::move(files));
    };
    return node.Run(RestoreParts(node.runtime(), node.core(), stage_part, request, stop_time,
                                 SourceAccess::kWrite, 3));
  }

  // Drops the parts p0 to p9, and interrupts the undo after p5. A repair then discards those whose
  // numbers are `lost_numbers`. Returns the request of the undo.
  RestoreRequest InterruptUndoAndDiscard(sim::SimNode& node, const std::set<int>& lost_numbers) {
    for (int number = 0; number < 10; ++number) {
      const std::string name = fmt::format("p{}", number);
      const size_t size = lost_numbers.contains(number) ? 5000 + number : 1;
      EXPECT_THAT(Publish(node, "t", name, std::string(size, 'x')), IsCommitted());
    }
    RestoreRequest undo{.namespace_name = "t", .to_namespace = "t", .keeps_existing = true};
    undo.before = Commit(node, {{Drop{"t"}}}).operation_id;
    RestoreRequest interrupted = undo;
    for (const char* last_name : {"p2", "p5"}) {
      EXPECT_EQ(RestoreUntil(node, interrupted, TimePoint::min())->next_start_after, last_name);
      interrupted.start_after = last_name;
    }
    DeleteObjects(GetObjects().ListKeys("blobs/"));
    Repair(kDiscard);
    return undo;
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

TEST_F(LostRestoreTest, UndoIsNotRepeatedBesideAMergeAfterTheLossOfItsRecord) {
  GetConfig().tuning.leader.adoption_checkpoint_delay = 60min;
  sim::SimNode& table_leader = cluster.StartNode("first");
  sim::SimNode& record_leader = cluster.StartNode("second");
  ASSERT_THAT(Publish(record_leader, ".deed-restore", "unrelated"), IsCommitted());
  ASSERT_THAT(Publish(table_leader, "t", "1/source"), IsCommitted());
  ASSERT_THAT(Publish(table_leader, "t", "2/source"), IsCommitted());
  RestoreRequest undo{.namespace_name = "t", .to_namespace = "t", .keeps_existing = true};
  undo.before = Commit(table_leader, {{Drop{"t"}}}).operation_id;
  undo.prefix = "1/";
  ASSERT_EQ(Restore(record_leader, undo).message(), "");
  RunFor(5s);
  undo.prefix = "2/";
  const std::vector<std::string> record_keys = RecordSegments(record_leader, [&] {
    EXPECT_EQ(Restore(record_leader, undo).message(), "");
    return Publish(record_leader, "other", "part");
  });
  ASSERT_THAT(
      Commit(table_leader, {{Remove{"t", "2/source"}, CreatePut(table_leader, "t", "2/merged")}}),
      IsCommitted());
  ASSERT_THAT(Publish(record_leader, "other", "later"), IsCommitted());
  cluster.CrashNode(record_leader);
  DeleteObjects(record_keys);
  Repair(kDiscard);

  undo.prefix = "";
  EXPECT_THAT(Restore(table_leader, undo).message(),
              ::testing::HasSubstr("may duplicate its rows"));
  EXPECT_THAT(ListNames(table_leader, "t"), ::testing::ElementsAre("1/source", "2/merged"));
  undo.restarts = true;
  EXPECT_EQ(Restore(table_leader, undo).message(), "");
}

TEST_F(LostRestoreTest, RepeatedUndoBindsAllPartsThatARepairHasKept) {
  sim::SimNode& node = cluster.StartNode("first");
  RestoreRequest undo = InterruptUndoAndDiscard(node, {0, 1, 2, 3});
  do {  // Each request reads the record again.
    const Result<RestoreProgress> progress = RestoreUntil(node, undo, TimePoint::min());
    ASSERT_TRUE(progress.ok()) << progress.status().message();
    undo.start_after = progress->next_start_after;
  } while (!undo.start_after.empty());
  EXPECT_THAT(ListNames(node, "t"), ::testing::ElementsAre("p4", "p5", "p6", "p7", "p8", "p9"));
}

TEST_F(LostRestoreTest, RepeatedUndoFailsIfARepairHasDiscardedTheBoundOfItsProgress) {
  sim::SimNode& node = cluster.StartNode("first");
  RestoreRequest undo = InterruptUndoAndDiscard(node, {0, 1, 2, 3, 5});
  EXPECT_THAT(Restore(node, undo).message(), ::testing::HasSubstr("restart the restore"));
  undo.restarts = true;
  EXPECT_EQ(Restore(node, undo).message(), "");
  EXPECT_THAT(ListNames(node, "t"), ::testing::ElementsAre("p4", "p6", "p7", "p8", "p9"));
}

}  // namespace
}  // namespace deed
