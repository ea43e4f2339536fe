// No TTL ends early, whatever one clock does, and each one ends while a server runs (S143).
#include <fmt/core.h>

#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;

class TtlTest : public ::testing::Test {
 protected:
  TtlTest() { cluster_.default_config().options.collector.is_enabled = false; }

  static Put CreateTtlPut(std::string namespace_name, std::string name,
                          std::chrono::milliseconds ttl = {}) {
    return {.namespace_name = std::move(namespace_name),
            .name = std::move(name),
            .is_empty = true,
            .ttl = ttl};
  }

  static Transaction CreateTtlPuts(const std::string& namespace_name, size_t count,
                                   std::chrono::milliseconds ttl) {
    Transaction transaction;
    for (size_t index = 0; index < count; ++index) {
      transaction.mutations.emplace_back(
          CreateTtlPut(namespace_name, fmt::format("marker{}", index), ttl));
    }
    return transaction;
  }

  sim::SimNode& StartNodeWithErrors(const std::string& server_id, Duration own_error,
                                    Duration store_error) {
    sim::NodeConfig config = cluster_.default_config();
    config.options.server_id = server_id;
    sim::SimNode& node = cluster_.AddNode(std::move(config));
    node.runtime().ShiftWallClock(own_error);
    node.store().SetClockError(store_error);
    EXPECT_TRUE(node.Run(node.Start()).ok());
    return node;
  }

  // Its successor has no timers, and lacks the blocks of the runs.
  sim::SimNode& RestartNode(sim::SimNode& node) {
    const std::string server_id = node.address();
    cluster_.CloseNode(node);
    return cluster_.StartNode(server_id);
  }

  void PauseWithAllClocks(sim::SimNode& node, Duration duration) {
    node.runtime().PauseMachine();
    RunFor(duration);
    node.runtime().ShiftWallClock(-duration);
    node.runtime().Resume();
  }

  // Returns the time from `start_time` until `marker` can be put again.
  Duration MeasureLifetime(sim::SimNode& node, const Put& marker, TimePoint start_time) {
    while (GetTime() < start_time + marker.ttl + 10s &&
           Commit(node, {{marker}}).kind != OutcomeKind::kCommitted) {
      RunFor(50ms);
    }
    return GetTime() - start_time;
  }

  static bool HasPart(sim::SimNode& node, std::string namespace_name, std::string name) {
    const StatusCode code =
        node.Run(node.core().Resolve({std::move(namespace_name), std::move(name)})).code();
    EXPECT_THAT(code, ::testing::AnyOf(StatusCode::kOk, StatusCode::kNotFound));
    return code == StatusCode::kOk;
  }

  static std::vector<std::string> ListState(sim::SimNode& node, uint64_t time_ms) {
    const auto point = node.Run(node.core().FindRestorePoint({"t", "copy", {}, time_ms}));
    EXPECT_TRUE(point.ok()) << point.status().message();
    const ListOptions options{.revision = point.ok() ? point->revision : "none"};
    const auto page = node.Run(node.core().ListParts("t", options, kNoDeadline));
    std::vector<std::string> names;
    for (const PartInfo& part : page.ok() ? page->parts : std::vector<PartInfo>()) {
      names.push_back(part.name);
    }
    return names;
  }

  TimePoint GetTime() { return cluster_.scheduler().GetTime(); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }
  LeaderTuning& GetLeaderTuning() { return cluster_.default_config().tuning.leader; }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
};

MATCHER_P2(IsWithin, min_duration, max_duration, "") {
  *result_listener << arg / 1ms << " ms";
  return arg >= min_duration && arg <= max_duration;
}

// The parameters: whether the wrong clock is the store's, its error until 2 s after the commit, and
// whether another leader follows.
class WrongClockTtlTest : public TtlTest,
                          public ::testing::WithParamInterface<std::tuple<bool, int, bool>> {};

TEST_P(WrongClockTtlTest, EndsNeitherEarlyNorLate) {
  const auto [is_store_wrong, error_ms, has_takeover] = GetParam();
  const Duration own_error = is_store_wrong ? 0ms : error_ms * 1ms;
  sim::SimNode* node = &StartNodeWithErrors("n0", own_error, is_store_wrong ? error_ms * 1ms : 0ms);
  const Put marker = CreateTtlPut("t", "marker", 20s);
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Commit(*node, {{marker}}), IsCommitted());
  RunFor(2s);
  node->runtime().ShiftWallClock(-own_error);
  node->store().SetClockError(0s);
  if (has_takeover) {
    cluster_.CrashNode(*node);
    node = &cluster_.StartNode("n1");
  }
  EXPECT_THAT(MeasureLifetime(*node, marker, start_time), IsWithin(20s, has_takeover ? 24s : 21s));
}

