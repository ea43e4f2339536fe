// S80 with gateways that pause within a try. tests/e2e/test_gateway_invocation_ids.py has the
// answers to whole requests.
#include <gtest/gtest.h>

#include <tuple>

#include "gateway/write_markers.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/gateway/sim_gateway.h"

namespace deed {
namespace {

constexpr std::chrono::milliseconds kRetention = 8s;
constexpr std::chrono::milliseconds kTimeout = 5min;
// The calls are signed this long before and after the present, so only one's receipts expire.
constexpr uint64_t kClockSkewMs = uint64_t{14} * 60'000;

// Two tries of a call, each at its own gateway, after an identical call with the same id.
class CollidingCalls {
 public:
  // The third gateway leads the bucket. With `requires_absence`, the earlier call is refused.
  explicit CollidingCalls(size_t marker_leader_index = 2, bool requires_absence = false)
      : requires_absence_(requires_absence) {
    cluster_.default_config().options.pool_settings.receipt_retention = kRetention;
    for (const char* server_id : {"first", "second", "leader"}) {
      gateways_.push_back(std::make_unique<sim::SimGateway>(cluster_.StartNode(server_id)));
    }
    sim::SimNode& marker_leader = gateways_[marker_leader_index]->node();
    EXPECT_TRUE(
        marker_leader.Run(marker_leader.Publish({"bucket/s3-writes", "other", {}}, {})).ok());
    EXPECT_TRUE(GetLeader().Run(GetLeader().Publish({"bucket", "other", {}}, {})).ok());
    if (requires_absence) {
      PutObject("other");
    }
    const uint64_t time_ms = sim::SimRuntime::kStartWallTimeMs - kClockSkewMs;
    EXPECT_TRUE(
        GetLeader().Run(gateways_.back()->WriteObject(CreateTry(1, time_ms), kTimeout)).ok());
  }

  // Starts a try, and pauses its gateway after `delay`.
  void StartTry(size_t index, uint32_t try_number, Duration delay) {
    sim::SimNode& node = gateways_[index]->node();
    node.tasks().Spawn(ServeTry(index, try_number));
    cluster_.scheduler().RunUntil([&] { return results_.at(index).has_value(); }, delay);
    node.runtime().Pause();
  }

  void FinishTry(size_t index) {
    gateways_[index]->node().runtime().Resume();
    EXPECT_TRUE(cluster_.scheduler().RunUntil([&] { return results_.at(index).has_value(); }));
  }

  // Sends equal first tries to all gateways at once, and returns the number of errors.
  int SendConcurrentTries(uint64_t signing_time_ms) {
    std::vector<Future<Result<Outcome>>> results;
    for (size_t index = 0; index < 4 * gateways_.size(); ++index) {
      sim::SimGateway& gateway = *gateways_[index % gateways_.size()];
      results.push_back(SpawnFuture(gateway.node().tasks(),
                                    gateway.WriteObject(CreateTry(1, signing_time_ms), kTimeout)));
    }
    int error_count = 0;
    for (const Future<Result<Outcome>>& result : results) {
      EXPECT_TRUE(cluster_.scheduler().RunUntil([&] { return result.IsReady(); }));
      error_count += result.Get().ok() ? 0 : 1;
    }
    return error_count;
  }

  bool IsAcknowledged() const {
    return std::ranges::any_of(results_, [](const auto& result) { return result && result->ok(); });
  }

  bool HasOutcome(size_t index, OutcomeKind kind) const {
    const auto& result = results_.at(index);
    return result && result->ok() && (*result)->kind == kind;
  }

  void WaitForReceiptExpiry() {
    const OperationRequest request{"bucket", OperationId::Create(0, {}), kTimeout};
    EXPECT_EQ(GetLeader().Run(GetLeader().core().WaitForOperation(request))->reason,
              Reason::kBelowHorizon);
  }

  void PutObject(const std::string& content) {
    const sim::WriteTry put{"bucket", "key", content, /*requires_absence=*/false, std::nullopt};
    EXPECT_TRUE(GetLeader().Run(gateways_.back()->WriteObject(put, kTimeout)).ok());
  }

  std::string GetObject() {
    return GetLeader().Run(GetLeader().Fetch({"bucket", "key"}))->at("data");
  }

 private:
  sim::SimNode& GetLeader() { return gateways_.back()->node(); }

