// Times are virtual, on the s3 latency model, so these bounds do not depend on the machine.
#include "attempt/register.h"
#include "format/keys.h"
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class FailoverTest : public ::testing::TestWithParam<int> {
 public:
  FailoverTest() { EXPECT_THAT(Publish(leader, "shared", "first"), IsCommitted()); }

  // Gives the leader a checkpoint and a tail, and the peers their routes.
  void WarmUp() { cluster.scheduler().RunFor(5s + GetParam() * 170ms); }

  uint64_t GetSealCount() { return cluster.GetCounters()["log.seals_created"]; }

  sim::Cluster cluster{{.latency = kS3Latency, .seed = static_cast<uint64_t>(GetParam())}};
  sim::SimNode& leader = StartNode("leader");
  sim::SimNode& peer = StartNode("peer");
  sim::SimNode& other_peer = StartNode("other-peer");

 private:
  // The first writer of a namespace stays its leader until a fault, so each test knows its victim.
  sim::SimNode& StartNode(const std::string& name) {
    cluster.default_config().tuning.placement.min_tenure = 60min;
    return cluster.StartNode(name);
  }
};

TEST_P(FailoverTest, PeersCommitWithinTwoSecondsOfAKill) {
  const BackgroundLoad load(peer, "shared");
  const BackgroundLoad other_load(other_peer, "shared");
  WarmUp();
  cluster.CrashNode(leader);
  cluster.scheduler().RunFor(5s);
  RecordProperty("max_latency_ms", std::max(load.max_latency(), other_load.max_latency()) / 1ms);
  EXPECT_LT(std::max(load.max_latency(), other_load.max_latency()), 2s);
  EXPECT_EQ(load.failed_count() + other_load.failed_count(), 0);
}

TEST_P(FailoverTest, SuccessorFencesAKilledLeaderBeforeItHasWalkedTheLog) {
  const BackgroundLoad load(peer, "shared");
  WarmUp();
  const LogId log = leader.core().components().own_log.GetSession()->log();
  std::vector<std::string> requests;
  for (sim::SimNode* node : {&peer, &other_peer}) {
    node->store().SetInterceptor([&](const sim::StoreEvent& event) {
      if (!event.is_reply && event.key == GetFenceKey(log)) {
        requests.emplace_back("fence");
      } else if (!event.is_reply && event.key.starts_with("logs/" + log.ToString() + "/0")) {
        requests.emplace_back("slot");
      }
      return Duration::zero();
    });
  }
  cluster.CrashNode(leader);
  cluster.scheduler().RunFor(3s);
  peer.store().SetInterceptor(nullptr);
  other_peer.store().SetInterceptor(nullptr);
  ASSERT_THAT(requests, ::testing::Contains("slot"));
  EXPECT_EQ(requests.front(), "fence");
  EXPECT_EQ(load.failed_count(), 0);
}

TEST_P(FailoverTest, LateWriteOfAKilledLeaderCausesNoReleaseRequest) {
  const BackgroundLoad load(peer, "shared");
  WarmUp();
  const LogId log = leader.core().components().own_log.GetSession()->log();
  cluster.server().SetFaults({{.key_prefix = "logs/" + log.ToString() + "/0",
                               .methods = {StoreMethod::kPut},
                               .late_apply = 1,
                               .late_apply_ms = 300,
                               .max_fault_count = 1}});
  const uint64_t segment_count = cluster.GetCounters()["log.segments"];
  cluster.scheduler().RunUntil(
      [&] { return cluster.GetCounters()["log.segments"] > segment_count; });
  cluster.scheduler().RunFor(1ms);
  cluster.CrashNode(leader);
  cluster.scheduler().RunFor(5s);
  const auto head = peer.Run(ReadRegister<pb::Head>(peer.pool(), GetHeadKey(log), kNoDeadline));
  ASSERT_TRUE(head.ok());
  EXPECT_EQ(head->value.state(), pb::Head::FENCED);
  EXPECT_EQ(head->value.release_requests_size(), 0);
}

