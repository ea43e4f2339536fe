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

TEST_F(PlannedMoveTest, SealsASenderThatCrashesAfterItsRequest) {
  cluster_.CrashNode(sender_);
  EXPECT_EQ(ServeMove().code(), pb::Reply::OK);
  EXPECT_THAT(ListNames(receiver_, "table"), ElementsAre("first", "second"));
  EXPECT_EQ(cluster_.GetCounters()["log.seals_created"], 1);
}

}  // namespace
}  // namespace deed
