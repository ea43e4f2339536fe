#include <deque>
#include <list>

#include "flow/standing_delay.h"
#include "peer/admission_controller.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;

const FlowTuning kTuning;
constexpr TimePoint kStartTime{1000s};

bool IsNeverBlocked(const FlowKey& /*key*/) { return false; }

TEST(StandingDelayTest, OneShortDelayRestartsTheInterval) {
  StandingDelay delay(25ms, 100ms);
  EXPECT_FALSE(delay.RecordSample(1s, kStartTime));
  EXPECT_FALSE(delay.RecordSample(25ms, kStartTime + 90ms));
  EXPECT_FALSE(delay.RecordSample(26ms, kStartTime + 110ms));
  EXPECT_TRUE(delay.RecordSample(26ms, kStartTime + 210ms));
}

class FairQueueTest : public ::testing::Test {
 public:
  void AddEntries(const FlowKey& key, int count) {
    for (int index = 0; index < count; ++index) {
      entries.emplace_back(queue, key, kStartTime, /*size_bytes=*/10);
    }
  }

  // Starts `count` entries, and returns the indexes of all started ones.
  std::vector<size_t> StartEntries(int count, TimePoint now = kStartTime) {
    for (int index = 0; index < count; ++index) {
      queue.StartNext(now, IsNeverBlocked);
    }
    std::vector<size_t> indexes;
    for (size_t index = 0; index < entries.size(); ++index) {
      if (entries[index].IsStarted()) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  FairQueue queue;
  std::deque<FairQueue::Entry> entries;
};

TEST_F(FairQueueTest, BacklogDelaysOnlyItsOwnNamespace) {
  AddEntries({"busy"}, 100);
  AddEntries({"quiet"}, 1);
  EXPECT_THAT(StartEntries(3), ElementsAre(0, 1, 100));
}

TEST_F(FairQueueTest, TransactionsGetTheirShareAmongManyNamespacesOfPublishes) {
  for (int index = 0; index < 10; ++index) {
    AddEntries({std::to_string(index)}, 1);
  }
  AddEntries({"", RequestKind::kTransaction}, 2);
  EXPECT_THAT(StartEntries(4), ElementsAre(0, 1, 10, 11));
}

TEST_F(FairQueueTest, NewestGoesFirstOnlyInALongQueue) {
  AddEntries({"table"}, 4);
  EXPECT_THAT(StartEntries(1, kStartTime + FairQueue::kMaxFifoDelay), ElementsAre(0));
  EXPECT_THAT(StartEntries(1, kStartTime + FairQueue::kMaxFifoDelay + 1ms), ElementsAre(0, 3));
  EXPECT_EQ(queue.GetDelay({"table"}, kStartTime + 3s), 3s);
  EXPECT_EQ(queue.GetDelay({"other"}, kStartTime + 3s), 0s);
}

TEST_F(FairQueueTest, BlockedFlowWaitsUntilItIsResumed) {
  AddEntries({"table"}, 1);
  EXPECT_EQ(queue.StartNext(kStartTime, [](const FlowKey&) { return true; }), std::nullopt);
  queue.ResumeFlows("other");
  EXPECT_FALSE(queue.HasReadyFlow());
  queue.ResumeFlows("table");
  EXPECT_THAT(StartEntries(1), ElementsAre(0));
}

TEST_F(FairQueueTest, DestroyedEntryLeavesNoState) {
  AddEntries({"table"}, 2);
  EXPECT_EQ(queue.size_bytes(), 20);
  entries.clear();
  EXPECT_EQ(queue.size_bytes(), 0);
  EXPECT_FALSE(queue.HasFlow({"table"}));
  EXPECT_FALSE(queue.HasReadyFlow());
}

// A leader executes 10 requests per millisecond, and each then takes 90 ms more.
TEST(CreditPolicyTest, FloodSettlesAtTheTargetDelayWithinTenRoundTrips) {
  std::array<uint64_t, 2> used_counts = {60'000, 1};
  Duration delay{};
  for (int round_trip_index = 0; round_trip_index < 2000; ++round_trip_index) {
    const auto total_count = static_cast<int64_t>(used_counts[0] + used_counts[1]);
    delay = std::max<Duration>(total_count * 100us - 90ms, {});
    for (uint64_t& count : used_counts) {
      count = ComputeCreditCount(count, ComputeQueueFactor(delay, 25ms, 90ms));
    }
    if (round_trip_index >= 10) {
      ASSERT_GT(delay, 20ms);
      ASSERT_LT(delay, 30ms);
    }
  }
  EXPECT_GT(used_counts[1], used_counts[0] / 4);
}

TEST(InlineLimitTest, FollowsTheShareOfDelayedOperations) {
  TimePoint now = kStartTime;
  InlineLimit limit(kTuning, now);
  const auto run_operations = [&](int delayed_percent, Duration duration) {
    for (int index = 0; index < duration / 1ms; ++index, now += 1ms) {
      limit.RecordOperation(index % 100 < delayed_percent, now);
    }
  };
  run_operations(4, 10s);
  EXPECT_EQ(limit.GetLimitBytes(), std::nullopt);
  run_operations(100, 1s);
  EXPECT_EQ(limit.GetLimitBytes(), kTuning.min_inline_limit_bytes);
  run_operations(0, 4100ms);
  EXPECT_NEAR(limit.GetLimitBytes().value_or(0), 4 * kTuning.min_inline_limit_bytes, 5000);
  limit.RecordOperation(/*is_delayed=*/false, now + 1min);
  EXPECT_EQ(limit.GetLimitBytes(), std::nullopt);
}

pb::Grant CreateGrant(uint64_t credit_count, pb::Grant::Reason reason) {
  pb::Grant grant;
  grant.set_credit_count(credit_count);
  grant.set_reason(reason);
  return grant;
}

class CreditWindowTest : public ::testing::Test {
 public:
  sim::Scheduler scheduler;
  sim::SimRuntime runtime{scheduler};
  int drain_count = 0;
  std::shared_ptr<CreditWindow> window =
      std::make_shared<CreditWindow>(runtime, kTuning, [this] { ++drain_count; });
  std::list<CreditWindow::Credit> credits;
};

TEST_F(CreditWindowTest, OnlyAnOverloadedLeaderLowersTheCredits) {
  window->RecordGrant(CreateGrant(2, pb::Grant::NONE));
  EXPECT_EQ(window->credit_count(), kTuning.initial_credit_count);
  window->RecordGrant(CreateGrant(2, pb::Grant::CPU));
  EXPECT_EQ(window->credit_count(), 2);
  scheduler.RunFor(3s);
  credits.emplace_back(window, RequestKind::kPublish);
  EXPECT_EQ(window->credit_count(), kTuning.initial_credit_count);
}

TEST_F(CreditWindowTest, UnusedCreditPassesToTheNextWaiter) {
  window->RecordGrant(CreateGrant(1, pb::Grant::CPU));
  for (int index = 0; index < 3; ++index) {
    credits.emplace_back(window, RequestKind::kPublish);
  }
  credits.pop_front();
  EXPECT_TRUE(credits.front().IsGranted());
  EXPECT_FALSE(credits.back().IsGranted());
  EXPECT_EQ(drain_count, 0);
  credits.pop_front();
  EXPECT_TRUE(credits.back().IsGranted());
  EXPECT_EQ(window->used_count(), 1);
  EXPECT_EQ(drain_count, 1);
}

class ClientAdmissionTest : public ::testing::Test {
 public:
  StatusCode AdmitPublish(const std::string& namespace_name, bool has_caller_left = false) {
    return node
        .Run(admission.AdmitClientRequest({namespace_name}, node.runtime().GetTime() + 200ms,
                                          [=] { return has_caller_left; }))
        .code();
  }

  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("node");
  AdmissionController admission{node.pool(), kTuning, /*buffer_limit_bytes=*/4000,
                                [](std::string_view name) { return name == "split"; }};
};

TEST_F(ClientAdmissionTest, NamespaceWithoutCreditsHoldsBackOnlyItsOwnClients) {
  const std::shared_ptr<CreditWindow> window = admission.GetWindow({"busy"});
  admission.ObeyGrant(CreateGrant(1, pb::Grant::CPU), *window);
  const CreditWindow::Credit running(window, RequestKind::kPublish);
  std::optional<CreditWindow::Credit> waiting(std::in_place, window, RequestKind::kPublish);
  EXPECT_EQ(admission.GetStatus().reason, "leader");
  EXPECT_EQ(AdmitPublish("busy"), StatusCode::kOverloaded);
  EXPECT_EQ(AdmitPublish("quiet"), StatusCode::kOk);
  EXPECT_EQ(AdmitPublish("quiet", /*has_caller_left=*/true), StatusCode::kOverloaded);

  TaskScope scope(node.runtime());
  const Future<Status> result =
      SpawnFuture(scope, admission.AdmitClientRequest({"busy"}, kNoDeadline, [] { return false; }));
  cluster.scheduler().RunFor(2s);
  EXPECT_FALSE(result.IsReady());
  waiting.reset();
  cluster.scheduler().RunFor(1ms);
  EXPECT_TRUE(result.IsReady() && result.Get().ok());
  EXPECT_EQ(admission.GetStatus().reason, "");
}

TEST_F(ClientAdmissionTest, BacklogOfTheRootDoesNotDelayTheClientsOfASplitNamespace) {
  const std::shared_ptr<CreditWindow> window = admission.GetWindow({"split"});
  admission.ObeyGrant(CreateGrant(1, pb::Grant::CPU), *window);
  const CreditWindow::Credit running(window, RequestKind::kPublish);
  const CreditWindow::Credit waiting(window, RequestKind::kPublish);
  EXPECT_EQ(AdmitPublish("split"), StatusCode::kOk);
}

TEST_F(ClientAdmissionTest, NewLeaderGetsOneRequestAtATimeOnlyAfterAnOutage) {
  const std::shared_ptr<CreditWindow> window = admission.GetWindow({"table"});
  window->EnterTerm(1);
  window->RecordGrant(CreateGrant(3, pb::Grant::NONE));
  window->EnterTerm(2);
  EXPECT_EQ(window->credit_count(), kTuning.initial_credit_count);
  cluster.scheduler().RunFor(3s);
  window->EnterTerm(3);
  const CreditWindow::Credit first(window, RequestKind::kPublish);
  const CreditWindow::Credit second(window, RequestKind::kPublish);
  EXPECT_TRUE(first.IsGranted());
  EXPECT_FALSE(second.IsGranted());
  window->RecordGrant(CreateGrant(3, pb::Grant::NONE));
  EXPECT_TRUE(second.IsGranted());
}

TEST_F(ClientAdmissionTest, OneNamespaceHoldsOnlyAShareOfTheMemory) {
  const std::string name = "busy";
  {
    const auto payload = admission.TrackPayload(name, 1001);
    EXPECT_EQ(AdmitPublish("busy"), StatusCode::kOverloaded);
    EXPECT_EQ(AdmitPublish("quiet"), StatusCode::kOk);
  }
  EXPECT_EQ(AdmitPublish("busy"), StatusCode::kOk);
}

// The leader executes one request in each round, and receives far more.
TEST(OverloadedLeaderTest, RejectedReadsKeepTheirRouteAndDisturbNoLeader) {
  sim::Cluster cluster{{.latency = kS3Latency}};
  sim::SimNode& peer = cluster.StartNode("peer");
  cluster.default_config().tuning.admission.leader_requests_per_round = 1;
  cluster.default_config().runtime.cpu_costs.wakeup = {5ms};
  sim::SimNode& leader = cluster.StartNode("leader");
  EXPECT_THAT(Publish(leader, "busy", "part"), IsCommitted());
  EXPECT_THAT(Publish(leader, "quiet", "part"), IsCommitted());
  EXPECT_THAT(Publish(peer, "busy", "other"), IsCommitted());
  EXPECT_THAT(Publish(peer, "quiet", "other"), IsCommitted());

  TaskScope scope(peer.runtime());
  std::vector<Future<Result<Part>>> results;
  results.reserve(1000);
  for (int index = 0; index < 1000; ++index) {
    results.push_back(SpawnFuture(
        scope, peer.core().Resolve({.namespace_name = "busy", .name = "part", .timeout = 2s})));
  }
  cluster.scheduler().RunFor(500ms);
  EXPECT_EQ(leader.core().GetStatus().admission.reason, "cpu");
  const TimePoint start_time = peer.runtime().GetTime();
  EXPECT_THAT(Publish(peer, "quiet", "during"), IsCommitted());
  EXPECT_LT(peer.runtime().GetTime() - start_time, 400ms);

  cluster.scheduler().RunFor(2s);
  for (const Future<Result<Part>>& result : results) {
    ASSERT_THAT(result.Get().code(), ::testing::AnyOf(StatusCode::kOk, StatusCode::kOverloaded));
  }
  auto counters = cluster.GetCounters();
  EXPECT_GT(counters["admission.rejected_requests"], 100);
  EXPECT_EQ(counters["node.reads_from_store"], 0);
  EXPECT_EQ(counters["node.terms_bound"], 2);
}

}  // namespace
}  // namespace deed
