// No log accepts a reference that a committed round has missed (S16, S19, S20, S30).
#include "log/log_tail.h"
#include "node/node_components.h"
#include "runtime/combinators.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

class EpochFenceTest : public CollectorFixture {
 protected:
  // Returns the leader of "table", whose log has a min_epoch above 0.
  sim::SimNode& StartLeader() {
    sim::SimNode& node = cluster_.StartNode("leader");
    Publish(node, "part", MakeInlineFiles("a"));
    RunRounds(node, 3);
    EXPECT_GT(GetSession(node)->min_epoch(), 0);
    return node;
  }

  static SessionPointer GetSession(sim::SimNode& node) {
    return node.core().components().own_log.GetSession();
  }

  const ObjectId pack_ = ObjectId::ForPack(0, {});
};

TEST_F(EpochFenceTest, LeaderExecutesNoOperationWithAPinBelowItsMinEpoch) {
  sim::SimNode& node = StartLeader();
  const Epoch min_epoch = GetSession(node)->min_epoch();
  PeerRequest request;
  request.message.set_namespace_name("table");
  pb::Operation& operation = *request.message.mutable_execute();
  operation.set_operation_id(std::string(ViewBytes(node.core().CreateOperationId().bytes)));
  pb::Mutation& mutation = *operation.add_mutations();
  mutation.set_type(pb::Mutation::REMOVE);
  mutation.set_source_namespace("table");
  mutation.set_source_name("part");
  Executor& executor = node.core().components().executor;

  operation.set_pin(min_epoch - 1);
  const pb::Reply reply = node.Run(executor.Serve(request, GetDeadline()));
  ASSERT_EQ(reply.code(), pb::Reply::STALE_PIN);
  EXPECT_EQ(reply.min_epoch(), min_epoch);
  ExpectFiles(node, "part", MakeInlineFiles("a"));

  operation.set_pin(min_epoch);
  EXPECT_EQ(node.Run(executor.Serve(request, GetDeadline())).code(), pb::Reply::OK);
  EXPECT_EQ(node.Run(node.Fetch({"table", "part"})).code(), StatusCode::kNotFound);
}

TEST_F(EpochFenceTest, PinBelowTheMinEpochGivesNoHold) {
  sim::SimNode& node = StartLeader();
  HoldTable& holds = node.core().components().holds;
  const Epoch min_epoch = GetSession(node)->min_epoch();
  EXPECT_EQ(holds.TryHold(pack_, min_epoch - 1), nullptr);
  EXPECT_NE(holds.TryHold(pack_, min_epoch), nullptr);
}

TEST_F(EpochFenceTest, LoggedHoldIsNotRenewedAfterASealThatItsNodeHasNotSeen) {
  sim::SimNode& node = StartLeader();
  HoldTable& holds = node.core().components().holds;
  const Epoch pin = GetSession(node)->min_epoch();
  const std::unique_ptr<Hold> hold = holds.TryHold(pack_, pin);
  ASSERT_NE(hold, nullptr);
  const std::vector<Hold*> renewed_holds{hold.get()};
  ASSERT_TRUE(node.Run(holds.Renew(renewed_holds, pin + 1, GetDeadline())).ok());

  node.runtime().Pause();
  LogTail tail(operator_.pool, GetSession(node)->log());
  ASSERT_TRUE(operator_.runtime.Run(tail.Seal(GetDeadline())).ok());
  node.runtime().Resume();
  EXPECT_FALSE(node.Run(holds.Renew(renewed_holds, pin + 2, GetDeadline())).ok());
}

TEST_F(EpochFenceTest, HeadGetsANewMinEpochOnlyWithAFinishedCheckpoint) {
  cluster_.default_config().tuning.leader.log.checkpoint_object_bytes = 16;
  cluster_.default_config().tuning.leader.log.section_bytes = 32;
  sim::SimNode& node = StartLeader();
  const SessionPointer session = GetSession(node);
  Transaction clones;
  for (int index = 0; index < 500; ++index) {
    clones.mutations.emplace_back(Clone{"table", "part", fmt::format("clone-{}", index)});
  }
  ASSERT_EQ(node.Run(node.core().Commit(std::move(clones)))->kind, OutcomeKind::kCommitted);
  const uint64_t position = session->writer().effective_position();
  const Epoch min_epoch = session->min_epoch();
  const uint64_t overflow_count = GetCounter("node.overflow_checkpoints_named");
  SpawnFuture(node.tasks(), node.core().RunCollector({}, GetDeadline()));
  ASSERT_TRUE(cluster_.scheduler().RunUntil(
      [&] { return session->head().value().min_epoch() > min_epoch; }));
  EXPECT_GE(session->head().value().floor(), position);
  EXPECT_GT(GetCounter("node.overflow_checkpoints_named"), overflow_count);
}

TEST_F(EpochFenceTest, FirstMinEpochCoversTheRoundsBeforeTheRegistration) {
  sim::SimNode& leader = StartLeader();
  sim::SimNode& node = cluster_.StartNode("late", NodeMode::kTransient);
  cluster_.server().SetFaults(
      {{.key_prefix = "members/", .client = "late", .error_before_apply = 1}});
  const auto session =
      SpawnFuture(node.tasks(), node.core().components().own_log.WaitForSession(GetDeadline()));
  RunRounds(leader, 3);
  const Epoch committed_round = ReadStatus().committed_round;
  ASSERT_FALSE(session.IsReady());
  cluster_.server().SetFaults({});
  ASSERT_TRUE(node.Run(session.Take()).ok());
  EXPECT_GE(GetSession(node)->min_epoch(), committed_round);
}

TEST_F(EpochFenceTest, RoundFailsIfARollbackOfTheMemberShardsHidesAnOpenLog) {
  cluster_.CloseNode(StartLeader());
  std::map<std::string, Cord> old_shards;
  for (const std::string& key : objects().ListKeys("members/")) {
    old_shards[key] = objects().Get(key)->body;
  }
  sim::SimNode& writer = cluster_.StartNode("writer");
  Publish(writer, "later", MakeBlobFiles("b"));
  cluster_.CrashNode(writer);
  for (const auto& [key, body] : old_shards) {
    ASSERT_TRUE(objects().Overwrite(key, body).ok());
  }
  const Result<CollectorRunReport> report = TryRound(cluster_.StartNode("actor"));
  EXPECT_EQ(report.code(), StatusCode::kCorrupt);
  EXPECT_THAT(report.status().message(), testing::HasSubstr("no object under members/ lists log"));
}

}  // namespace
}  // namespace deed
