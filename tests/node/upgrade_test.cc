// The upgrade beside other processes, and earlier processes at a peer address (S72, S105, S106).
#include "format/keys.h"
#include "fsck/fsck.h"
#include "gc/control.h"
#include "node/node_components.h"
#include "pool/binding.h"
#include "pool/pool_upgrade.h"
#include "repair/repair.h"
#include "tests/node/cluster_fixture.h"
#include "zonal/zonal_config.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr uint16_t kOldVersion = kFormatVersion - 1;

class UpgradeTest : public ::testing::Test {
 protected:
  UpgradeTest() {
    cluster_.default_config().options.collector = {.retention = 1s, .undo_period = 0s};
  }

  static Status RunUpgrade(sim::SimNode& node) {
    return node.Run(RunUpgradeSteps(node.pool(), node.core().components().settings,
                                    /*has_all_registers=*/false, 30s));
  }

  sim::SimNode& AddNode(const std::string& name, NodeMode mode = NodeMode::kServer,
                        uint16_t version = kFormatVersion) {
    sim::NodeConfig config = cluster_.default_config();
    config.options.server_id = name;
    config.options.mode = mode;
    config.format_version = version;
    return cluster_.AddNode(std::move(config));
  }

  sim::SimNode& StartOldNode(const std::string& name, NodeMode mode = NodeMode::kServer) {
    sim::SimNode& node = AddNode(name, mode, kOldVersion);
    EXPECT_EQ(node.Run(node.Start()).message(), "");
    return node;
  }

