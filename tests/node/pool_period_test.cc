// The retention period and the undo period belong to the pool (S82, S251), on virtual time.
#include "attempt/register.h"
#include "format/keys.h"
#include "gc/control.h"
#include "node/node_components.h"
#include "pool/pool_periods.h"
#include "pool/server_detection.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using std::chrono::days;
using std::chrono::milliseconds;
using ::testing::HasSubstr;

class PoolPeriodTest : public ::testing::Test {
 protected:
  sim::NodeConfig& GetConfig() { return cluster_.default_config(); }
  CollectorOptions& GetOptions() { return GetConfig().options.collector; }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  TimePoint GetDeadline() { return cluster_.scheduler().GetTime() + 10min; }

  Status TryStart(const std::string& name, NodeMode mode = NodeMode::kServer) {
    sim::NodeConfig config = GetConfig();
    config.options.server_id = name;
    config.options.mode = mode;
    sim::SimNode& node = cluster_.AddNode(std::move(config));
    const Status status = node.Run(node.Start());
    cluster_.CrashNode(node);
    return status;
  }

  StoredSettings GetSettings(sim::SimNode& node) {
    return *node.Run(ReadSettings(node.pool(), node.core().GetPoolSettings(), GetDeadline()));
  }

  void SetPeriods(sim::SimNode& node, const SettingsChange& change) {
    const uint32_t shard_count = node.core().GetPoolSettings().member_shard_count();
    EXPECT_EQ(node.Run(ChangeSettings(node.pool(), shard_count, change, GetDeadline())).message(),
              "");
  }

  void EditState(sim::SimNode& node, void (*edit)(pb::CollectorState&)) {
    const auto apply = [edit](pb::CollectorState& state) {
      edit(state);
      return true;
    };
    EXPECT_TRUE(node.Run(UpdateRegister<pb::CollectorState>(node.pool(), kCollectorStateKey, apply,
                                                            GetDeadline()))
                    .ok());
  }

  // Returns the time from the only drop of `name` to its expiry, in whole minutes.
  std::chrono::minutes GetUndoPeriod(sim::SimNode& node, const std::string& name) {
    const auto drops = node.Run(node.core().ListViews(name, GetDeadline()))->drops;
    EXPECT_LE(drops.size(), 1);
    return std::chrono::round<std::chrono::minutes>(
        milliseconds(drops.empty() ? 0 : drops[0].expiry_time_ms - drops[0].time_ms));
  }

  std::chrono::minutes DropNewTable(sim::SimNode& node, const std::string& name) {
    EXPECT_THAT(Publish(node, name, "part"), IsCommitted());
    EXPECT_THAT(Commit(node, {{Drop{name}}}), IsCommitted());
    return GetUndoPeriod(node, name);
  }

  // Returns a request for the removed version, which has a blob of its own.
  static PartRequest PublishAndRemove(sim::SimNode& node, char byte) {
    const std::string content(size_t{2} << 20, byte);
    const std::string version = Publish(node, "t", "part", content).parts.at(0).version;
    EXPECT_THAT(Commit(node, {{Remove{"t", "part"}}}), IsCommitted());
    return {"t", "part", version};
  }

  size_t CountBlobs() {
    return std::ranges::count_if(cluster_.server().objects().ListKeys(),
                                 [](const std::string& key) { return key.starts_with("blobs/"); });
  }

  sim::Cluster cluster_;
};

TEST_F(PoolPeriodTest, ALeaderAppliesThePoolsPeriodsInsteadOfItsOwn) {
  GetOptions() = {.interval = 1s, .retention = 60min, .undo_period = days(7)};
  cluster_.CloseNode(cluster_.StartNode("first"));
  GetOptions() = {.interval = 1s, .retention = 1s, .undo_period = 1s};
  sim::SimNode& server = cluster_.StartNode("server");
  EXPECT_EQ(DropNewTable(server, "of_server"), days(7));
  EXPECT_EQ(DropNewTable(cluster_.StartNode("command", NodeMode::kTransient), "of_command"),
            days(7));
  const PartRequest removed = PublishAndRemove(server, 'a');
  RunFor(10min);
  EXPECT_TRUE(server.Run(server.Fetch(removed)).ok());
  EXPECT_EQ(GetSettings(server).retention, 60min);
}