TEST_P(FailoverTest, PeersCommitWithinTwoSecondsOfAPause) {
  const BackgroundLoad load(peer, "shared");
  const BackgroundLoad other_load(other_peer, "shared");
  WarmUp();
  leader.runtime().Pause();
  cluster.scheduler().RunFor(5s);
  RecordProperty("max_latency_ms", std::max(load.max_latency(), other_load.max_latency()) / 1ms);
  EXPECT_LT(std::max(load.max_latency(), other_load.max_latency()), 2s);
  EXPECT_EQ(load.failed_count() + other_load.failed_count(), 0);
  leader.runtime().Resume();
  EXPECT_THAT(Publish(leader, "shared", "first"), IsRefused(Reason::kAlreadyExists));
  EXPECT_THAT(Publish(leader, "shared", "resumed"), IsCommitted());
}

TEST_P(FailoverTest, PeerThatWasPausedCommitsWithinTwoSecondsOfAPause) {
  ASSERT_THAT(Publish(other_peer, "other", "first"), IsCommitted());
  const BackgroundLoad other_load(peer, "other");
  {
    const BackgroundLoad load(peer, "shared");
    WarmUp();
    peer.runtime().Pause();
    cluster.scheduler().RunFor(4s);
    peer.runtime().Resume();
    cluster.scheduler().RunFor(1s);
  }
  leader.runtime().Pause();
  const TimePoint pause_time = cluster.scheduler().GetTime();
  EXPECT_THAT(Publish(peer, "shared", "after-pause"), IsCommitted());
  EXPECT_LT((cluster.scheduler().GetTime() - pause_time) / 1ms, 2000);
  leader.runtime().Resume();
}

TEST_P(FailoverTest, RestartedNodeCommitsWithinTwoSeconds) {
  {
    const BackgroundLoad load(leader, "shared");
    WarmUp();
  }
  cluster.CrashNode(leader);
  const TimePoint crash_time = cluster.scheduler().GetTime();
  EXPECT_THAT(Publish(cluster.StartNode("leader"), "shared", "restarted"), IsCommitted());
  RecordProperty("max_latency_ms", (cluster.scheduler().GetTime() - crash_time) / 1ms);
  EXPECT_LT(cluster.scheduler().GetTime() - crash_time, 2s);
}

TEST_P(FailoverTest, BrownoutAndOutagesSealNobody) {
  const BackgroundLoad load(peer, "shared");
  const std::vector<StoreMethod> all_methods = {StoreMethod::kPut, StoreMethod::kGet};
  for (const FaultSettings& faults :
       {FaultSettings{.drop_reply = 0.02, .late_apply = 0.02, .latency_multiplier = 5},
        FaultSettings{.error_before_apply = 1, .read_error = 1},
        FaultSettings{.methods = all_methods, .drop_reply = 1}}) {
    WarmUp();
    cluster.server().SetFaults({faults});
    cluster.scheduler().RunFor(20s);
    cluster.server().SetFaults({});
  }
  cluster.scheduler().RunFor(15s);
  EXPECT_EQ(GetSealCount(), 0);
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_LT(peer.core().GetStatus().pending_operation_count, 100);
}

TEST_P(FailoverTest, BothHalvesOfAPartitionCommitWithoutASeal) {
  const BackgroundLoad shared_load(leader, "shared");
  const BackgroundLoad other_shared_load(peer, "shared");
  const BackgroundLoad private_load(leader, "private");
  const BackgroundLoad other_private_load(peer, "other-private");
  WarmUp();
  cluster.network().SetAllLinks("leader", sim::LinkState::kDropping);
  const size_t count = shared_load.committed_count();
  const size_t other_count = other_shared_load.committed_count();
  cluster.scheduler().RunFor(20s);
  EXPECT_GT(shared_load.committed_count(), count + 1500);
  EXPECT_GT(other_shared_load.committed_count(), other_count + 1500);
  EXPECT_LT(std::max(private_load.max_latency(), other_private_load.max_latency()), 1s);
  EXPECT_EQ(GetSealCount(), 0);
}

