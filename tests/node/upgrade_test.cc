// The upgrade beside other processes, and processes of format 2 at a peer address (S25, S72).
#include "attempt/replacement.h"
#include "format/keys.h"
#include "fsck/fsck.h"
#include "gc/control.h"
#include "node/node_components.h"
#include "pool/binding.h"
#include "pool/pool_upgrade.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class UpgradeTest : public ::testing::Test {
 protected:
  UpgradeTest() {
    cluster_.default_config().options.collector = {.retention = 1s, .undo_period = 0s};
  }

  static Status RunUpgrade(sim::SimNode& node) {
    const auto find_no_log = [](std::string /*address*/) -> Task<LogId> { co_return LogId(); };
    return node.Run(UpgradePool(node.pool(), node.core().components().settings, find_no_log,
                                node.runtime().GetTime() + 30s));
  }

  static pb::Binding ReadTableBinding(sim::SimNode& node) {
    return node.Run(ReadBinding(node.pool(), ShardId("table"), kNoDeadline))->value;
  }

  sim::SimNode& CreateUnloadedTable() {
    sim::SimNode& node = cluster_.StartNode("first");
    EXPECT_THAT(Publish(node, "table", "part"), IsCommitted());
    cluster_.scheduler().RunFor(30s);
    EXPECT_TRUE(IsUnloaded(ReadTableBinding(node)));
    return node;
  }

  // Leaves a stopped pool whose settings are those from before the upgrade.
  void CreateOldPool() {
    sim::SimNode& node = cluster_.StartNode("first");
    ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
    pb::Pool settings = node.core().components().settings;
    settings.clear_format_version();
    ASSERT_TRUE(
        node.Run(RestoreObject(node.pool(), kPoolKey,
                               {ObjectKind::kPool, settings.SerializeAsString()}, kNoDeadline))
            .ok());
    cluster_.CloseNode(node);
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
};

TEST_F(UpgradeTest, LateUpgradeKeepsTheStateOfAnUnloadedTable) {
  ASSERT_TRUE(RunUpgrade(CreateUnloadedTable()).ok());
  EXPECT_THAT(ListNames(cluster_.StartNode("second"), "table"), ElementsAre("part"));
}

TEST_F(UpgradeTest, LateUpgradeKeepsTheStateOfATableWithoutACheckpointOfItsNewTerm) {
  sim::SimNode& first = CreateUnloadedTable();
  sim::SimNode& second = cluster_.StartNode("second");
  ASSERT_THAT(Publish(first, "table", "later"), IsCommitted());
  cluster_.CrashNode(first);
  ASSERT_TRUE(StartsUnloaded(ReadTableBinding(second)));
  ASSERT_TRUE(RunUpgrade(second).ok());
  EXPECT_THAT(ListNames(second, "table"), ElementsAre("later", "part"));
}

TEST_F(UpgradeTest, MarkerIsRaisedOnlyToATermThatTheBindingGivesToTheLog) {
  sim::SimNode& node = CreateUnloadedTable();
  const uint64_t unloaded_term = GetCurrentTerm(ReadTableBinding(node)).term();
  for (const uint64_t term : {unloaded_term, unloaded_term + 1}) {
    EXPECT_EQ(
        node.Run(RaiseBindingMarker(node.pool(), ShardId("table"), term, {1}, kNoDeadline)).code(),
        StatusCode::kCorrupt);
  }
  EXPECT_THAT(ListNames(cluster_.StartNode("second"), "table"), ElementsAre("part"));
}

TEST_F(UpgradeTest, NodeStartsAfterAnUpgradeThatOutlastsItsTimeout) {
  CreateOldPool();
  sim::NodeConfig config = cluster_.default_config();
  config.options.server_id = config.address = "second";
  config.options.open_timeout = 10s;
  sim::SimNode& node = cluster_.AddNode(config);
  node.store().SetInterceptor([&](const sim::StoreEvent& event) -> Duration {
    return event.is_reply && !node.pool().guard->is_upgraded() ? 1s : 0s;
  });
  const TimePoint start_time = node.runtime().GetTime();
  EXPECT_EQ(node.Run(node.Start()).message(), "");
  EXPECT_GT(node.runtime().GetTime() - start_time, 10s);
}

TEST_F(UpgradeTest, ReaderWritesNothingToAPoolThatIsNotUpgraded) {
  CreateOldPool();
  sim::SimNode& node = cluster_.StartNode("reader", NodeMode::kReadOnly);
  node.store().SetInterceptor([](const sim::StoreEvent& event) {
    EXPECT_TRUE(event.method == StoreMethod::kGet || event.method == StoreMethod::kList)
        << event.key;
    return Duration::zero();
  });
  const Result<FsckReport> report = node.Run(
      CheckPool(node.pool(), PoolSettings().member_shard_count, {.verify_data = true}, 30s));
  ASSERT_TRUE(report.ok()) << report.status().message();
  EXPECT_THAT(report->problems, IsEmpty());
  EXPECT_EQ(node.Run(PauseCollector(node.pool(), kNoDeadline)).code(), StatusCode::kMisconfigured);
}

// A process of format 2 executes every request that has a namespace, and ignores the process ids.
TEST_F(UpgradeTest, EarlierReleaseAtAVerifiedAddressGetsNoRequestForANamespace) {
  sim::SimNode& leader = cluster_.StartNode("leader");
  sim::SimNode& caller = cluster_.StartNode("caller");
  ASSERT_THAT(Publish(leader, "table", "first"), IsCommitted());
  ASSERT_THAT(Publish(caller, "table", "second"), IsCommitted());
  cluster_.CrashNode(leader);

  std::vector<std::string> requested_names;
  sim::SimTransport old_process(cluster_.network(), cluster_.runtime(), "leader");
  old_process.SetHandler([&](Cord bytes) -> Task<Cord> {
    if (std::string name = DecodePeerRequest(bytes)->message.namespace_name(); !name.empty()) {
      requested_names.push_back(std::move(name));
    }
    pb::Reply reply;
    reply.set_code(pb::Reply::OK);
    co_return Cord(reply.SerializeAsString());
  });
  EXPECT_THAT(ListNames(caller, "table"), ElementsAre("first", "second"));
  EXPECT_THAT(Publish(caller, "table", "third"), IsCommitted());
  EXPECT_THAT(requested_names, IsEmpty());
}

// Such a caller takes every code but FAILED and NOT_LEADER for an answer.
TEST_F(UpgradeTest, CallerOfAnEarlierReleaseGetsATransientError) {
  sim::SimNode& leader = cluster_.StartNode("leader");
  ASSERT_THAT(Publish(leader, "table", "part"), IsCommitted());
  PeerRequest request;
  request.message.set_namespace_name("table");
  request.message.mutable_resolve()->set_name("part");
  sim::SimTransport old_process(cluster_.network(), cluster_.runtime(), "old");
  const Result<Cord> bytes =
      cluster_.runtime().Run(old_process.Call("leader", EncodePeerRequest(request), kNoDeadline));
  pb::Reply reply;
  ASSERT_TRUE(bytes.ok() && reply.ParseFromString(std::string(*bytes)));
  EXPECT_EQ(reply.code(), pb::Reply::FAILED);
  EXPECT_EQ(static_cast<StatusCode>(reply.error_code()), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace deed
