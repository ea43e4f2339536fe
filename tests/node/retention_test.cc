// Undo periods and retention periods do not end early (S81 to S83), on virtual time.
#include "format/collector.pb.h"
#include "gc/control.h"
#include "gc/erasure_summary.h"
#include "gc/state_register.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

class RetentionTest : public ::testing::Test {
 protected:
  RetentionTest() { GetOptions() = {.interval = 1s, .retention = 1s, .undo_period = 60min}; }

  CollectorOptions& GetOptions() { return cluster_.default_config().options.collector; }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  TimePoint GetDeadline() { return cluster_.scheduler().GetTime() + 10min; }

  pb::CollectorState ReadState(sim::SimNode& node) {
    StateRegister state(node.pool());
    EXPECT_TRUE(node.Run(state.Read(GetDeadline())).ok());
    return state.value();
  }

  void PauseCollector(sim::SimNode& node) {
    const auto pause = [](pb::CollectorState& state) {
      state.set_is_paused(true);
      return true;
    };
    ASSERT_TRUE(node.Run(StateRegister(node.pool()).Update(pause, GetDeadline())).ok());
  }

  static void DropNewNamespace(sim::SimNode& node, const std::string& name) {
    ASSERT_THAT(Publish(node, name, "part"), IsCommitted());
    ASSERT_THAT(Commit(node, {{Drop{name}}}), IsCommitted());
  }

  auto ListDrops(sim::SimNode& node, const std::string& name) {
    return node.Run(node.core().ListViews(name, GetDeadline()))->drops;
  }

  // Returns a request for the removed version.
  static PartRequest PublishAndRemove(sim::SimNode& node) {
    const std::string version = Publish(node, "t", "part").parts.at(0).version;
    EXPECT_THAT(Commit(node, {{Remove{"t", "part"}}}), IsCommitted());
    return {"t", "part", version};
  }

  sim::Cluster cluster_;
};

Task<> RunErasure(sim::SimNode& node, TimePoint deadline) {
  std::ignore = co_await node.core().EraseGarbage(std::nullopt, deadline);
}

TEST_F(RetentionTest, AKilledErasureEndsNoLaterDrop) {
  sim::SimNode* server = &cluster_.StartNode("server");
  DropNewNamespace(*server, "earlier");
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  command.tasks().Spawn(RunErasure(command, GetDeadline()));
  while (GetActiveErasureRequest(ReadState(*server)) == 0) {
    ASSERT_EQ(command.tasks().size(), 1);
  }
  cluster_.CrashNode(command);
  // The server has not read the request yet, and its successor executes it again.
  DropNewNamespace(*server, "later");
  RunFor(3s);
  cluster_.CrashNode(*server);
  server = &cluster_.StartNode("server");
  EXPECT_THAT(Publish(*server, "later", "other"), IsCommitted());
  RunFor(10s);
  EXPECT_NE(GetActiveErasureRequest(ReadState(*server)), 0);
  EXPECT_THAT(ListDrops(*server, "earlier"), IsEmpty());
  EXPECT_THAT(ListDrops(*server, "later"), SizeIs(1));
}

TEST_F(RetentionTest, ARejectedErasureWritesNoRequest) {
  sim::SimNode& server = cluster_.StartNode("server");
  DropNewNamespace(server, "t");
  PauseCollector(server);
  EXPECT_EQ(server.Run(server.core().EraseGarbage(std::nullopt, GetDeadline())).code(),
            StatusCode::kUnavailable);
  RunFor(3s);
  EXPECT_EQ(ReadState(server).erasure_request_number(), 0);
  EXPECT_THAT(ListDrops(server, "t"), SizeIs(1));
}

TEST_F(RetentionTest, ACommandAppliesTheUndoPeriodOfTheServers) {
  constexpr std::chrono::milliseconds kUndoPeriod = std::chrono::days(7);
  GetOptions() = {.is_enabled = false, .undo_period = kUndoPeriod};
  cluster_.CloseNode(cluster_.StartNode("server"));
  GetOptions() = {};
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  DropNewNamespace(command, "t");
  const auto drop = ListDrops(command, "t").at(0);
  EXPECT_NEAR(drop.expiry_time_ms - drop.time_ms, kUndoPeriod.count(), 5000);
}