INSTANTIATE_TEST_SUITE_P(Errors, WrongClockTtlTest,
                         ::testing::Combine(::testing::Bool(),
                                            ::testing::Values(-600'000, -1500, 0, 600'000),
                                            ::testing::Bool()));

TEST_F(TtlTest, ALaggingDateHeaderBesideASlowClockShortensNoTtl) {
  sim::SimNode& node = StartNodeWithErrors("n0", -1500ms, -950ms);
  const Put marker = CreateTtlPut("t", "marker", 20s);
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Commit(node, {{marker}}), IsCommitted());
  cluster_.CrashNode(node);
  EXPECT_THAT(MeasureLifetime(cluster_.StartNode("n1"), marker, start_time), IsWithin(20s, 23s));
}

// The parameter is the time from the end of the pause to the commits. The first ones precede the
// first reply of the store.
class PausedClockTtlTest : public TtlTest, public ::testing::WithParamInterface<int> {};

TEST_P(PausedClockTtlTest, ShortensNoTtlAndSelectsAStateThatExisted) {
  sim::SimNode& node = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(node, {{CreateTtlPut("t", "removed"), CreateTtlPut("t", "kept")}}),
              IsCommitted());
  RunFor(5s);
  PauseWithAllClocks(node, 20s);
  const uint64_t restore_time_ms = cluster_.runtime().GetWallTimeMs() - 5000;
  if (GetParam() > 0) {
    RunFor(GetParam() * 1ms);
  }
  const Put marker = CreateTtlPut("t", "marker", 15s);
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Commit(node, {{marker, Remove{"t", "removed"}}}), IsCommitted());
  RunFor(1s);
  sim::SimNode& successor = RestartNode(node);
  // A change before the first reply has a time from before the pause.
  EXPECT_THAT(ListState(successor, restore_time_ms),
              ElementsAre("kept", GetParam() == 0 ? "marker" : "removed"));
  EXPECT_THAT(MeasureLifetime(successor, marker, start_time), IsWithin(15s, 19s));
}

TEST_F(TtlTest, AnAcknowledgedCommitOfAPausedLeaderKeepsItsTtlAfterACrash) {
  sim::SimNode& node = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(node, {{CreateTtlPut("t", "removed")}}), IsCommitted());
  RunFor(5s);
  PauseWithAllClocks(node, 20s);
  const Put marker = CreateTtlPut("t", "marker", 15s);
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Commit(node, {{marker, Remove{"t", "removed"}}}), IsCommitted());
  cluster_.CrashNode(node);
  sim::SimNode& successor = cluster_.StartNode("n1");
  EXPECT_THAT(MeasureLifetime(successor, marker, start_time), IsWithin(15s, 19s));
}

TEST_F(TtlTest, AnUnacknowledgedCommitOfAPausedLeaderKeepsItsTtlAfterACrash) {
  sim::SimNode& node = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(node, {{CreateTtlPut("t", "removed")}}), IsCommitted());
  RunFor(5s);
  PauseWithAllClocks(node, 20s);
  const Put marker = CreateTtlPut("t", "marker", 15s);
  const TimePoint start_time = GetTime();
  node.store().SetInterceptor(
      [](const sim::StoreEvent& event) -> Duration { return event.is_reply ? 1min : 0min; });
  const auto outcome =
      SpawnFuture(node.tasks(), node.core().Commit({{marker, Remove{"t", "removed"}}}));
  RunFor(100ms);
  ASSERT_FALSE(outcome.IsReady());
  cluster_.CrashNode(node);
  sim::SimNode& successor = cluster_.StartNode("n1");
  ASSERT_FALSE(HasPart(successor, "t", "removed"));
  EXPECT_THAT(MeasureLifetime(successor, marker, start_time), IsWithin(15s, 19s));
}

