// Archived receipts and the horizon (S14, S32, S33).
#include "format/keys.h"
#include "fsck/fsck.h"
#include "sim/stored_message.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

constexpr uint64_t kDayMs = 86'400'000;

class ReceiptTest : public ::testing::Test {
 public:
  ReceiptTest() {
    tuning().archive_interval = 2s;
    tuning().min_bytes_per_run = 1;
    cluster.default_config().options.collector.retention = 0s;
  }

  ReceiptTuning& tuning() { return cluster.default_config().tuning.leader.receipts; }
  ObjectTable& objects() { return cluster.server().objects(); }
  void SetRetention(std::chrono::milliseconds retention) {
    cluster.default_config().options.pool_settings.receipt_retention = retention;
  }
  void RunFor(Duration duration) { cluster.scheduler().RunFor(duration); }
  uint64_t GetTimeMs() { return cluster.runtime().GetWallTimeMs(); }
  uint64_t GetCounter(const std::string& name) { return cluster.GetCounters().at(name); }

  OperationId CreateId(uint64_t timestamp_ms) {
    return OperationId::Create(timestamp_ms, cluster.runtime().GenerateBytes<16>());
  }

  static Outcome Execute(sim::SimNode& node, OperationId id, std::string table = "table") {
    return Commit(node, {{Remove{std::move(table), "part", {}, /*ignore_missing=*/true}}, id});
  }

  static Outcome Abort(sim::SimNode& node, OperationId id) {
    return ExpectOutcome(node.Run(node.core().AbortOperation({"table", id})));
  }

  std::vector<FsckProblem> FindProblems(sim::SimNode& node) {
    const uint32_t shard_count = PoolSettings().member_shard_count;
    return node.Run(CheckPool(node.pool(), shard_count, {.verify_data = true}, 30s))->problems;
  }

  sim::Cluster cluster;
};

TEST_F(ReceiptTest, OutcomeIsReadFromItsRunHoursLaterWithAndWithoutALeader) {
  cluster.default_config().tuning.leader.maintenance_interval = 5s;
  sim::SimNode& leader = cluster.StartNode("leader");
  const Outcome first = Publish(leader, "table", "part");
  RunFor(90min);
  cluster.CrashNode(leader);
  RunFor(std::chrono::hours(20));
  for (const NodeMode mode : {NodeMode::kReadOnly, NodeMode::kServer}) {
    const uint64_t read_count = GetCounter("node.receipt_reads");
    sim::SimNode& node = cluster.StartNode(std::to_string(read_count), mode);
    const Outcome found =
        mode == NodeMode::kServer
            ? Abort(node, first.operation_id)
            : ExpectOutcome(node.Run(node.core().WaitForOperation({"table", first.operation_id})));
    ASSERT_THAT(found, IsCommitted());
    EXPECT_EQ(found.evidence.value_or(Evidence()).attempt_id,
              first.evidence.value_or(Evidence()).attempt_id);
    EXPECT_EQ(GetCounter("node.receipt_reads") - read_count, 2);
  }
}

// Both copies are executed before the batch closes, and so before its attempt id exists (S1).
TEST_F(ReceiptTest, CopiesInOneBatchGetTheAttemptIdOfTheirSegment) {
  sim::SimNode& leader = cluster.StartNode("leader");
  ASSERT_THAT(Publish(leader, "table", "part"), IsCommitted());
  for (sim::SimNode* node : {&leader, &cluster.StartNode("peer")}) {
    const Transaction transaction{{Remove{"table", "part", {}, /*ignore_missing=*/true}},
                                  CreateId(GetTimeMs())};
    const auto first = SpawnFuture(node->tasks(), node->core().Commit(transaction));
    const Outcome second = Commit(*node, transaction);
    for (const Outcome& outcome : {ExpectOutcome(node->Run(first.Take())), second}) {
      const Evidence evidence = outcome.evidence.value_or(Evidence());
      const AttemptId stored_id =
          DecodeTrailer(objects().Get(evidence.segment_key)->body)->attempt_id;
      EXPECT_EQ(evidence.attempt_id, EncodeHex(ViewBytes(stored_id.bytes)));
    }
  }
}

TEST_F(ReceiptTest, NewIdsCostNoReadAlthoughSomeClocksAreWrong) {
  sim::SimNode& leader = cluster.StartNode("leader");
  for (int index = 0; index < 30; ++index) {
    const uint64_t late_ms = GetTimeMs() - 5000;
    for (const OperationId& id :
         {CreateId(GetTimeMs()), CreateId(late_ms), CreateId(GetTimeMs() + kDayMs),
          OperationId::Derive(late_ms, std::to_string(index), late_ms)}) {
      ASSERT_THAT(Execute(leader, id), IsCommitted());
    }
    RunFor(500ms);
  }
  ASSERT_GT(GetCounter("node.receipt_runs_written"), 20);
  cluster.CrashNode(leader);
  sim::SimNode& successor = cluster.StartNode("successor");
  EXPECT_THAT(Execute(successor, CreateId(GetTimeMs())), IsCommitted());
  EXPECT_EQ(GetCounter("node.receipt_reads"), 0);
}