TEST_F(RetentionTest, APausedCollectorDoesNotDelayAGreaterRetention) {
  sim::SimNode& writer = cluster_.StartNode("writer");
  RunFor(5s);
  PauseCollector(writer);
  sim::SimNode& reader = cluster_.StartNode("reader");
  const uint32_t shard_count = reader.core().GetPoolSettings().member_shard_count();
  ASSERT_TRUE(
      reader.Run(ChangeSettings(reader.pool(), shard_count, {.retention = 60min}, GetDeadline()))
          .ok());
  const PartRequest removed = PublishAndRemove(writer);
  RunFor(1min);
  EXPECT_TRUE(reader.Run(reader.Fetch(removed)).ok());
}

TEST_F(RetentionTest, ARevisionOutlastsTheRetentionByItsGracePeriod) {
  GetOptions() = {.interval = 200ms, .retention = 10s};
  sim::SimNode& server = cluster_.StartNode("server");
  EXPECT_THAT(Publish(server, "t", "part"), IsCommitted());
  const ListOptions options{
      .revision = server.Run(server.core().ListParts("t", {}, GetDeadline()))->revision};
  EXPECT_THAT(Commit(server, {{Remove{"t", "part"}}}), IsCommitted());
  RunFor(5s);
  const BackgroundLoad load(server, "t");  // It replaces the leader's cached removals.
  RunFor(1s);
  EXPECT_THAT(Publish(server, "t", "other"), IsCommitted());
  EXPECT_THAT(Commit(server, {{Remove{"t", "other"}}}), IsCommitted());
  RunFor(13s);
  const Result<PartPage> page = server.Run(server.core().ListParts("t", options, GetDeadline()));
  ASSERT_TRUE(page.ok()) << page.status().message();
  EXPECT_THAT(page->parts, SizeIs(1));
}

TEST_F(RetentionTest, ALostObjectOfAViewIsCorrupt) {
  sim::SimNode& server = cluster_.StartNode("server");
  const std::string version =
      Publish(server, "t", "part", std::string(size_t{2} << 20, 'x')).parts.at(0).version;
  ASSERT_TRUE(server.Run(server.core().OpenView({"t", 10min})).ok());
  EXPECT_THAT(Commit(server, {{Remove{"t", "part"}}}), IsCommitted());
  for (const std::string& key : cluster_.server().objects().ListKeys()) {
    if (key.starts_with("blobs/")) {
      EXPECT_TRUE(cluster_.server().objects().Delete(key).ok());
    }
  }
  EXPECT_EQ(server.Run(server.Fetch({"t", "part", version})).code(), StatusCode::kCorrupt);
}

TEST_F(RetentionTest, ALeaderForgetsAnErasedManifest) {
  GetOptions().retention = 8min;
  sim::SimNode& server = cluster_.StartNode("server");
  const PartRequest removed = PublishAndRemove(server);
  ASSERT_TRUE(server.Run(server.core().EraseGarbage(0s, GetDeadline())).ok());
  RunFor(10s);
  EXPECT_EQ(server.Run(server.core().Resolve(removed)).code(), StatusCode::kExpired);
}

TEST_F(RetentionTest, ARestoreToATimeNeedsClocksThatAgree) {
  GetOptions().retention = 8min;
  sim::SimNode& server = cluster_.StartNode("server");
  EXPECT_THAT(Publish(server, "t", "part"), IsCommitted());
  RunFor(10s);
  const RestoreRequest request{.namespace_name = "t",
                               .to_namespace = "copy",
                               .time_ms = server.runtime().GetWallTimeMs() - 3000};
  EXPECT_TRUE(server.Run(server.core().FindRestorePoint(request)).ok());
  server.runtime().ShiftWallClock(1min);
  EXPECT_EQ(server.Run(server.core().FindRestorePoint(request)).code(),
            StatusCode::kInvalidArgument);
}

