// The receiver's side of a planned move.
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;

class PlannedMoveTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_THAT(Publish(sender_, "table", "first"), IsCommitted());
    // This call also verifies the connection, which takes a round trip of its own.
    ASSERT_THAT(Publish(receiver_, "table", "second"), IsCommitted());
    ASSERT_THAT(Publish(receiver_, "other", "part"), IsCommitted());
  }

  pb::Reply ServeMove() {
    pb::Request request;
    request.set_namespace_name("table");
    request.mutable_move()->set_leader_address("sender");
    return receiver_.Run(receiver_.core().components().placement_service.balancer.ServeMove(
        request, receiver_.runtime().GetTime() + 20s));
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode& sender_ = cluster_.StartNode("sender");
  sim::SimNode& receiver_ = cluster_.StartNode("receiver");
};

// Each call to an overloaded sender waits behind the receiver's forwarded requests.
TEST_F(PlannedMoveTest, WaitsForOneRoundTripToTheSender) {
  constexpr Duration kRoundTripTime = 140ms;
  cluster_.network().SetOptions(
      {.min_latency = kRoundTripTime / 2, .max_latency = kRoundTripTime / 2});
  const TimePoint start_time = receiver_.runtime().GetTime();
  EXPECT_EQ(ServeMove().code(), pb::Reply::OK);
  EXPECT_LT((receiver_.runtime().GetTime() - start_time) / kRoundTripTime, 2);
  EXPECT_THAT(ListNames(receiver_, "table"), ElementsAre("first", "second"));
  EXPECT_EQ(cluster_.GetCounters()["log.seals_created"], 0);
}

TEST_F(PlannedMoveTest, BindsTheTermWhileItReadsTheRelease) {
  constexpr Duration kReadDelay = 100ms;
  TimePoint last_read_end_time;
  TimePoint binding_time;
  const std::string log_prefix =
      "logs/" + sender_.core().components().own_log.GetSession()->log().ToString();
  receiver_.store().SetInterceptor([&](const sim::StoreEvent& event) {
    const TimePoint now = cluster_.scheduler().GetTime();
    if (event.method == StoreMethod::kPut && event.key == GetBindingKey("table")) {
      binding_time = now;
    }
    if (!event.is_reply || !event.key.starts_with(log_prefix)) {
      return Duration::zero();
    }
    last_read_end_time = now + kReadDelay;
    return kReadDelay;
  });
  EXPECT_EQ(ServeMove().code(), pb::Reply::OK);
  receiver_.store().SetInterceptor(nullptr);
  EXPECT_LT(binding_time + kReadDelay, last_read_end_time);
  EXPECT_THAT(ListNames(receiver_, "table"), ElementsAre("first", "second"));
}

TEST_F(PlannedMoveTest, ServesTheBoundTermAfterTheReadOfTheReleaseHasFailed) {
  const std::string log_prefix =
      "logs/" + sender_.core().components().own_log.GetSession()->log().ToString();
  receiver_.store().SetInterceptor([&](const sim::StoreEvent& event) {
    if (event.method == StoreMethod::kPut && event.key == GetBindingKey("table")) {
      cluster_.server().SetFaults(
          {{.key_prefix = log_prefix, .client = "receiver", .read_error = 1}});
    }
    return Duration::zero();
  });
  EXPECT_NE(ServeMove().code(), pb::Reply::OK);
  receiver_.store().SetInterceptor(nullptr);
  cluster_.scheduler().RunFor(20s);
  cluster_.server().SetFaults({});
  EXPECT_THAT(Publish(sender_, "table", "third"), IsCommitted());
  EXPECT_THAT(ListNames(sender_, "table"), ElementsAre("first", "second", "third"));
  EXPECT_EQ(cluster_.GetCounters()["node.late_bindings_adopted"], 1);
}

TEST_F(PlannedMoveTest, LeaderConfirmsNoReleaseOfAnotherTerm) {
  PeerRequest request;
  request.message.set_namespace_name("table");
  request.message.set_release_term(3);
  const Result<pb::Reply> reply = receiver_.Run(receiver_.core().components().peers.Call(
      "sender", request, receiver_.runtime().GetTime() + 5s));
  ASSERT_TRUE(reply.ok());
  EXPECT_EQ(reply->code(), pb::Reply::NOT_LEADER);
}

TEST_F(PlannedMoveTest, SealsASenderThatCrashesAfterItsRequest) {
  cluster_.CrashNode(sender_);
  EXPECT_EQ(ServeMove().code(), pb::Reply::OK);
  EXPECT_THAT(ListNames(receiver_, "table"), ElementsAre("first", "second"));
  EXPECT_EQ(cluster_.GetCounters()["log.seals_created"], 1);
}

}  // namespace
}  // namespace deed