TEST_F(ReceiptTest, OutcomeOfAnOldIdIsKeptForTheRetentionAfterItsCommit) {
  SetRetention(60s);
  cluster.default_config().tuning.unload.idle_timeout = 60min;
  for (const uint64_t error_ms : {uint64_t{40'000}, 365 * kDayMs}) {
    const std::string table = std::to_string(error_ms);
    SCOPED_TRACE(table);
    sim::SimNode& leader = cluster.StartNode("leader" + table);
    sim::SimNode& successor = cluster.StartNode("successor" + table);
    ASSERT_THAT(Publish(leader, "first" + table, "part"), IsCommitted());
    ASSERT_THAT(Publish(successor, "second" + table, "part"), IsCommitted());
    RunFor(90s);  // Both have served long enough to expire receipts.
    const uint64_t commit_time_ms = GetTimeMs();
    const OperationId id = CreateId(commit_time_ms - error_ms);
    ASSERT_THAT(Execute(leader, id, table), IsCommitted());
    RunFor(40s);
    EXPECT_THAT(Execute(leader, id, table), IsCommitted());
    // The horizon has passed the id, so a slow client cannot keep the receipts for longer.
    EXPECT_EQ(Execute(leader, CreateId(commit_time_ms - error_ms), table).reason,
              Reason::kBelowHorizon);
    cluster.CrashNode(leader);
    while (GetTimeMs() < commit_time_ms + 59'000) {
      ASSERT_THAT(Execute(successor, id, table), IsCommitted());
      RunFor(1s);
    }
    RunFor(40s);
    EXPECT_EQ(Execute(successor, id, table).reason, Reason::kBelowHorizon);
    cluster.CloseNode(successor);
  }
}

TEST_F(ReceiptTest, RetryOfADerivedIdFindsATryBeforeItsWindowWithFewReads) {
  tuning().cache_bytes = 0;
  tuning().runs = {.run_bytes = 256, .ids_per_block = 4, .merge_width = 4};
  tuning().archive_bytes = 1;
  sim::SimNode& node = cluster.StartNode("node");
  std::vector<OperationId> ids;
  for (int index = 0; index < 200; ++index) {
    ids.push_back(OperationId::Derive(GetTimeMs(), std::to_string(index), GetTimeMs()));
    ASSERT_THAT(Execute(node, ids.back()), IsCommitted());
    RunFor(1s);
  }
  ASSERT_THAT(Publish(node, "table", "part"), IsCommitted());
  RunFor(19min);
  for (size_t index = 0; index < ids.size(); index += 7) {
    const uint64_t read_count = GetCounter("node.receipt_reads");
    const auto retry_id = OperationId::Derive(GetTimeMs(), std::to_string(index), GetTimeMs() - 1);
    EXPECT_EQ(Execute(node, retry_id).operation_id, ids[index]);
    EXPECT_LE(GetCounter("node.receipt_reads") - read_count, 30);
  }
  EXPECT_THAT(ListNames(node, "table"), ElementsAre("part"));
  EXPECT_THAT(FindProblems(node), IsEmpty());
}

TEST_F(ReceiptTest, DelayedFirstTryFindsARetryWithAnEarlierTimestamp) {
  sim::SimNode& node = cluster.StartNode("node");
  const uint64_t first_time_ms = GetTimeMs() + 120'000;  // The clock is corrected before the retry.
  const OperationId retry_id = OperationId::Derive(GetTimeMs(), "key", GetTimeMs() - 1);
  ASSERT_THAT(Execute(node, retry_id), IsCommitted());
  RunFor(5min);
  ASSERT_GT(GetCounter("node.receipt_runs_written"), 0);
  EXPECT_EQ(Execute(node, OperationId::Derive(first_time_ms, "key", first_time_ms)).operation_id,
            retry_id);
}

TEST_F(ReceiptTest, AbortOfADerivedIdObeysTheWindowInItsText) {
  SetRetention(10s);
  sim::SimNode& node = cluster.StartNode("node");
  const uint64_t start_ms = GetTimeMs();
  ASSERT_THAT(Execute(node, OperationId::Derive(start_ms, "key", start_ms)), IsCommitted());
  RunFor(1min);
  const std::string text = OperationId::Derive(GetTimeMs(), "key", start_ms).ToString();
  EXPECT_EQ(Abort(node, *OperationId::Parse(text)).reason, Reason::kBelowHorizon);
}

TEST_F(ReceiptTest, IdleNamespacesShareOnePackAndOneSegmentForEachStep) {
  SetRetention(2min);
  tuning().archive_interval = 1min;
  cluster.default_config().tuning.unload.idle_timeout = 60min;
  sim::SimNode& node = cluster.StartNode("node");
  const uint64_t id_time_ms = GetTimeMs() + 30'000;  // No id is late, so all expire together.
  for (int index = 0; index < 50; ++index) {
    ASSERT_THAT(Execute(node, CreateId(id_time_ms), std::to_string(index)), IsCommitted());
  }
  const uint64_t segment_count = GetCounter("log.segments");
  RunFor(15min);
  EXPECT_EQ(GetCounter("node.receipt_runs_expired"), 50);
  EXPECT_EQ(GetCounter("data.packs_written"), 1);
  // An empty segment follows the last operation and each of the two steps (S98).
  EXPECT_EQ(GetCounter("log.segments") - segment_count, 2 + 3);
  EXPECT_THAT(objects().ListKeys("packs/"), IsEmpty());
}

TEST_F(ReceiptTest, LeaderClockThatIsAheadDoesNotRaiseTheHorizon) {
  SetRetention(2s);
  sim::SimNode& node = cluster.StartNode("node");
  node.runtime().ShiftWallClock(std::chrono::hours(24));
  const Outcome early = Execute(node, node.core().CreateOperationId());
  RunFor(1min);
  node.runtime().ShiftWallClock(-std::chrono::hours(24));
  EXPECT_THAT(Execute(node, CreateId(GetTimeMs())), IsCommitted());
  EXPECT_THAT(Abort(node, early.operation_id), IsCommitted());
}

TEST_F(ReceiptTest, FutureIdsKeepOnlyTheirOwnReceiptsInFewRuns) {
  SetRetention(2s);
  tuning().runs.merge_width = 2;
  sim::SimNode& node = cluster.StartNode("node");
  std::vector<std::pair<OperationId, OperationId>> ids;
  for (int index = 0; index < 40; ++index) {
    ids.emplace_back(CreateId(GetTimeMs()), CreateId(GetTimeMs() + 365 * kDayMs));
    ASSERT_THAT(Execute(node, ids.back().first), IsCommitted());
    ASSERT_THAT(Execute(node, ids.back().second), IsCommitted());
    RunFor(1s);
  }
  RunFor(5min);
  for (const auto& [current_id, future_id] : ids) {
    EXPECT_EQ(Abort(node, current_id).reason, Reason::kBelowHorizon);
    EXPECT_THAT(Abort(node, future_id), IsCommitted());
  }
  EXPECT_LE(objects().ListKeys("packs/").size(), 8);
}

TEST_F(ReceiptTest, FutureHorizonOfAnEarlierFormatIsLowered) {
  sim::SimNode& old_node = cluster.StartNode("node");
  const uint64_t old_time_ms = GetTimeMs();
  const std::string key =
      Execute(old_node, CreateId(old_time_ms)).evidence.value_or(Evidence()).segment_key;
  cluster.CrashNode(old_node);
  const Cord stored = objects().Get(key)->body;
  auto segment = sim::DecodeOrAbort<pb::Segment>(stored);
  pb::Horizon& horizon = *segment.mutable_changes(0)->mutable_horizon();
  horizon.set_horizon_ms(old_time_ms + kDayMs);
  horizon.add_service_times_ms(old_time_ms + kDayMs);
  const ObjectBody body{ObjectKind::kSegment, segment.SerializeAsString()};
  ASSERT_TRUE(objects().Overwrite(key, EncodeObject(body, DecodeTrailer(stored)->attempt_id)).ok());

  sim::SimNode& node = cluster.StartNode("node");
  EXPECT_THAT(Execute(node, CreateId(GetTimeMs())), IsCommitted());
  for (const uint64_t dropped_time_ms : {old_time_ms, old_time_ms + kDayMs - 1}) {
    EXPECT_EQ(Abort(node, CreateId(dropped_time_ms)).reason, Reason::kBelowHorizon);
  }
  EXPECT_LE(node.core().CreateOperationId().GetTimestampMs(), GetTimeMs() + 1);
}

TEST_F(ReceiptTest, DamagedRunLeavesItsOperationsUnresolvedAndFailsFsck) {
  tuning().cache_bytes = 0;
  sim::SimNode& node = cluster.StartNode("node");
  const OperationId id = Execute(node, CreateId(GetTimeMs())).operation_id;
  RunFor(2min);
  const std::string key = objects().ListKeys("packs/").at(0);
  for (const bool is_deleted : {false, true}) {
    ASSERT_TRUE(is_deleted ? objects().Delete(key).ok() : objects().Corrupt(key, 0).ok());
    const Outcome outcome = Abort(node, id);
    EXPECT_EQ(outcome.reason, Reason::kStoreError);
    EXPECT_THAT(outcome.message, HasSubstr(key));
    EXPECT_THAT(FindProblems(node), ElementsAre(testing::Field(&FsckProblem::object_key, key)));
  }
  EXPECT_THAT(Execute(node, CreateId(GetTimeMs())), IsCommitted());
}

}  // namespace
}  // namespace deed
