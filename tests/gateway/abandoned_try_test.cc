// S92 with faults within a try. tests/e2e/test_abandoned_writes.py has real connections.
#include <gtest/gtest.h>

#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/gateway/sim_gateway.h"

namespace deed {
namespace {

// The loop of a resumed process may handle other events before that of the closed connection.
class UnnoticedCaller final : public Caller {
 public:
  Task<bool> IsWaiting() override { co_return is_waiting; }
  Task<> WaitForDeparture() override { co_await SleepUntil(kNoDeadline); }

  bool is_waiting = true;
};

class AbandonedTryTest : public testing::Test {
 protected:
  AbandonedTryTest() {
    PutObject(leader_, "initial");
    PutObject(gateway_, "initial");
  }

  static void PutObject(sim::SimGateway& gateway, const std::string& content) {
    EXPECT_TRUE(gateway.node().Run(gateway.WriteObject({"bucket", "key", content}, 1min)).ok());
  }

  Future<Result<Outcome>> StartTry(std::shared_ptr<Caller> caller,
                                   std::chrono::milliseconds timeout) {
    sim::WriteTry write{.bucket = "bucket",
                        .key = "key",
                        .content = std::string(kTryBytes, 'x'),
                        .caller = std::move(caller)};
    write.invocation = invocation_;
    auto result =
        SpawnFuture(gateway_.node().tasks(), gateway_.WriteObject(std::move(write), timeout));
    cluster_.scheduler().RunFor(20ms);
    return result;
  }

  // The network holds the forwarded operation for up to 10 minutes.
  Future<Result<Outcome>> StartDelayedTry(std::shared_ptr<Caller> caller,
                                          std::chrono::milliseconds timeout) {
    cluster_.network().SetOptions(
        {.delay_probability = 1, .max_delay = 10min, .min_delayed_bytes = kTryBytes});
    auto result = StartTry(std::move(caller), timeout);
    cluster_.network().SetOptions({});
    return result;
  }

  void ExpectLaterWriteToSurvive(const Future<Result<Outcome>>& result) {
    cluster_.scheduler().RunFor(11min);
    ASSERT_TRUE(result.IsReady());
    EXPECT_EQ(result.Get().code(), StatusCode::kUnavailable);
    EXPECT_EQ(leader_.node().Run(leader_.node().Fetch({"bucket", "key"}))->at("data"), "later");
  }

  void SetInvocation(uint32_t try_number) {
    invocation_ = Invocation{.key = "call",
                             .signing_time_ms = cluster_.runtime().GetWallTimeMs(),
                             .try_number = try_number};
  }

  static constexpr size_t kTryBytes = 2000;
  std::optional<Invocation> invocation_;
  sim::Cluster cluster_;
  sim::SimGateway leader_{cluster_.StartNode("leader")};
  sim::SimGateway gateway_{cluster_.StartNode("gateway")};
};

TEST_F(AbandonedTryTest, ASentOperationIsAbortedWhenItsClientLeaves) {
  const auto caller = std::make_shared<sim::SimCaller>();
  const auto result = StartDelayedTry(caller, 20min);
  caller->Disconnect();
  PutObject(leader_, "later");
  ExpectLaterWriteToSurvive(result);
}

TEST_F(AbandonedTryTest, ASentOperationIsAbortedWhenItsClientGets503) {
  const auto result = StartDelayedTry(std::make_shared<sim::SimCaller>(), 10ms);
  PutObject(leader_, "later");
  ExpectLaterWriteToSurvive(result);
}

TEST_F(AbandonedTryTest, ATryWithAnInvocationIdIsAbortedWhenItsClientLeaves) {
  SetInvocation(1);
  const auto caller = std::make_shared<sim::SimCaller>();
  const auto result = StartDelayedTry(caller, 20min);
  caller->Disconnect();
  PutObject(leader_, "later");
  ExpectLaterWriteToSurvive(result);
}

TEST_F(AbandonedTryTest, ATryWithAnInvocationIdIsAbortedWhenItsClientGets503) {
  SetInvocation(1);
  const auto result = StartDelayedTry(std::make_shared<sim::SimCaller>(), 10ms);
  PutObject(leader_, "later");
  ExpectLaterWriteToSurvive(result);
}

TEST_F(AbandonedTryTest, TheRetryOfAnAbortedTryCommits) {
  SetInvocation(1);
  StartDelayedTry(std::make_shared<sim::SimCaller>(), 10ms);
  cluster_.scheduler().RunFor(1s);
  ASSERT_EQ(gateway_.node().runtime().counters().GetAll().at("node.operations_abandoned"), 1);
  SetInvocation(2);
  const auto retry = StartTry(std::make_shared<sim::SimCaller>(), 1min);
  cluster_.scheduler().RunFor(1s);
  ASSERT_TRUE(retry.IsReady() && retry.Get().ok());
  EXPECT_EQ(retry.Get()->kind, OutcomeKind::kCommitted);
}

TEST_F(AbandonedTryTest, AnOperationIsNotSentAgainAfterItsClientHasLeft) {
  const auto caller = std::make_shared<UnnoticedCaller>();
  cluster_.network().SetAllLinks(gateway_.node().address(), sim::LinkState::kRefusing);
  const auto result = StartTry(caller, 1min);
  gateway_.node().runtime().Pause();
  cluster_.network().RestoreLinks();
  caller->is_waiting = false;
  PutObject(leader_, "later");
  gateway_.node().runtime().Resume();
  ExpectLaterWriteToSurvive(result);
}

}  // namespace
}  // namespace deed