TEST_F(TtlTest, ASlowWriteThatItsLeaderHasSurvivedMakesNoTimeAmbiguous) {
  GetLeaderTuning().adoption_checkpoint_delay = 60min;
  sim::SimNode& node = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(node, {{CreateTtlPut("t", "first")}}), IsCommitted());
  RunFor(5s);
  const uint64_t restore_time_ms = cluster_.runtime().GetWallTimeMs() + 2000;
  node.store().SetInterceptor([this, end_time = GetTime() + 5s](const sim::StoreEvent&) {
    return std::max<Duration>(end_time - GetTime(), 0s);
  });
  ASSERT_THAT(Commit(node, {{CreateTtlPut("t", "second")}}), IsCommitted());
  ASSERT_THAT(Commit(node, {{CreateTtlPut("t", "third")}}), IsCommitted());
  cluster_.CrashNode(node);
  sim::SimNode& successor = cluster_.StartNode("n1");
  const RestoreRequest request{.namespace_name = "t", .time_ms = restore_time_ms};
  EXPECT_TRUE(successor.Run(successor.core().FindRestorePoint(request)).ok());
}

INSTANTIATE_TEST_SUITE_P(Delays, PausedClockTtlTest, ::testing::Values(0, 1500, 10'000));

TEST_F(TtlTest, AZonalLogStartsATtlAtOnce) {
  cluster_.EnableZonalLogs();
  cluster_.server().SetFaults({{.latency_multiplier = 10}});  // Slower than the zonal buckets.
  sim::SimNode& node = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(node, CreateTtlPuts("t", 1, 1min)), IsCommitted());
  RunFor(600ms);
  EXPECT_EQ(GetCounter("node.ttls_started"), 1);
}

TEST_F(TtlTest, ACommandStartsItsTtlsBeforeItExits) {
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  ASSERT_THAT(Commit(command, CreateTtlPuts("t", 1, 1min)), IsCommitted());
  cluster_.CloseNode(command);
  RunFor(65s);
  EXPECT_THAT(Commit(cluster_.StartNode("n0"), CreateTtlPuts("t", 1, 1min)), IsCommitted());
}

// The markers move while they are pending, and exceed the size of a flush.
TEST_F(TtlTest, ARenameAfterAPauseNeitherShortensNorLosesATtl) {
  GetLeaderTuning().catalog.flush_bytes = 4096;
  sim::SimNode& node = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(node, {{CreateTtlPut("staging", "kept")}}), IsCommitted());
  PauseWithAllClocks(node, 20s);
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Commit(node, CreateTtlPuts("staging", 500, 15s)), IsCommitted());
  ASSERT_THAT(Commit(node, {{RenameNamespace{"staging", "t"}}}), IsCommitted());
  cluster_.CrashNode(node);
  EXPECT_THAT(
      MeasureLifetime(cluster_.StartNode("n1"), CreateTtlPut("t", "marker7", 15s), start_time),
      IsWithin(15s, 19s));
}

TEST_F(TtlTest, TimesAfterAnErrorOfTheStoreClockSelectTheirStates) {
  sim::SimNode& node = cluster_.StartNode("n0");
  const auto insert_parts = [&](const std::string& prefix) {
    for (int index = 0; index < 5; ++index) {
      EXPECT_THAT(Commit(node, {{CreateTtlPut("t", prefix + std::to_string(index))}}),
                  IsCommitted());
      RunFor(1s);
    }
    return cluster_.runtime().GetWallTimeMs();
  };
  const auto count_parts = [&](uint64_t time_ms) -> std::optional<size_t> {
    const auto point =
        node.Run(node.core().FindRestorePoint({.namespace_name = "t", .time_ms = time_ms}));
    if (!point.ok()) {
      return std::nullopt;
    }
    const ListOptions options{.revision = point->revision};
    return node.Run(node.core().ListParts("t", options, kNoDeadline))->parts.size();
  };
  insert_parts("before");
  node.store().SetClockError(10min);
  const uint64_t fast_time_ms = insert_parts("during");
  ASSERT_THAT(Commit(node, {{Drop{"t"}}}), IsCommitted());  // Its view has a future time.
  node.store().SetClockError(0s);
  const uint64_t later_time_ms = insert_parts("after");
  RunFor(1s);
  insert_parts("last");
  EXPECT_THAT(count_parts(fast_time_ms), ::testing::Optional(::testing::AnyOf(5, 6)));
  EXPECT_EQ(count_parts(later_time_ms), 5);
}

TEST_F(TtlTest, ASlowClockDoesNotAgeTheIdsOfItsNode) {
  sim::SimNode& node = StartNodeWithErrors("n0", -1min, 0s);
  EXPECT_GE(node.core().CreateOperationId().GetTimestampMs(),
            cluster_.runtime().GetWallTimeMs() - WallClocks::kMaxLagMs);
}