TEST_P(FailoverTest, BusyLeaderBehindARefusingLinkReleasesWithoutASeal) {
  const BackgroundLoad private_load(leader, "private");
  WarmUp();
  EXPECT_THAT(Publish(peer, "shared", "before"), IsCommitted());
  cluster.network().SetAllLinks("leader", sim::LinkState::kRefusing);
  EXPECT_THAT(Publish(peer, "shared", "second"), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.releases"], 1);
  EXPECT_EQ(GetSealCount(), 0);
}

TEST_P(FailoverTest, UnreachableLeaderWithOneSlowSlotReleasesWithoutASeal) {
  const BackgroundLoad private_load(leader, "private");
  WarmUp();
  const LogWriter& writer = leader.core().components().own_log.GetSession()->writer();
  // These writes and those that repeat the first take 1.5 s. The later ones succeed meanwhile.
  std::set<std::string> slow_keys;
  for (uint64_t offset = 1; offset <= 1 + kMaxRepeatDistance; ++offset) {
    slow_keys.insert(
        ObjectId::ForSegment(writer.log(), writer.GetAppendedPosition() + offset).ToKey());
  }
  const TimePoint end_time = cluster.scheduler().GetTime() + 1500ms;
  leader.store().SetInterceptor([&](const sim::StoreEvent& event) {
    const bool is_slow =
        event.method == StoreMethod::kPut && !event.is_reply && slow_keys.contains(event.key);
    return std::max(Duration::zero(), is_slow ? end_time - cluster.scheduler().GetTime() : 0s);
  });
  cluster.network().SetAllLinks("leader", sim::LinkState::kDropping);
  EXPECT_THAT(Publish(peer, "shared", "second"), IsCommitted());
  leader.store().SetInterceptor(nullptr);
  EXPECT_EQ(GetSealCount(), 0);
}

TEST_P(FailoverTest, TwoWritersAcrossAPartitionTakeShortTurns) {
  EXPECT_THAT(Publish(leader, "pair", "first"), IsCommitted());
  cluster.network().SetAllLinks("leader", sim::LinkState::kDropping);
  const BackgroundLoad load(leader, "pair");
  const BackgroundLoad other_load(peer, "pair");
  cluster.scheduler().RunFor(20s);
  EXPECT_GT(cluster.GetCounters()["node.releases"], 15);
  EXPECT_EQ(load.failed_count() + other_load.failed_count(), 0);
  EXPECT_EQ(GetSealCount(), 0);
}

TEST_P(FailoverTest, LeaderThatAlwaysRefusedIsAskedForARelease) {
  cluster.network().SetAllLinks("leader", sim::LinkState::kRefusing);
  WarmUp();  // The gossip at the start was answered.
  EXPECT_THAT(Publish(peer, "shared", "second"), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.release_requests_skipped"], 0);
}

TEST_P(FailoverTest, ShortLinkFailureOfOneWriterMovesNoNamespace) {
  const BackgroundLoad load(peer, "shared");
  const BackgroundLoad other_load(other_peer, "shared");
  WarmUp();
  cluster.network().SetLink("peer", "leader", sim::LinkState::kDropping);
  cluster.network().SetLink("peer", "other-peer", sim::LinkState::kDropping);  // The only relay.
  cluster.scheduler().RunFor(1s);
  cluster.network().RestoreLinks();
  cluster.scheduler().RunFor(10s);
  EXPECT_EQ(cluster.GetCounters()["node.release_requests_withdrawn"], 1);
  EXPECT_THAT(leader.core().GetStatus().led_namespaces, ::testing::ElementsAre("shared"));
  EXPECT_LT(other_load.max_latency(), 1s);
}

TEST_P(FailoverTest, LeaderThatAnswersLateHandsOverWithoutASeal) {
  const BackgroundLoad load(peer, "shared");
  const BackgroundLoad other_load(other_peer, "shared");
  WarmUp();
  for (int count = 0; count < 20; ++count) {
    leader.runtime().Pause();
    cluster.scheduler().RunFor(count == 0 ? 600ms : 900ms);
    leader.runtime().Resume();
    cluster.scheduler().RunFor(100ms);
  }
  EXPECT_THAT(leader.core().GetStatus().led_namespaces, ::testing::IsEmpty());
  EXPECT_EQ(cluster.GetCounters()["node.releases"], 1);
  EXPECT_EQ(GetSealCount(), 0);
  EXPECT_EQ(load.failed_count() + other_load.failed_count(), 0);
}

TEST_P(FailoverTest, ReaderWaitsForATakeoverInsteadOfLoadingTheNamespace) {
  const BackgroundLoad load(peer, "shared");
  WarmUp();
  cluster.CrashNode(leader);
  EXPECT_THAT(ListNames(other_peer, "shared"), ::testing::Contains("first"));
  EXPECT_EQ(cluster.GetCounters()["node.reads_from_store"], 0);
}

TEST_P(FailoverTest, WaitForATakeoverCostsNoPack) {
  const BackgroundLoad load(peer, "shared");
  WarmUp();
  leader.runtime().Pause();
  cluster.scheduler().RunFor(500ms);
  const std::string content(100'000, 'x');
  EXPECT_THAT(Publish(other_peer, "shared", "large", content), IsCommitted());
  EXPECT_EQ(cluster.GetCounters()["node.payloads_packed"], 0);
  EXPECT_EQ(peer.Run(peer.Fetch({"shared", "large"}))->at("data.bin"), content);
}

TEST_P(FailoverTest, DelayedReadsShareTheirRequestsForTheBinding) {
  WarmUp();
  cluster.CrashNode(leader);
  const uint64_t lookup_count = cluster.GetCounters()["node.binding_lookups"];
  const auto resolve = [](sim::SimNode& node) -> Task<> {
    EXPECT_TRUE((co_await node.core().Resolve({"shared", "first"})).ok());
  };
  for (int count = 0; count < 100; ++count) {
    peer.tasks().Spawn(resolve(peer));
    cluster.scheduler().RunFor(5ms);
  }
  cluster.scheduler().RunFor(5s);
  EXPECT_EQ(peer.tasks().size(), 0);
  EXPECT_THAT(cluster.GetCounters()["node.reads_delayed"], ::testing::Gt(0));
  EXPECT_LE(cluster.GetCounters()["node.binding_lookups"] - lookup_count, 5);
}

TEST_P(FailoverTest, PeerTakesOverFromALeaderThatCannotReachTheStore) {
  const BackgroundLoad load(peer, "shared");
  WarmUp();
  cluster.server().SetFaults({{.client = "leader", .error_before_apply = 1, .read_error = 1}});
  cluster.scheduler().RunFor(15s);
  EXPECT_LT(peer.core().GetStatus().pending_operation_count, 100);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST(TakeoverTest, AdoptsItsOwnTermAfterAnUnresolvedWriteOfTheBinding) {
  sim::Cluster cluster;
  sim::SimNode& first = cluster.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "old"), IsCommitted());
  cluster.CrashNode(first);
  sim::SimNode& second = cluster.StartNode("second");
  // From the write on, no reply about the binding arrives within the timeout of the write.
  std::optional<TimePoint> reply_time;
  second.store().SetInterceptor([&](const sim::StoreEvent& event) {
    const TimePoint now = cluster.scheduler().GetTime();
    if (event.key != GetBindingKey("table") || !event.is_reply) {
      return Duration::zero();
    }
    if (event.method == StoreMethod::kPut && !reply_time) {
      reply_time = now + 35s;
    }
    return std::max(Duration::zero(), reply_time.value_or(now) - now);
  });
  ASSERT_THAT(Commit(second, {.mutations = {CreatePut(second, "table", "new")}, .timeout = 2min}),
              IsCommitted());
  second.store().SetInterceptor([](const sim::StoreEvent&) { return Duration::zero(); });
  EXPECT_EQ(cluster.GetCounters().at("node.late_bindings_adopted"), 1);
  EXPECT_THAT(ListNames(second, "table"), ::testing::ElementsAre("new", "old"));
}

TEST(TakeoverTest, ReplacesALeaderWithoutAnAddressAfterSuspectingAnother) {
  sim::Cluster cluster;
  sim::SimNode& first = cluster.StartNode("first");
  ASSERT_THAT(Publish(first, "table", "old"), IsCommitted());
  cluster.CrashNode(first);
  sim::SimNode& second = cluster.StartNode("second");
  const auto clear_address = [](pb::Binding& binding) {
    binding.clear_peer_address();  // As a repair leaves it.
    return true;
  };
  const TimePoint deadline = cluster.scheduler().GetTime() + 10s;
  const std::string key = GetBindingKey("table");
  ASSERT_TRUE(
      second.Run(UpdateRegister<pb::Binding>(second.pool(), key, clear_address, deadline)).ok());
  EXPECT_TRUE(second
                  .Run(second.core().components().directory.Establish(
                      ShardId("table"), Takeover::Goal::kAnyLeader, deadline, "first"))
                  .ok());
  EXPECT_THAT(ListNames(second, "table"), ::testing::ElementsAre("old"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FailoverTest, ::testing::Range(1, 21));

}  // namespace
}  // namespace deed
