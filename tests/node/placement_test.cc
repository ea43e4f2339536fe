// Times are virtual, on the s3 latency model.
#include "log/failure_detector.h"
#include "node/node_components.h"
#include "placement/congestion_detector.h"
#include "placement/move_planner.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FailureDetectorTest : public testing::Test {
 protected:
  // Observes for `duration`, 100 ms after the previous observation.
  bool Observe(uint64_t end_position, bool is_reachable = false, Duration duration = 50ms) {
    const TimePoint start_time = now_ + 100ms;
    now_ = start_time + duration;
    return detector_.Observe({start_time, now_, 50ms, end_position, is_reachable});
  }

  TimePoint now_;
  FailureDetector detector_{{.silence = 200ms, .answer = 3s}};
};

TEST_F(FailureDetectorTest, SealsASilentLogAfterTheGracePeriod) {
  EXPECT_THAT((std::vector{Observe(7), Observe(7), Observe(7), Observe(7)}),
              ElementsAre(false, false, false, true));
}

TEST_F(FailureDetectorTest, ProgressOrAReplyLeavesOnlyTheAnswerTimeout) {
  for (uint64_t index = 0; index < 20; ++index) {
    EXPECT_FALSE(Observe(std::min<uint64_t>(index, 10), /*is_reachable=*/index > 10));
  }
  EXPECT_TRUE(Observe(11));
}

TEST_F(FailureDetectorTest, SlowObserverSuspectsNobody) {
  for (int count = 0; count < 100; ++count) {
    EXPECT_FALSE(Observe(7, /*is_reachable=*/false, 2s));
  }
}

TEST_F(FailureDetectorTest, WriterHasTheRecoveryTimeAfterAnOutage) {
  detector_ = FailureDetector({.silence = 200ms, .answer = 1min, .recovery = 3s});
  EXPECT_FALSE(Observe(7));
  EXPECT_FALSE(Observe(7, /*is_reachable=*/false, 90s));
  const TimePoint outage_end_time = now_;
  while (!Observe(7)) {
    ASSERT_LT(now_, outage_end_time + 4s);
  }
  EXPECT_GT(now_, outage_end_time + 3s);
}

TEST(CongestionDetectorTest, TellsSlowFromBusyAndIgnoresOnePause) {
  for (const Duration work_duration : {25us, 250us}) {
    CongestionDetector detector(15ms);
    for (int index = 0; index < 100; ++index) {
      const Duration lag = index == 20 ? 500ms : 0ms;
      detector.AddSample(lag, 100ms + lag, 10);
      detector.AddWorkDuration(25us + lag);
      EXPECT_FALSE(detector.is_congested() || detector.HasSlowedDown());
    }
    for (int count = 0; count < 6; ++count) {
      detector.AddSample(50ms, 150ms, 10);  // A takeover is work that this count omits.
      detector.AddWorkDuration(work_duration);
    }
    EXPECT_TRUE(detector.is_congested());
    EXPECT_EQ(detector.HasSlowedDown(), work_duration == 250us);
  }
}

class MovePlannerTest : public testing::Test {
 protected:
  // The own node has process id 1, in zone "a".
  void AddMember(uint64_t id, const std::string& zone, uint32_t load) {
    pb::MemberRecord record;
    record.set_process_id(id);
    record.set_version(2);
    record.set_address("node" + std::to_string(id));
    record.set_zone(zone);
    record.set_load(load);
    record.set_capacity(1100);
    if (id == 1) {
      members_.Publish(record);
    } else {
      members_.Merge(record, {});
    }
  }

  static LedShard CreateShard(std::string name, double load, uint64_t writer_id = 1) {
    return {ShardId(std::move(name)), load, 1min, {{writer_id, 5 * load}}};
  }

  std::vector<std::string> Plan(std::vector<LedShard> shards,
                                Bandwidth bandwidth = Bandwidth::kSpare) {
    std::vector<std::string> moves;
    for (const auto& move :
         MovePlanner(tuning_, members_, 0, bandwidth).PlanImprovement(std::move(shards))) {
      moves.push_back(move.shard.namespace_name() + ">" + move.address);
    }
    return moves;
  }