  Status StartAndCrash(sim::SimNode& node) {
    const Status status = node.Run(node.Start());
    cluster_.CrashNode(node);
    return status;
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

  void CreateOldPool() {
    sim::SimNode& node = StartOldNode("first");
    ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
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
  cluster_.default_config().options.open_timeout = 10s;
  sim::SimNode& node = AddNode("second");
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

TEST_F(UpgradeTest, RunningServerOfTheEarlierVersionPreventsTheUpgrade) {
  sim::SimNode& old_node = StartOldNode("old");
  EXPECT_THAT(StartAndCrash(AddNode("new")).message(), HasSubstr("still runs an earlier version"));
  EXPECT_THAT(Publish(old_node, "table", "part"), IsCommitted());
}

TEST_F(UpgradeTest, CommandUpgradesOnlyAfterTheServersHaveExited) {
  sim::SimNode& old_node = StartOldNode("old");
  cluster_.network().SetAllLinks("old", sim::LinkState::kDropping);
  EXPECT_THAT(StartAndCrash(AddNode("command", NodeMode::kTransient)).message(),
              HasSubstr("still runs or has crashed"));
  EXPECT_THAT(Publish(old_node, "table", "part"), IsCommitted());
  cluster_.CloseNode(old_node);
  EXPECT_THAT(ListNames(cluster_.StartNode("command", NodeMode::kTransient), "table"),
              ElementsAre("part"));
}

TEST_F(UpgradeTest, EarlierVersionOpensNoUpgradedPool) {
  CreateOldPool();
  cluster_.StartNode("new");
  for (const NodeMode mode : {NodeMode::kServer, NodeMode::kTransient, NodeMode::kReadOnly}) {
    EXPECT_EQ(StartAndCrash(AddNode("old", mode, kOldVersion)).code(),
              StatusCode::kUnsupportedFormat);
  }
}

TEST_F(UpgradeTest, OneOfManyStartingServersSealsTheLogs) {
  constexpr int kServerCount = 20;
  std::vector<Future<Status>> starts;
  for (int index = 0; index < kServerCount; ++index) {
    cluster_.CrashNode(StartOldNode(fmt::format("server{}", index)));
  }
  cluster_.default_config().options.open_timeout = 2min;
  for (int index = 0; index < kServerCount; ++index) {
    sim::SimNode& node = AddNode(fmt::format("server{}", index));
    // The seals outlast the timeout of the claim.
    node.store().SetInterceptor([&node](const sim::StoreEvent& event) -> Duration {
      return event.key.starts_with("logs/") && !node.pool().guard->is_upgraded() ? 1s : 0s;
    });
    starts.push_back(SpawnFuture(node.tasks(), node.Start()));
  }
  for (const Future<Status>& start : starts) {
    EXPECT_EQ(cluster_.runtime().Run(start.Take()).message(), "");
  }
  EXPECT_EQ(cluster_.GetCounters().at("pool.upgrade_runs"), 1);
}

TEST_F(UpgradeTest, RequestsNameOnlyLogsAndTheRegistersOfThePool) {
  sim::SimNode& old_node = StartOldNode("old");
  for (int index = 0; index < 50; ++index) {
    ASSERT_THAT(Publish(old_node, fmt::format("table{}", index), "part"), IsCommitted());
  }
  const std::string log_prefix =
      fmt::format("logs/{0}/|fences/{0}", old_node.core().GetStatus().log_id);
  cluster_.CrashNode(old_node);
  sim::SimNode& node = AddNode("new");
  node.store().SetInterceptor([&](const sim::StoreEvent& event) {
    if (!node.pool().guard->is_upgraded()) {
      EXPECT_THAT(event.key,
                  ::testing::MatchesRegex(
                      "pool|secret|gc/state|zonal/config|registrations/|(members/|probe/|" +
                      log_prefix + ").*"));
    }
    return Duration::zero();
  });
  EXPECT_EQ(StartAndCrash(node).message(), "");
}

TEST_F(UpgradeTest, UpgradeThatLostZonalBucketsBlockEndsAfterARepair) {
  CreateOldPool();
  sim::SimNode& old_admin = StartOldNode("admin", NodeMode::kReadOnly);
  const std::vector<std::string> buckets = sim::ZonalBuckets::GetNames();
  ASSERT_TRUE(old_admin.Run(EnableZonalLogs(old_admin.pool(), buckets, kNoDeadline)).ok());
  sim::SimNode& old_node = StartOldNode("old");
  ASSERT_THAT(Publish(old_node, "table", "zonal"), IsCommitted());
  cluster_.scheduler().RunFor(1s);
  cluster_.CrashNode(old_node);
  cluster_.zonal_buckets().server(0).DropObjects();
  cluster_.zonal_buckets().server(1).DropObjects();
  ASSERT_FALSE(StartAndCrash(AddNode("new")).ok());

  sim::SimNode& admin = cluster_.StartNode("admin", NodeMode::kReadOnly);
  ASSERT_TRUE(admin.Run(DetectUpgrade(admin.pool(), kNoDeadline)).ok());
  ASSERT_TRUE(admin.Run(DisableZonalLogs(admin.pool(), kNoDeadline)).ok());
  ASSERT_TRUE(admin.Run(ForgetZonalBucket(admin.pool(), buckets[0], kNoDeadline)).ok());
  ASSERT_TRUE(admin.Run(ForgetZonalBucket(admin.pool(), buckets[1], kNoDeadline)).ok());
  const auto repair = [&] {
    return admin.Run(RepairStoredObjects(admin.pool(), {.discards_lost = true}, 30s)).status();
  };
  EXPECT_THAT(repair().message(), HasSubstr("start `deed node` once"));
  EXPECT_EQ(StartAndCrash(AddNode("new")).message(), "");
  EXPECT_EQ(repair().message(), "");
  EXPECT_THAT(ListNames(cluster_.StartNode("new"), "table"), ElementsAre("part", "zonal"));
}

// A process of format 2 executes every request that has a namespace, and ignores the process ids.
// It may serve the original of an upgraded copy.
TEST_F(UpgradeTest, EarlierReleaseAtTheAddressOfABindingGetsNoRequestForANamespace) {
  sim::SimNode& leader = StartOldNode("leader");
  ASSERT_THAT(Publish(leader, "table", "first"), IsCommitted());
  ASSERT_THAT(Publish(leader, "table", "second"), IsCommitted());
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
  sim::SimNode& caller = cluster_.StartNode("caller");
  EXPECT_THAT(ListNames(caller, "table"), ElementsAre("first", "second"));
  EXPECT_THAT(Publish(caller, "table", "third"), IsCommitted());
  EXPECT_THAT(requested_names, IsEmpty());
}

// A caller of format 2 takes every code but FAILED and NOT_LEADER for an answer.
TEST_F(UpgradeTest, RegisteredCallerOfAnEarlierReleaseGetsATransientError) {
  sim::SimNode& old_node = StartOldNode("old");
  const pb::Process caller = old_node.core().components().verifier.DescribeCaller();
  cluster_.CrashNode(old_node);
  sim::SimNode& leader = cluster_.StartNode("leader");
  ASSERT_THAT(Publish(leader, "table", "part"), IsCommitted());
  PeerRequest request;
  *request.message.mutable_caller() = caller;
  request.message.set_callee_process_id(leader.core().components().identity.process_id);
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

// S131 holds since format 5, so it must not depend on the pool having the current format.
TEST_F(UpgradeTest, UpgradeCreatesTheFenceObjectOfALogWhoseWriterReadsIt) {
  sim::SimNode& old_node = StartOldNode("old");
  ASSERT_THAT(Publish(old_node, "table", "part"), IsCommitted());
  const LogId log = old_node.core().components().own_log.GetSession()->log();
  cluster_.CrashNode(old_node);
  sim::SimNode& node = cluster_.StartNode("new");
  EXPECT_EQ(node.Run(ReadMetadata(node.pool(), GetFenceKey(log), kNoDeadline)).status().message(),
            "");
}

class UnknownFieldTest : public UpgradeTest {
 protected:
  static void AddUnknownField(google::protobuf::Message& message) {
    message.GetReflection()->MutableUnknownFields(&message)->AddVarint(9999, 1);
  }

  PeerRequest CreateRemoval() {
    PeerRequest request;
    request.message.set_namespace_name("table");
    pb::Operation& operation = *request.message.mutable_execute();
    const OperationId id = OperationId::Create(cluster_.runtime().GetWallTimeMs(), {});
    operation.set_operation_id(std::string(ViewBytes(id.bytes)));
    pb::Mutation& mutation = *operation.add_mutations();
    mutation.set_type(pb::Mutation::REMOVE);
    mutation.set_source_namespace("table");
    mutation.set_source_name("part");
    return request;
  }

  pb::Reply Send(PeerRequest request) {
    const TimePoint deadline = caller_.runtime().GetTime() + 10s;
    const Result<pb::Reply> reply =
        caller_.Run(caller_.core().components().peers.Call("leader", request, deadline));
    return reply.ok() ? *reply : MakeErrorReply(reply.status());
  }

  sim::SimNode& leader_ = cluster_.StartNode("leader");
  sim::SimNode& caller_ = cluster_.StartNode("caller");
};

TEST_F(UnknownFieldTest, UnknownRequestKindOrShardStepIsRejected) {
  ASSERT_THAT(Publish(leader_, "table", "part"), IsCommitted());
  for (const std::string name : {"", "table"}) {
    PeerRequest request;
    request.message.set_namespace_name(name);
    EXPECT_EQ(Send(request).code(), pb::Reply::OK);
    AddUnknownField(request.message);
    EXPECT_THAT(Send(request).error_message(), HasSubstr("field 9999 of deed.pb.Request"));
  }
  PeerRequest request;
  request.message.set_namespace_name("table");
  AddUnknownField(*request.message.mutable_shard());
  EXPECT_THAT(Send(request).error_message(), HasSubstr("field 9999 of deed.pb.ShardRequest"));
}

TEST_F(UnknownFieldTest, MutationWithAnUnknownFieldIsRejectedAndAnUnknownHintIsIgnored) {
  ASSERT_THAT(Publish(leader_, "table", "part"), IsCommitted());
  PeerRequest request = CreateRemoval();
  AddUnknownField(*request.message.mutable_execute()->mutable_mutations(0));
  EXPECT_THAT(Send(request).error_message(), HasSubstr("field 9999 of deed.pb.Mutation"));
  EXPECT_THAT(ListNames(caller_, "table"), ElementsAre("part"));

  request = CreateRemoval();
  AddUnknownField(request.message);
  EXPECT_EQ(Send(request).code(), pb::Reply::OK);
  EXPECT_THAT(ListNames(caller_, "table"), IsEmpty());
}

}  // namespace
}  // namespace deed