TEST_F(TtlTest, TheFirstWriteAfterADowntimeFindsNoDuePart) {
  GetLeaderTuning().catalog.flush_bytes = 4096;
  sim::SimNode& node = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(node, CreateTtlPuts("stored", 3000, 10s)), IsCommitted());
  ASSERT_THAT(Commit(node, CreateTtlPuts("resident", 1, 10s)), IsCommitted());
  ASSERT_THAT(Commit(node, CreateTtlPuts("locked", 1, 10s)), IsCommitted());
  RunFor(3s);
  ASSERT_GT(GetCounter("catalog.flushes"), 0);
  cluster_.CloseNode(node);
  RunFor(1min);
  sim::SimNode& first = cluster_.StartNode("n0");
  sim::SimNode& second = cluster_.StartNode("n1");
  EXPECT_THAT(Commit(first, {{CreateTtlPut("stored", "marker999")}}), IsCommitted());
  EXPECT_THAT(Commit(first, {{CreateTtlPut("resident", "marker0")}}), IsCommitted());
  EXPECT_THAT(Commit(second, {{CreateTtlPut("a", "part"), CreateTtlPut("locked", "marker0")}}),
              IsCommitted());
}

TEST_F(TtlTest, AReadGivesALeaderToATableWithAnOverduePart) {
  sim::SimNode& leader = cluster_.StartNode("n0");
  sim::SimNode& reader = cluster_.StartNode("n1");
  ASSERT_THAT(Commit(leader, CreateTtlPuts("t", 1, 2s)), IsCommitted());
  cluster_.CrashNode(leader);
  RunFor(10s);
  HasPart(reader, "t", "marker0");
  RunFor(3s);
  EXPECT_FALSE(HasPart(reader, "t", "marker0"));
}

TEST_F(TtlTest, ACommandHandsItsTableToAServerBeforeItExits) {
  sim::SimNode& server = cluster_.StartNode("n0");
  ASSERT_THAT(Commit(server, {{CreateTtlPut("other", "part")}}), IsCommitted());
  RunFor(2s);
  for (const char* server_id : {"first", "second"}) {
    sim::SimNode& command = cluster_.StartNode(server_id, NodeMode::kTransient);
    EXPECT_THAT(Commit(command, CreateTtlPuts("t", 1, 5s)), IsCommitted());
    cluster_.CloseNode(command);
    RunFor(9s);
  }
}

TEST_F(TtlTest, ATransientLeaderHandsItsTableToAServer) {
  sim::SimNode& worker = cluster_.StartNode("worker", NodeMode::kTransient);
  ASSERT_THAT(Commit(worker, CreateTtlPuts("early", 1, 1s)), IsCommitted());
  ASSERT_THAT(Commit(worker, {{CreateTtlPut("t", "part")}}), IsCommitted());
  RunFor(1min);
  EXPECT_TRUE(HasPart(worker, "early", "marker0"));
  sim::SimNode& server = cluster_.StartNode("n0");
  RunFor(20s);
  EXPECT_FALSE(HasPart(worker, "early", "marker0"));
  ASSERT_THAT(worker.core().GetStatus().led_namespaces, ::testing::Contains("t"));
  ASSERT_THAT(Commit(server, CreateTtlPuts("t", 1, 3s)), IsCommitted());
  RunFor(7s);
  EXPECT_FALSE(HasPart(server, "t", "marker0"));
}

TEST_F(TtlTest, OverlappingSharedLocksDoNotKeepADuePart) {
  cluster_.server().SetFaults({{.latency_multiplier = 10}});
  sim::SimNode& first = cluster_.StartNode("n0");
  sim::SimNode& second = cluster_.StartNode("n1");
  ASSERT_THAT(Commit(second, {{CreateTtlPut("table", "first")}}), IsCommitted());
  const Outcome lease = Commit(first, {{CreateTtlPut("leases", "lease", 2s)}});
  ASSERT_THAT(lease, IsCommitted());
  for (int index = 0; index < 250; ++index) {
    const Transaction transaction{{CreateTtlPut("table", std::to_string(index)),
                                   Require{"leases", "lease", lease.parts[0].version}}};
    SpawnFuture(second.tasks(), second.core().Commit(transaction));
    RunFor(20ms);
  }
  ASSERT_GT(GetCounter("shard.commits"), 10);
  EXPECT_EQ(GetCounter("node.parts_expired"), 1);
}

// The parameter says whether the markers are in runs.
class RemovedMarkerTtlTest : public TtlTest, public ::testing::WithParamInterface<bool> {};

