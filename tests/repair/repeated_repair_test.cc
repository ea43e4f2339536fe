// An earlier repair must not remove the evidence that a discard divides a transaction (S108).
#include "base/name_hash.h"
#include "format/shard_name.h"
#include "log/checkpoint.h"
#include "sim/stored_message.h"
#include "tests/repair/repair_fixture.h"

namespace deed {
namespace {

class RepeatedRepairTest : public ::testing::Test, public RepairCluster {
 protected:
  RepeatedRepairTest() { GetConfig().tuning.leader.adoption_checkpoint_delay = 60min; }

  StatusCode DiscardWithoutDividing() {
    return StartRepair({.discards_lost = true})->Finish().code();
  }
};

TEST_F(RepeatedRepairTest, SealOfARefusedRepairDoesNotHideTheLostEndOfALog) {
  sim::SimNode& source = cluster.StartNode("source");
  sim::SimNode& target = cluster.StartNode("target");
  ASSERT_THAT(Publish(source, "source", "part"), IsCommitted());
  ASSERT_THAT(Publish(source, "unrelated", "part"), IsCommitted());
  ASSERT_THAT(Publish(target, "target", "other"), IsCommitted());
  const LogId log = GetLog(source);
  const auto kept_count = std::ssize(ListSegments(log));
  // The repair would repeat a share that has only removed the part.
  ASSERT_THAT(Commit(source, {{Rename{"source", "part", "part", "target"},
                               CreatePut(source, "source", "new")}}),
              IsCommitted());
  RunFor(1s);
  cluster.CrashNode(source);
  ASSERT_THAT(Publish(target, "source", "later"), IsCommitted());
  cluster.CrashNode(target);
  const std::vector<std::string> keys = ListSegments(log);
  DeleteObjects({keys.begin() + kept_count, keys.end()});
  DeleteObjects({GetBindingKey("unrelated")});  // Its repair seals the log.

  EXPECT_EQ(DiscardWithoutDividing(), StatusCode::kPreconditionFailed);
  EXPECT_EQ(DiscardWithoutDividing(), StatusCode::kPreconditionFailed);
  EXPECT_THAT(GetLostNames(Repair(kDiscard)),
              testing::ElementsAre("source/", "target/", "unrelated/"));
  EXPECT_THAT(FindProblems(), testing::IsEmpty());
}

TEST_F(RepeatedRepairTest, DiscardInASplitTableNeedsTheOptionWithoutAnyIntent) {
  GetConfig().options.max_shard_count = 2;
  GetConfig().options.split_load = 10;
  GetConfig().options.join_delay = 60min;
  sim::SimNode& first = cluster.StartNode("first");
  sim::SimNode& second = cluster.StartNode("second");
  {
    const BackgroundLoad load(first, "table");
    RunFor(8s);
    cluster.CloseNode(second);
    RunFor(3s);
  }
  RunFor(1s);
  std::string new_name = "renamed";
  while ((HashName(new_name) ^ HashName("part")) >> 31 == 0) {
    new_name += "x";
  }
  ASSERT_THAT(Publish(first, "table", "part"), IsCommitted());
  const auto run_round = [&] {
    ASSERT_TRUE(first.Run(first.core().RunCollector({.max_round_count = 1}, kNoDeadline)).ok());
  };
  run_round();
  const std::vector<std::string> segment_keys =
      RecordSegments(first, [&] { return Commit(first, {{Rename{"table", "part", new_name}}}); });
  run_round();
  const std::string key =
      GetObjects().ListKeys("logs/" + GetLog(first).ToString() + "/checkpoints/").back();
  cluster.CrashNode(first);
  DeleteObjects(segment_keys);  // They are below the cut, so the collector may do this.
  const auto checkpoint = sim::DecodeOrAbort<pb::Checkpoint>(GetObjects().Get(key)->body);
  const auto term =
      std::ranges::find(checkpoint.terms(), GetShardName("table", 1 + (HashName("part") >> 31)),
                        &pb::Checkpoint::TermState::namespace_name);
  ASSERT_TRUE(term != checkpoint.terms().end() && !term->deltas().empty());
  ASSERT_TRUE(GetObjects().Corrupt(key, term->deltas().rbegin()->offset()).ok());

  EXPECT_THAT(GetLostNames(Repair()), testing::ElementsAre("table/"));
  EXPECT_EQ(DiscardWithoutDividing(), StatusCode::kPreconditionFailed);
  Repair(kDiscard);
  const std::vector<std::string> names = ListStoredNames("table");
  EXPECT_THAT(names, testing::IsSupersetOf({std::string("part"), new_name}));
}

}  // namespace
}  // namespace deed