  sim::WriteTry CreateTry(uint32_t try_number, uint64_t signing_time_ms) const {
    return {.bucket = "bucket",
            .key = "key",
            .content = "equal",
            .requires_absence = requires_absence_,
            .invocation = Invocation{.key = "shared",
                                     .signing_time_ms = signing_time_ms,
                                     .try_number = try_number,
                                     .may_collide = true}};
  }

  Task<> ServeTry(size_t index, uint32_t try_number) {
    const uint64_t time_ms = sim::SimRuntime::kStartWallTimeMs + kClockSkewMs;
    results_.at(index) =
        co_await gateways_[index]->WriteObject(CreateTry(try_number, time_ms), kTimeout);
  }

  const bool requires_absence_;
  sim::Cluster cluster_;
  std::array<std::optional<Result<Outcome>>, 2> results_;
  std::vector<std::unique_ptr<sim::SimGateway>> gateways_;
};

TEST(CollidingCallsTest, ConcurrentCallsDoNotAbortEachOther) {
  // The first gateway wins each claim, and an abort from the third one overtakes its commit.
  CollidingCalls calls(/*marker_leader_index=*/0);
  for (uint64_t second = 0; second < 20; ++second) {
    calls.PutObject("other");
    EXPECT_EQ(
        calls.SendConcurrentTries(sim::SimRuntime::kStartWallTimeMs + kClockSkewMs + 1000 * second),
        0);
    EXPECT_EQ(calls.GetObject(), "equal");
  }
}

// The parameters are the numbers of the two tries.
class CollidingInvocationTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t>> {};

TEST_P(CollidingInvocationTest, APausedTryDoesNotExecuteAfterItsCallWasAcknowledged) {
  const std::vector<std::chrono::milliseconds> delays = {5ms,   25ms,  50ms,  75ms,  100ms,
                                                         150ms, 200ms, 300ms, 500ms, 2s};
  const auto [first_number, second_number] = GetParam();
  for (const auto first_delay : delays) {
    for (const auto second_delay : delays) {
      SCOPED_TRACE(
          fmt::format("pauses after {} and {} ms", first_delay.count(), second_delay.count()));
      CollidingCalls calls;
      bool has_later_write = false;
      const auto write_if_acknowledged = [&] {
        if (calls.IsAcknowledged() && !std::exchange(has_later_write, true)) {
          calls.PutObject("later");
        }
      };
      calls.StartTry(0, first_number, first_delay);
      calls.StartTry(1, second_number, second_delay);
      calls.WaitForReceiptExpiry();
      write_if_acknowledged();
      for (const size_t index : {0, 1}) {
        calls.FinishTry(index);
        write_if_acknowledged();
      }
      EXPECT_EQ(calls.GetObject(), "later");
    }
  }
}

// A client that has sent a retry no longer reads the answers to its earlier tries.
class RefusedInvocationTest : public CollidingInvocationTest {};

INSTANTIATE_TEST_SUITE_P(Tries, RefusedInvocationTest,
                         testing::Values(std::tuple(1, 1), std::tuple(2, 1), std::tuple(2, 2)));

TEST_P(RefusedInvocationTest, APausedCreateDoesNotExecuteAfterItsCallWasRefused) {
  const auto [first_number, second_number] = GetParam();
  int refusal_count = 0;
  for (const auto first_delay : {5ms, 50ms, 100ms}) {
    for (auto second_delay = 100ms; second_delay <= 500ms; second_delay += 50ms) {
      SCOPED_TRACE(
          fmt::format("pauses after {} and {} ms", first_delay.count(), second_delay.count()));
      CollidingCalls calls(/*marker_leader_index=*/2, /*requires_absence=*/true);
      calls.StartTry(0, first_number, first_delay);
      calls.StartTry(1, second_number, second_delay);
      calls.WaitForReceiptExpiry();
      calls.FinishTry(0);
      if (calls.HasOutcome(0, OutcomeKind::kRefused)) {
        ++refusal_count;
        calls.PutObject("");  // Deletes it.
        calls.FinishTry(1);
        EXPECT_FALSE(calls.HasOutcome(1, OutcomeKind::kCommitted));
      }
    }
  }
  EXPECT_GT(refusal_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Tries, CollidingInvocationTest,
                         testing::Combine(testing::Values(1, 2), testing::Values(1, 2)));

}  // namespace
}  // namespace deed