TEST_F(PoolPeriodTest, AProcessWithALongerPeriodIsRefusedAndChangesNothing) {
  GetOptions() = {.retention = 2s, .undo_period = 60min};
  sim::SimNode& server = cluster_.StartNode("server");
  GetOptions().retention = days(30);
  EXPECT_THAT(TryStart("other").message(), HasSubstr("deed settings set --gc-retention 2592000"));
  GetOptions() = {.undo_period = 61min};
  EXPECT_EQ(TryStart("command", NodeMode::kTransient).code(), StatusCode::kMisconfigured);
  GetOptions() = {};
  EXPECT_EQ(TryStart("default").message(), "");
  EXPECT_EQ(GetSettings(server).retention, 2s);
  EXPECT_EQ(GetSettings(server).undo_period, 60min);
}

TEST_F(PoolPeriodTest, TheFirstServerProvidesThePeriodsOfAPoolThatACommandHasCreated) {
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
  GetOptions() = {.retention = 2s, .undo_period = 1s};
  GetConfig().options.yields_to_servers = true;
  EXPECT_EQ(TryStart("sql").message(), "");
  EXPECT_EQ(GetSettings(command).undo_period, days(1));
  GetConfig().options.yields_to_servers = false;
  EXPECT_EQ(TryStart("server").message(), "");
  EXPECT_EQ(GetSettings(command).retention, 2s);
  EXPECT_EQ(GetSettings(command).undo_period, 1s);
}

TEST_F(PoolPeriodTest, AServerExtendsADefaultOnceAndNeverShortensIt) {
  sim::SimNode& server = cluster_.StartNode("server");
  GetOptions() = {.retention = 1s, .undo_period = days(7)};
  EXPECT_EQ(TryStart("second").message(), "");
  GetOptions().undo_period = days(8);
  EXPECT_EQ(TryStart("third").code(), StatusCode::kMisconfigured);
  EXPECT_EQ(GetSettings(server).retention, 8min);
  EXPECT_EQ(GetSettings(server).undo_period, days(7));
}

TEST_F(PoolPeriodTest, AChangeAppliesToTheNextDropAndOutlastsTheConfiguration) {
  GetOptions().undo_period = days(7);
  sim::SimNode& server = cluster_.StartNode("server");
  sim::SimNode& command = cluster_.StartNode("command", NodeMode::kReadOnly);
  SetPeriods(command, {.undo_period = days(30)});
  EXPECT_EQ(DropNewTable(server, "earlier"), days(30));
  SetPeriods(command, {.undo_period = 5min});
  EXPECT_EQ(DropNewTable(server, "later"), 5min);
  EXPECT_EQ(GetUndoPeriod(server, "earlier"), days(30));
  cluster_.CloseNode(server);
  EXPECT_EQ(DropNewTable(cluster_.StartNode("server"), "after_restart"), 5min);
}

TEST_F(PoolPeriodTest, AShorterRetentionSparesWhatIsCondemned) {
  GetOptions() = {.interval = 1s, .retention = 5min};
  sim::SimNode& server = cluster_.StartNode("server");
  const PartRequest earlier = PublishAndRemove(server, 'a');
  RunFor(30s);
  SetPeriods(server, {.retention = 1min});
  SetPeriods(server, {.retention = 1s});
  EXPECT_EQ(GetSettings(server).earlier_retention, 5min);
  RunFor(4min);
  EXPECT_EQ(CountBlobs(), 1);
  EXPECT_TRUE(server.Run(server.Fetch(earlier)).ok());
  RunFor(2min);
  EXPECT_EQ(CountBlobs(), 0);
  EXPECT_EQ(GetSettings(server).earlier_retention, 0s);

  const PartRequest later = PublishAndRemove(server, 'b');
  RunFor(30s);
  EXPECT_EQ(CountBlobs(), 0);
  EXPECT_EQ(server.Run(server.Fetch(later)).code(), StatusCode::kExpired);
}

TEST_F(PoolPeriodTest, ALongerRetentionProtectsWhatIsCondemned) {
  GetOptions() = {.interval = 1s, .retention = 1min};
  sim::SimNode& server = cluster_.StartNode("server");
  const PartRequest removed = PublishAndRemove(server, 'a');
  RunFor(30s);
  SetPeriods(server, {.retention = 10min});
  RunFor(8min);
  EXPECT_TRUE(server.Run(server.Fetch(removed)).ok());
}