  PlacementTuning tuning_;
  MemberTable members_{{.zone = "a", .peer_address = "node1", .process_id = 1}};
};

TEST_F(MovePlannerTest, JoinsABusierLogInTheWritersZone) {
  AddMember(1, "a", 150);
  AddMember(2, "a", 300);
  AddMember(3, "b", 500);
  EXPECT_THAT(Plan({CreateShard("near", 100), CreateShard("far", 50, 3)}),
              ElementsAre("near>node2", "far>node3"));
}

TEST_F(MovePlannerTest, MergesLogsGraduallyWhileAPeerIsDraining) {
  AddMember(1, "a", 90);
  AddMember(2, "a", 300);
  const std::vector shards{CreateShard("x", 50), CreateShard("y", 25), CreateShard("z", 15)};
  EXPECT_THAT(Plan(shards), ElementsAre("x>node2", "y>node2", "z>node2"));
  pb::MemberRecord draining_peer;
  draining_peer.set_process_id(3);
  draining_peer.set_version(2);
  draining_peer.set_address("node3");
  draining_peer.set_is_draining(true);
  members_.Merge(draining_peer, {});
  EXPECT_THAT(Plan(shards), ElementsAre("y>node2", "z>node2"));
  EXPECT_THAT(Plan({shards[1], CreateShard("w", 20)}), ElementsAre("y>node2"));
}

TEST_F(MovePlannerTest, MergesNoNewlyAdoptedShardWhileAPeerIsDown) {
  AddMember(1, "a", 90);
  AddMember(2, "a", 300);
  AddMember(3, "a", 0);
  std::vector shards{CreateShard("old", 50), CreateShard("new", 40)};
  shards[1].tenure = 5s;
  EXPECT_THAT(Plan(shards), ElementsAre("old>node2", "new>node2"));
  members_.MarkDown(3, {});
  EXPECT_THAT(Plan(shards), ElementsAre("old>node2"));
}

TEST_F(MovePlannerTest, EvacuationAvoidsBusyLogsWithoutSpareBandwidth) {
  AddMember(1, "a", 150);
  AddMember(2, "a", 300);
  AddMember(3, "a", 0);
  for (const bool has_spare_bandwidth : {true, false}) {
    MovePlanner planner(tuning_, members_, 0,
                        has_spare_bandwidth ? Bandwidth::kSpare : Bandwidth::kScarce);
    EXPECT_EQ(planner.PlanEvacuation({CreateShard("table", 150)}).at(0).address,
              has_spare_bandwidth ? "node2" : "node3");
  }
}

TEST_F(MovePlannerTest, EvacuationPrefersTheBusiestWriter) {
  AddMember(1, "a", 200);
  AddMember(2, "a", 150);
  AddMember(3, "a", 200);
  AddMember(4, "a", 200);
  const LedShard shard{ShardId("table"), 40, 1min, {{3, 60}, {4, 140}}};
  MovePlanner planner(tuning_, members_, 0, Bandwidth::kScarce);
  EXPECT_EQ(planner.PlanEvacuation({shard}).at(0).address, "node4");
}

TEST_F(MovePlannerTest, ShardReturnsToOneOfItsWritersAndStaysThere) {
  for (const uint64_t id : {1, 2, 3}) {
    AddMember(id, "a", 200);
  }
  const LedShard own = CreateShard("own", 190);
  EXPECT_THAT(Plan({own, {ShardId("table"), 10, 3s, {{2, 110}, {3, 90}}}}, Bandwidth::kScarce),
              ElementsAre("table>node2"));
  // Such counts are within the noise of two equal writers.
  EXPECT_THAT(Plan({own, {ShardId("table"), 10, 1min, {{1, 18}, {2, 32}}}}, Bandwidth::kScarce),
              IsEmpty());
}