// A leader cannot tell whether its own clock or the store's is wrong.
TEST_F(RetentionTest, ATimeBetweenTwoClocksThatDisagreedSelectsNoLaterState) {
  GetOptions().retention = 8min;
  sim::SimNode& reader = cluster_.StartNode("reader");
  const auto list_state = [&](const std::string& name, uint64_t time_ms) {
    const auto point = reader.Run(reader.core().FindRestorePoint({name, "copy", {}, time_ms}));
    EXPECT_TRUE(point.ok()) << point.status().message();
    const ListOptions options{.revision = point.ok() ? point->revision : "none"};
    const auto page = reader.Run(reader.core().ListParts(name, options, kNoDeadline));
    return page.ok() && page->parts.size() == 1 ? page->parts[0].name : "";
  };
  sim::SimNode& leader = cluster_.StartNode("leader");
  EXPECT_THAT(Publish(leader, "slow", "part"), IsCommitted());
  EXPECT_THAT(Publish(leader, "fast", "part"), IsCommitted());
  RunFor(2min);
  const uint64_t time_ms = reader.runtime().GetWallTimeMs();
  leader.runtime().ShiftWallClock(-1min);
  EXPECT_THAT(Commit(leader, {{Drop{"slow"}}}), IsCommitted());
  leader.runtime().ShiftWallClock(2min);
  EXPECT_THAT(Commit(leader, {{Remove{"fast", "part"}}}), IsCommitted());
  leader.runtime().ShiftWallClock(-1min);
  RunFor(10s);
  EXPECT_THAT(Publish(leader, "fast", "later"), IsCommitted());
  RunFor(10s);
  EXPECT_EQ(list_state("slow", time_ms - 70'000), "part");
  EXPECT_EQ(list_state("slow", time_ms - 30'000), "part");
  EXPECT_EQ(list_state("fast", time_ms + 5000), "part");
  EXPECT_EQ(list_state("fast", time_ms + 15'000), "later");
}

TEST_F(RetentionTest, ACorrectionOfBothClocksExpiresNoVersion) {
  GetOptions().retention = 8min;
  sim::SimNode& first = cluster_.StartNode("first");
  first.runtime().ShiftWallClock(-60min);
  first.pool().clocks.RecordStoreTime(first.runtime().GetWallTimeMs(), first.runtime().GetTime());
  const PartRequest removed = PublishAndRemove(first);
  ASSERT_LT(first.Run(first.core().Resolve(removed))->info.commit_time_ms,
            cluster_.runtime().GetWallTimeMs() - 59min / 1ms);
  cluster_.CloseNode(first);
  sim::SimNode& second = cluster_.StartNode("second");
  EXPECT_THAT(Publish(second, "t", "other"), IsCommitted());
  RunFor(2min);
  EXPECT_TRUE(second.Run(second.Fetch(removed)).ok());
}

TEST(WallClocksTest, TheClockThatStepsIsIgnored) {
  sim::Scheduler scheduler(/*seed=*/1);
  sim::SimRuntime runtime(scheduler);
  sim::SimRuntime reference(scheduler);
  WallClocks clocks(runtime);
  const auto record_reply = [&](Duration store_error) {
    scheduler.RunFor(5100ms);
    clocks.RecordStoreTime((reference.GetWallTimeMs() + store_error / 1ms) / 1000 * 1000,
                           runtime.GetTime());
    return static_cast<int64_t>(clocks.GetCorrectedTimeMs() - reference.GetWallTimeMs());
  };
  record_reply(-1min);  // Without an earlier reply, the store is trusted.
  EXPECT_EQ(record_reply(0s), 0);
  for (int count = 0; count < 100; ++count) {  // At last one of two store machines is ahead.
    EXPECT_EQ(record_reply(count < 50 ? -1min : count % 2 * 1min), 0);
  }
  for (int count = 0; count < 50; ++count) {  // A commit time that is ahead would stay so.
    EXPECT_EQ(record_reply(1min), 0);
    EXPECT_GE(clocks.GetUpperBoundMs(), reference.GetWallTimeMs() + 60'000);
  }
  EXPECT_EQ(record_reply(0s), 0);
  runtime.ShiftWallClock(10min);
  EXPECT_NEAR(record_reply(0s), 0, WallClocks::kMaxLagMs);
  EXPECT_NEAR(record_reply(-1min), 0, WallClocks::kMaxLagMs);
  // Both clocks are ahead of the monotonic one after a suspension of the machine.
  EXPECT_EQ(record_reply(10min), 600'000);
}

// The parameter is the error of the first leader's clock.
class ClockErrorTest : public RetentionTest, public ::testing::WithParamInterface<Duration> {};

TEST_P(ClockErrorTest, TimestampsOfTwoLeadersAgree) {
  GetOptions().retention = 8min;
  sim::SimNode& first = cluster_.StartNode("first");
  first.runtime().ShiftWallClock(GetParam());
  RunFor(2s);
  const PartRequest removed = PublishAndRemove(first);
  const uint64_t first_time_ms = first.Run(first.core().Resolve(removed))->info.commit_time_ms;
  cluster_.CloseNode(first);
  RunFor(2s);
  sim::SimNode& second = cluster_.StartNode("second");
  EXPECT_THAT(Publish(second, "t", "part"), IsCommitted());
  EXPECT_GT(second.Run(second.core().Resolve({"t", "part"}))->info.commit_time_ms, first_time_ms);
  RunFor(2min);
  EXPECT_TRUE(second.Run(second.Fetch(removed)).ok());
}

INSTANTIATE_TEST_SUITE_P(, ClockErrorTest, ::testing::Values(1min, -60min));

}  // namespace
}  // namespace deed