TEST_F(PoolPeriodTest, ARunningServerRestoresThePeriodsThatARepairHasLost) {
  sim::SimNode& server = cluster_.StartNode("server");
  SetPeriods(server, {.retention = 60min, .undo_period = days(7)});
  EditState(server, [](pb::CollectorState& state) {
    state.clear_retention_ms();
    state.clear_undo_period_ms();
  });
  RunFor(10s);
  EXPECT_EQ(GetSettings(server).retention, 60min);
  EXPECT_EQ(GetSettings(server).undo_period, days(7));
}

TEST_F(PoolPeriodTest, TheUpgradeTakesTheGreatestRecordedPeriods) {
  GetConfig().format_version = kFormatVersion - 1;
  GetOptions() = {.is_enabled = false, .retention = 20min, .undo_period = days(2)};
  sim::SimNode& old_node = cluster_.StartNode("old");
  const auto record = [](pb::MemberShard& shard) {
    shard.mutable_members(0)->set_retention_ms(60'000);
    shard.mutable_members(0)->set_undo_period_ms(milliseconds(days(3)).count());
    return true;
  };
  const std::string key = GetMemberShardKey(old_node.core().components().identity.member_shard);
  ASSERT_TRUE(
      old_node.Run(UpdateRegister<pb::MemberShard>(old_node.pool(), key, record, GetDeadline()))
          .ok());
  cluster_.CrashNode(old_node);

  GetConfig().format_version = kFormatVersion;
  GetOptions() = {.retention = 1s, .undo_period = 1s};
  sim::SimNode& server = cluster_.StartNode("server");
  EXPECT_EQ(GetSettings(server).retention, 20min);
  EXPECT_EQ(GetSettings(server).undo_period, days(3));
}

TEST_F(PoolPeriodTest, TheUpgradeOfAPoolWithoutPeriodsTakesTheDefaults) {
  GetConfig().format_version = kFormatVersion - 1;
  cluster_.CloseNode(cluster_.StartNode("old", NodeMode::kTransient));
  GetConfig().format_version = kFormatVersion;
  GetOptions() = {.retention = 1s, .undo_period = 1s};
  sim::SimNode& server = cluster_.StartNode("server");
  EXPECT_EQ(GetSettings(server).retention, 8min);
  EXPECT_EQ(GetSettings(server).undo_period, days(1));
}

TEST_F(PoolPeriodTest, ATableExtendsItsUndoPeriodButCannotShortenIt) {
  sim::SimNode& server = cluster_.StartNode("server");
  for (const auto& [name, period] : std::map<std::string, milliseconds>{
           {"long", days(7)}, {"deleted", days(7)}, {"short", 1s}}) {
    ASSERT_THAT(Commit(server, {{SetProperties{name, {.undo_period = period}}}}), IsCommitted());
  }
  EXPECT_EQ(DropNewTable(server, "long"), days(7));
  EXPECT_EQ(DropNewTable(server, "short"), days(1));
  ASSERT_THAT(Publish(server, "deleted", "part"), IsCommitted());
  ASSERT_THAT(Commit(server, {{DeleteNamespace{"deleted"}}}), IsCommitted());
  EXPECT_EQ(GetUndoPeriod(server, "deleted"), days(7));
}

TEST_F(PoolPeriodTest, OnlyAnOpenLogOfAnotherKindOfServerMakesAProcessYield) {
  GetConfig().options.yields_to_servers = true;
  sim::SimNode& sql = cluster_.StartNode("sql");
  const auto has_server = [&] {
    const uint32_t shard_count = sql.core().GetPoolSettings().member_shard_count();
    return *sql.Run(HasDedicatedServer(sql.pool(), shard_count, GetDeadline()));
  };
  GetConfig().options.yields_to_servers = false;
  ASSERT_THAT(Publish(cluster_.StartNode("command", NodeMode::kTransient), "t", "part"),
              IsCommitted());
  EXPECT_FALSE(has_server());
  sim::SimNode& server = cluster_.StartNode("server");
  EXPECT_TRUE(has_server());
  cluster_.CloseNode(server);
  EXPECT_FALSE(has_server());
}

}  // namespace
}  // namespace deed
