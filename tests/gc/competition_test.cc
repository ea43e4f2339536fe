// Actors that compete, pause and crash (S21).
#include "format/keys.h"
#include "runtime/combinators.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

class ContestTest : public CollectorFixture, public testing::WithParamInterface<FaultSettings> {};

TEST_P(ContestTest, IdenticalMarkersHaveExactlyOneAuthor) {
  sim::SimNode& node = cluster_.StartNode("node");
  Publish(node, "part", MakeBlobFiles("a"));
  RunRounds(node, 2);
  Commit(node, Remove{"table", "part"});
  RunRounds(node, 1);

  // Both actors wait with their commit until the other has written its marker.
  const TimePoint commit_time = GetDeadline(3s);
  std::vector<sim::SimNode*> actors;
  for (const std::string name : {"first", "second"}) {
    actors.push_back(&cluster_.StartNode(name, NodeMode::kTransient));
  }
  std::vector<Future<Result<CollectorRunReport>>> reports;
  for (sim::SimNode* actor : actors) {
    actor->store().SetInterceptor([this, commit_time](const sim::StoreEvent& event) {
      const bool is_run_write = event.method == StoreMethod::kPut && ParseCollectorKey(event.key);
      return is_run_write ? commit_time - cluster_.scheduler().GetTime() : Duration::zero();
    });
    reports.push_back(SpawnFuture(actor->tasks(), actor->core().RunCollector({}, GetDeadline())));
  }
  FaultSettings faults = GetParam();
  faults.key_prefix = kCollectorStateKey;
  cluster_.server().SetFaults({faults});
  RunFor(60s);

  ASSERT_TRUE(reports[0].Get().ok() && reports[1].Get().ok());
  EXPECT_EQ(reports[0].Get()->authored_round_count + reports[1].Get()->authored_round_count, 1);
  EXPECT_EQ(ReadStatus().committed_round, 4);
  EXPECT_EQ(GetCounter("gc.contested_markers"), 1);
  EXPECT_EQ(reports[0].Get()->contested_marker_count, reports[1].Get()->authored_round_count);
  EXPECT_THAT(objects().ListKeys("blobs/"), testing::IsEmpty());
  cluster_.server().SetFaults({});
  RunRounds(node, 8);
  ExpectDrained(1);
}

INSTANTIATE_TEST_SUITE_P(LostReplies, ContestTest,
                         testing::Values(FaultSettings{}, FaultSettings{.drop_reply = 1},
                                         FaultSettings{.error_after_apply = 1},
                                         FaultSettings{.duplicate_apply = 1},
                                         FaultSettings{.late_apply = 1, .late_apply_ms = 300}));

// A pool in which the next rounds fold a dead log, retire it, compact, condemn and delete.
class InterruptedPool : public CollectorFixture {
 public:
  void TestBody() override {}

  // Pauses an actor at its store event `event_index`, lets another actor go on, and then resumes or
  // crashes the first. Returns false if the actor ended before that event.
  bool Interrupt(int event_index, bool is_crash) {
    sim::SimNode& node = CreatePool();
    sim::SimNode& actor = cluster_.StartNode("actor", NodeMode::kTransient);
    actor.store().SetInterceptor([&, remaining = event_index](const sim::StoreEvent&) mutable {
      if (remaining-- != 0) {
        return Duration::zero();
      }
      actor.runtime().Pause();
      return Duration(1us);
    });
    const auto report = SpawnFuture(
        actor.tasks(), actor.core().RunCollector({.max_round_count = 3}, GetDeadline()));
    cluster_.scheduler().RunUntil([&] { return report.IsReady() || actor.runtime().is_paused(); });
    if (!actor.runtime().is_paused()) {
      EXPECT_EQ(GetCounter("gc.retirements"), 1);
      EXPECT_GT(GetCounter("gc.deleted_objects"), 0);
      return false;
    }
    Publish(node, "republished", MakeMixedFiles("removed"));
    RunRounds(node, event_index % 4);
    if (!is_crash) {
      actor.runtime().Resume();
      RunFor(20s);
    }
    cluster_.CrashNode(actor);
    Verify(node);
    return true;
  }

 private:
  sim::SimNode& CreatePool() {
    sim::SimNode& node = cluster_.StartNode("node");
    sim::SimNode& dead = cluster_.StartNode("dead");
    Publish(dead, "kept", MakeMixedFiles("kept"));
    Publish(dead, "removed", MakeMixedFiles("removed"));
    RunRounds(node, 2);
    Publish(dead, "in_tail", MakeInlineFiles("in_tail"));
    cluster_.CrashNode(dead);
    Commit(node, Remove{"table", "removed"});
    return node;
  }

  void Verify(sim::SimNode& node) {
    RunRounds(node, 4);
    ExpectFiles(node, "kept", MakeMixedFiles("kept"));
    ExpectFiles(node, "in_tail", MakeInlineFiles("in_tail"));
    ExpectFiles(node, "republished", MakeMixedFiles("removed"));
    Commit(node, Drop{"table"});
    RunRounds(node, 10);
    ExpectDrained(1);
    EXPECT_EQ(ReadStatus().last_error, "");
  }
};

class InterruptionTest : public testing::TestWithParam<bool> {};

TEST_P(InterruptionTest, ActorMayStopAtEveryStoreRequestAndReply) {
  int event_index = 0;
  while (InterruptedPool().Interrupt(event_index, GetParam())) {
    ASSERT_FALSE(HasFailure()) << "store event " << event_index;
    ++event_index;
  }
  EXPECT_GT(event_index, 100);
}

INSTANTIATE_TEST_SUITE_P(ResumeOrCrash, InterruptionTest, testing::Bool());

}  // namespace
}  // namespace deed