TEST_P(RemovedMarkerTtlTest, DelaysNoOtherExpiry) {
  GetLeaderTuning().catalog.flush_bytes = GetParam() ? 4096 : 4 << 20;
  GetLeaderTuning().max_parts_per_change = 10;
  GetLeaderTuning().purge_step_bytes = 1;
  sim::SimNode& node = cluster_.StartNode("n0");
  Transaction transaction = CreateTtlPuts("t", 3000, 10s);
  transaction.mutations.emplace_back(CreateTtlPut("t", "lease", 11s));
  const TimePoint start_time = GetTime();
  ASSERT_THAT(Commit(node, std::move(transaction)), IsCommitted());
  RunFor(5s);
  sim::SimNode& successor = RestartNode(node);
  RunFor(start_time + 9s - GetTime());
  ASSERT_THAT(Commit(successor, {{Drop{"t", "marker", /*is_permanent=*/true}}}), IsCommitted());
  RunFor(6s);
  EXPECT_FALSE(HasPart(successor, "t", "lease"));
}

INSTANTIATE_TEST_SUITE_P(Locations, RemovedMarkerTtlTest, ::testing::Bool());

class StoredTtlTest : public TtlTest {
 protected:
  // Returns the leader of "t", whose markers are in a run that it has not read. They are due 15 s
  // after `start_time_`.
  sim::SimNode& StartLeaderOfStoredMarkers() {
    GetLeaderTuning().catalog.flush_bytes = 4096;
    GetLeaderTuning().catalog.cache_bytes = 0;
    GetLeaderTuning().catalog.runs.block_bytes = 256;  // So only a scan reads a whole run.
    sim::SimNode& node = cluster_.StartNode("n0");
    start_time_ = GetTime();
    EXPECT_THAT(Commit(node, CreateTtlPuts("t", 9000, 15s)), IsCommitted());
    RunFor(5s);
    sim::SimNode& leader = RestartNode(node);
    EXPECT_THAT(Commit(leader, {{CreateTtlPut("t", "kept"), CreateTtlPut("u", "kept")}}),
                IsCommitted());
    return leader;
  }

  static bool IsRunRead(const sim::StoreEvent& event) {
    return event.method == StoreMethod::kGet && event.is_reply && event.key.contains("packs/");
  }

  TimePoint start_time_;
};

TEST_F(StoredTtlTest, FailingReadsOfOneTableDelayNoOther) {
  sim::SimNode& leader = StartLeaderOfStoredMarkers();
  leader.store().SetInterceptor(
      [](const sim::StoreEvent& event) { return IsRunRead(event) ? Duration(1min) : 0s; });
  RunFor(start_time_ + 19s - GetTime());
  ASSERT_THAT(Commit(leader, CreateTtlPuts("u", 1, 1s)), IsCommitted());
  RunFor(2s);
  EXPECT_EQ(GetCounter("node.parts_expired"), 1);
}

TEST_F(StoredTtlTest, PartsExpireAfterAnExchangeAndItsUndoDuringTheirScan) {
  sim::SimNode& leader = StartLeaderOfStoredMarkers();
  const Transaction exchange{{ExchangeNamespaces{"t", "u"}}};
  for (int count = 0; count < 2; ++count) {  // The runs get the tiers that later exchanges keep.
    ASSERT_THAT(Commit(leader, exchange), IsCommitted());
  }
  RunFor(start_time_ + 14s - GetTime());
  // An exchange shares the scan's read of the index. So only the read of the blocks and its
  // hedges are held.
  std::vector<size_t> read_sizes;
  TimePoint release_time = kNoDeadline;
  leader.store().SetInterceptor([&](const sim::StoreEvent& event) {
    if (!IsRunRead(event) || GetCounter("node.expiry_scans") == 0) {
      return Duration::zero();
    }
    read_sizes.push_back(event.body_bytes);
    release_time = read_sizes.size() == 2 ? GetTime() + 2s : release_time;
    return read_sizes.size() >= 2 && event.body_bytes == read_sizes[1] ? release_time - GetTime()
                                                                       : Duration::zero();
  });
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return release_time != kNoDeadline; }, 10s));
  RunFor(1800ms);
  ASSERT_THAT(Commit(leader, exchange), IsCommitted());
  ASSERT_LT(GetTime(), release_time);
  RunFor(release_time + 80ms - GetTime());  // After the scan, and before the next pass.
  ASSERT_THAT(Commit(leader, exchange), IsCommitted());
  RunFor(1200ms);  // A later compaction would cause another scan.
  leader.store().SetInterceptor(nullptr);
  EXPECT_EQ(GetCounter("node.parts_expired"), 9000);
  EXPECT_THAT(ListNames(leader, "t"), ElementsAre("kept"));
}

}  // namespace
}  // namespace deed