TEST(BandwidthHistoryTest, SpareBandwidthNeedsASteadyLoadAndNoLastingQueue) {
  const PlacementTuning tuning;
  BandwidthHistory history(tuning);
  const auto get_bandwidth_after = [&](Duration duration, LinkState link, uint64_t load) {
    for (Duration time{}; time < duration; time += 100ms) {
      history.AddSample(100ms, link, load / 10);
    }
    return history.GetBandwidth();
  };
  for (const uint64_t load : {500, 1000, 2000, 4000}) {
    EXPECT_EQ(get_bandwidth_after(3s, LinkState::kSpare, load), Bandwidth::kUnknown);
  }
  EXPECT_EQ(get_bandwidth_after(5s, LinkState::kSpare, 4200), Bandwidth::kSpare);
  EXPECT_EQ(get_bandwidth_after(1s, LinkState::kBusy, 4200), Bandwidth::kSpare);
  EXPECT_EQ(get_bandwidth_after(3s, LinkState::kBusy, 4200), Bandwidth::kUnknown);
  EXPECT_EQ(get_bandwidth_after(3s, LinkState::kCongested, 4200), Bandwidth::kScarce);
  EXPECT_EQ(get_bandwidth_after(55s, LinkState::kSpare, 4200), Bandwidth::kScarce);
  EXPECT_EQ(get_bandwidth_after(10s, LinkState::kSpare, 4200), Bandwidth::kSpare);
  EXPECT_EQ(get_bandwidth_after(3s, LinkState::kBusy, 8000), Bandwidth::kScarce);
}

TEST_F(MovePlannerTest, KeepsItsShardsIfTheZoneNeedsItsLog) {
  AddMember(1, "a", 500);
  AddMember(2, "a", 900);
  EXPECT_THAT(Plan({CreateShard("large", 450), CreateShard("small", 50)}), IsEmpty());
}

TEST_F(MovePlannerTest, LightlyLoadedFleetLeadsAtItsWriters) {
  AddMember(1, "a", 20);
  AddMember(2, "a", 40);
  EXPECT_THAT(Plan({CreateShard("own", 10), CreateShard("other", 10, 2)}),
              ElementsAre("other>node2"));
}

TEST_F(MovePlannerTest, LeaderOfAVeryBusyShardGivesUpTheOthers) {
  AddMember(1, "a", 6100);
  AddMember(2, "a", 0);
  EXPECT_THAT(Plan({CreateShard("small", 100), CreateShard("busy", 6000)}),
              ElementsAre("small>node2"));
}

TEST_F(MovePlannerTest, MemberRefutesThatItIsDownAndAnExpiredOneStaysAway) {
  AddMember(2, "a", 0);
  members_.MarkDown(2, {});
  EXPECT_THAT(members_.RankSuccessors("node1", ShardId("table")), IsEmpty());
  MemberTable other({.peer_address = "node2", .process_id = 2});
  const pb::MemberRecord down_record = *members_.Find(2);
  other.Merge(down_record, {});
  EXPECT_TRUE(members_.Merge(other.own_record(), {}));
  EXPECT_THAT(members_.RankSuccessors("node1", ShardId("table")), ElementsAre("node2"));
  members_.MarkDown(2, {});
  members_.ExpireDownMembers(TimePoint(1s));
  EXPECT_FALSE(members_.Merge(down_record, {}));
}

class PlacementTest : public testing::Test {
 protected:
  static std::vector<std::string> ListLed(sim::SimNode& node) {
    return node.core().GetStatus().led_namespaces;
  }

  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode& first_ = cluster_.StartNode("first");
  sim::SimNode& second_ = cluster_.StartNode("second");
  sim::SimNode& third_ = cluster_.StartNode("third");
};

TEST_F(PlacementTest, BusyLogsMergeAndReadersLearnTheRoutesByGossip) {
  const BackgroundLoad load(first_, "a");
  const BackgroundLoad other_load(second_, "b");
  cluster_.scheduler().RunFor(PlacementTuning().min_uncongested_duration - 1s);
  EXPECT_EQ(ListLed(first_).size() * ListLed(second_).size(), 1);
  // The random delay starts once the load has been steady for `min_uncongested_duration`.
  const auto is_merged = [&] { return ListLed(first_).empty() || ListLed(second_).empty(); };
  const TimePoint deadline = cluster_.runtime().GetTime() + 10s + PlacementTuning().max_merge_delay;
  while (!is_merged() && cluster_.runtime().GetTime() < deadline) {
    cluster_.scheduler().RunFor(250ms);
  }
  EXPECT_TRUE(is_merged());
  cluster_.scheduler().RunFor(3s);
  EXPECT_EQ(cluster_.GetCounters()["log.seals_created"], 0);
  EXPECT_LT(std::max(load.max_latency(), other_load.max_latency()), 1s);
  const uint64_t lookup_count = cluster_.GetCounters()["node.binding_lookups"];
  EXPECT_THAT(ListNames(third_, "a"), testing::Not(IsEmpty()));
  EXPECT_EQ(cluster_.GetCounters()["node.binding_lookups"], lookup_count);
}

