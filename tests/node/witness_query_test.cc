// A sealer's query for the positions that other servers have heard (S134), on virtual time.
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class WitnessQueryTest : public ::testing::Test {
 protected:
  static constexpr LogId kLog{0x1234};

  WitnessQueryTest() { cluster_.scheduler().RunFor(5s); }

  sim::SimNode& StartNode(const std::string& name) {
    cluster_.default_config().tuning.placement.min_tenure = 60min;
    return cluster_.StartNode(name);
  }

  // Until `end_time`, `node` answers queries with an error, or delays them. It serves all else.
  static void DisturbQueries(sim::SimNode& node, TimePoint end_time, bool replies_with_error) {
    node.transport().SetHandler([&node, end_time, replies_with_error](Cord request) {
      return ServeRequest(node, std::move(request), end_time, replies_with_error);
    });
  }

  static Task<Cord> ServeRequest(sim::SimNode& node, Cord request, TimePoint end_time,
                                 bool replies_with_error) {
    if (DecodePeerRequest(request)->message.probe_log_id() != 0 &&
        node.runtime().GetTime() < end_time) {
      if (replies_with_error) {
        co_return Cord(MakeErrorReply({StatusCode::kOverloaded, "full"}).SerializeAsString());
      }
      co_await SleepUntil(end_time);
    }
    co_return co_await node.core().components().peer_service.ServePeer(std::move(request));
  }

  LogTail::SealCheck StartQuery(bool has_writer_exited) {
    return sealer_.core().components().witnesses.StartQuery(kLog, {"witness", "bystander"},
                                                            has_writer_exited);
  }

  uint64_t FinishQuery(const LogTail::SealCheck& query) {
    EXPECT_TRUE(sealer_.Run(query(sealer_.runtime().GetTime() + 30s)).ok());
    return sealer_.pool().guard->GetAcknowledgedPosition(kLog);
  }

  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode& sealer_ = StartNode("sealer");
  sim::SimNode& witness_ = StartNode("witness");
  sim::SimNode& bystander_ = StartNode("bystander");
};

TEST_F(WitnessQueryTest, ErrorReplyIsNoAnswer) {
  witness_.pool().guard->RecordAcknowledgedPosition(kLog, 7);
  DisturbQueries(witness_, witness_.runtime().GetTime() + 250ms, /*replies_with_error=*/true);
  EXPECT_EQ(FinishQuery(StartQuery(/*has_writer_exited=*/true)), 7);
}

TEST_F(WitnessQueryTest, PositionThatIsAcknowledgedBeforeTheFenceCounts) {
  witness_.pool().guard->RecordAcknowledgedPosition(kLog, 7);
  const LogTail::SealCheck query = StartQuery(/*has_writer_exited=*/false);
  cluster_.scheduler().RunFor(1s);
  witness_.pool().guard->RecordAcknowledgedPosition(kLog, 8);
  EXPECT_EQ(FinishQuery(query), 8);
}

TEST_F(WitnessQueryTest, UnreachableServerDelaysOnlyTheFirstRound) {
  bystander_.runtime().Pause();
  const LogTail::SealCheck query = StartQuery(/*has_writer_exited=*/false);
  cluster_.scheduler().RunFor(700ms);
  const TimePoint fence_time = cluster_.scheduler().GetTime();
  FinishQuery(query);
  EXPECT_LT(cluster_.scheduler().GetTime() - fence_time, 10ms);
  bystander_.runtime().Resume();
}

// The slack of a slow network can keep a lost zone's pings from failing during the first round.
TEST_F(WitnessQueryTest, SilentServerWithoutAFailedPingDelaysOnlyTheFirstRound) {
  DisturbQueries(bystander_, bystander_.runtime().GetTime() + 1min, /*replies_with_error=*/false);
  const LogTail::SealCheck query = StartQuery(/*has_writer_exited=*/false);
  cluster_.scheduler().RunFor(700ms);
  witness_.pool().guard->RecordAcknowledgedPosition(kLog, 8);
  const TimePoint fence_time = cluster_.scheduler().GetTime();
  EXPECT_EQ(FinishQuery(query), 8);
  EXPECT_LT(cluster_.scheduler().GetTime() - fence_time, 10ms);
}

TEST_F(WitnessQueryTest, ServerThatAnswersOnlyPingsDoesNotStallATakeover) {
  sim::SimNode& leader = StartNode("leader");
  ASSERT_THAT(Publish(leader, "table", "first"), IsCommitted());
  ASSERT_THAT(Publish(sealer_, "table", "second"), IsCommitted());
  cluster_.scheduler().RunFor(5s);
  for (sim::SimNode* node : {&sealer_, &witness_, &bystander_}) {  // Any may be the successor.
    DisturbQueries(*node, node->runtime().GetTime() + 1min, /*replies_with_error=*/false);
  }
  cluster_.CrashNode(leader);
  const TimePoint crash_time = cluster_.scheduler().GetTime();
  EXPECT_THAT(Publish(sealer_, "table", "third"), IsCommitted());
  EXPECT_LT((cluster_.scheduler().GetTime() - crash_time) / 1ms, 1500);
  EXPECT_EQ(cluster_.GetCounters()["peer.late_witnesses_skipped"], 2);
}

}  // namespace
}  // namespace deed