TEST_F(PlacementTest, LeaderTakesBackAShardWhoseSuccessorHasFailed) {
  ASSERT_THAT(Publish(first_, "table", "part"), IsCommitted());
  OwnLog& log = first_.core().components().own_log;
  const ShardLeaderPointer shard = log.Find(ShardId("table"));
  ASSERT_TRUE(first_.Run(log.GetSession()->Release(shard, kNoDeadline, "absent")).ok());
  EXPECT_THAT(ListLed(first_), IsEmpty());
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(ListLed(first_).size() + ListLed(second_).size() + ListLed(third_).size(), 1);
}

TEST_F(PlacementTest, LeaderTakesBackAShardWhoseSuccessorHasFailedAfterBindingIt) {
  ASSERT_THAT(Publish(first_, "table", "part"), IsCommitted());
  second_.tasks().Spawn(SetFuture(second_.core().components().directory.Establish(
                                      ShardId("table"), Takeover::Goal::kLocalLeader, kNoDeadline),
                                  Future<Status>()));
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return !ListLed(second_).empty(); }, 10s));
  cluster_.CrashNode(second_);
  cluster_.scheduler().RunFor(5s);
  sim::SimNode& restarted = cluster_.StartNode("second");
  cluster_.scheduler().RunFor(10s);
  EXPECT_EQ(ListLed(first_).size() + ListLed(restarted).size() + ListLed(third_).size(), 1);
}

TEST_F(PlacementTest, LogsMergeOnlyWithinTheMemoryOfTheReceiver) {
  ASSERT_THAT(Publish(first_, "table", "part"), IsCommitted());
  ASSERT_THAT(Publish(second_, "other", "part"), IsCommitted());
  Balancer& balancer = first_.core().components().placement_service.balancer;
  PlannedMove move{ShardId("table"), second_.address(), {}};
  move.request.set_max_load(1000);
  move.request.set_state_bytes(NodeOptions().buffer_limit_bytes / 2);
  EXPECT_FALSE(first_.Run(balancer.MoveShard(move, first_.runtime().GetTime() + 10s)));
  move.request.set_state_bytes(NodeOptions().buffer_limit_bytes / 4);
  EXPECT_TRUE(first_.Run(balancer.MoveShard(move, first_.runtime().GetTime() + 10s)));
}

TEST_F(PlacementTest, ServerThatRestartsOnAnotherPortKeepsItsShards) {
  for (const std::string name : {"a", "b", "c", "d"}) {
    sim::SimNode& leader = cluster_.StartNode(name);
    ASSERT_THAT(Publish(leader, name, "part"), IsCommitted());
    cluster_.CrashNode(leader);
    sim::NodeConfig config = cluster_.default_config();
    config.options.server_id = name;
    config.address = name + ":2";
    sim::SimNode& restarted = cluster_.AddNode(config);
    ASSERT_TRUE(restarted.Run(restarted.Start()).ok());
    ASSERT_THAT(Publish(first_, name, "later"), IsCommitted());
    EXPECT_THAT(ListLed(restarted), ElementsAre(name));
  }
}

TEST_F(PlacementTest, ViewsJoinAgainAfterAPartitionThatOutlastsTheRecords) {
  const auto count_live_peers = [](sim::SimNode& node) {
    return node.core().components().placement_service.members.ListLivePeers().size();
  };
  cluster_.scheduler().RunFor(10s);
  cluster_.network().SetAllLinks(first_.address(), sim::LinkState::kDropping);
  cluster_.scheduler().RunFor(3min);
  ASSERT_EQ(first_.core().components().placement_service.members.records().size(), 1);
  cluster_.network().RestoreLinks();
  cluster_.scheduler().RunFor(15s);
  for (sim::SimNode* node : {&first_, &second_, &third_}) {
    EXPECT_EQ(count_live_peers(*node), 2) << node->address();
  }
}

TEST(StutteringLeaderTest, HandsOverItsShardsWithoutASeal) {
  sim::Cluster cluster({.latency = kS3Latency});
  cluster.default_config().tuning.placement.min_tenure = 60min;
  sim::SimNode& leader = cluster.StartNode("leader");
  ASSERT_THAT(Publish(leader, "shared", "first"), IsCommitted());
  const BackgroundLoad load(cluster.StartNode("peer"), "shared");
  cluster.StartNode("other-peer");
  cluster.scheduler().RunFor(5s);
  for (int count = 0; count < 10; ++count) {
    leader.runtime().Pause();
    cluster.scheduler().RunFor(250ms);
    leader.runtime().Resume();
    cluster.scheduler().RunFor(250ms);
  }
  EXPECT_THAT(leader.core().GetStatus().led_namespaces, IsEmpty());
  EXPECT_EQ(cluster.GetCounters()["node.degradations"], 1);
  EXPECT_EQ(cluster.GetCounters()["log.seals_created"], 0);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST(LeavingServerTest, HandsOverItsShardsWhileItStillServesItsClients) {
  sim::Cluster cluster({.latency = kS3Latency});
  cluster.default_config().tuning.placement.min_tenure = 60min;
  sim::SimNode& leader = cluster.StartNode("leader");
  cluster.StartNode("peer");
  const BackgroundLoad load(leader, "table");
  cluster.scheduler().RunFor(5s);
  leader.core().StartLeaving();
  cluster.scheduler().RunFor(2s);
  EXPECT_THAT(Publish(leader, "new-table", "part"), IsCommitted());
  EXPECT_THAT(leader.core().GetStatus().led_namespaces, IsEmpty());
  EXPECT_GT(load.committed_count(), 600);
  EXPECT_EQ(load.failed_count(), 0);
}

TEST_F(PlacementTest, NodeWithASlowStorePathIsDegradedUntilThePathRecovers) {
  const BackgroundLoad load(first_, "table");
  cluster_.scheduler().RunFor(5s);
  cluster_.server().SetFaults({{.client = "first", .latency_multiplier = 30}});
  cluster_.scheduler().RunFor(3s);
  EXPECT_THAT(ListLed(first_), IsEmpty());
  cluster_.scheduler().RunFor(45s);
  EXPECT_THAT(first_.core().GetStatus().degraded_reason, testing::HasSubstr("store"));
  cluster_.server().SetFaults({});
  cluster_.scheduler().RunFor(20s);
  EXPECT_FALSE(first_.core().IsDegraded());
  EXPECT_THAT(ListLed(first_), ElementsAre("table"));
  EXPECT_LT(load.max_latency(), 3s);
}

TEST_F(PlacementTest, OneSlowSampleOfTheWitnessesEndsNoDegradation) {
  const BackgroundLoad load(first_, "table");
  cluster_.scheduler().RunFor(5s);
  cluster_.server().SetFaults({{.client = "first", .latency_multiplier = 30}});
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return first_.core().IsDegraded(); }, 20s));
  const auto run_until_next_check = [&] {
    const auto count_checks = [&] { return cluster_.GetCounters()["node.store_path_checks"]; };
    const uint64_t count = count_checks();
    for (int step = 0; step < 4000 && first_.core().IsDegraded(); ++step) {
      cluster_.scheduler().RunFor(5ms);
      if (count_checks() > count) {
        return true;
      }
    }
    return false;
  };
  cluster_.scheduler().RunFor(25s);
  const std::string idle_witness = ListLed(second_).empty() ? "second" : "third";
  cluster_.server().SetFaults({{.client = "first", .latency_multiplier = 30},
                               {.client = idle_witness, .latency_multiplier = 10}});
  ASSERT_TRUE(run_until_next_check());
  EXPECT_TRUE(run_until_next_check());
  EXPECT_TRUE(first_.core().IsDegraded());
}

}  // namespace
}  // namespace deed
