// A log whose commits and reads a commit witness confirms (S200 to S202).
#include "log/commit_witness.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "log/witness_table.h"
#include "runtime/combinators.h"
#include "tests/log/log_fixture.h"

namespace deed::log_test {
namespace {

pb::WitnessCall MakeCall(pb::WitnessCall::Kind kind, uint64_t log_id = kLog.value) {
  pb::WitnessCall call;
  call.set_kind(kind);
  call.set_log_id(log_id);
  return call;
}

TEST(WitnessTableTest, RevokedTokenNeverReturns) {
  WitnessTable table([token = uint64_t{0}]() mutable { return ++token; });
  EXPECT_EQ(table.ExecuteCall(MakeCall(pb::WitnessCall::CHECK)).token(), 0);
  EXPECT_EQ(table.ExecuteCall(MakeCall(pb::WitnessCall::CREATE)).token(), 1);
  EXPECT_EQ(table.ExecuteCall(MakeCall(pb::WitnessCall::CHECK)).token(), 1);
  EXPECT_EQ(table.ExecuteCall(MakeCall(pb::WitnessCall::REVOKE)).token(), 0);
  EXPECT_EQ(table.ExecuteCall(MakeCall(pb::WitnessCall::CHECK)).token(), 0);
  EXPECT_EQ(table.ExecuteCall(MakeCall(pb::WitnessCall::CREATE)).token(), 2);
}

TEST(WitnessTableTest, FullTableEvictsOneEntryForEachNewOne) {
  WitnessTable table([token = uint64_t{0}]() mutable { return ++token; });
  constexpr uint64_t kLogCount = WitnessTable::kMaxEntryCount + 10;
  for (uint64_t log_id = 0; log_id < kLogCount; ++log_id) {
    ASSERT_NE(table.ExecuteCall(MakeCall(pb::WitnessCall::CREATE, log_id)).token(), 0);
  }
  size_t entry_count = 0;
  for (uint64_t log_id = 0; log_id < kLogCount; ++log_id) {
    entry_count += table.ExecuteCall(MakeCall(pb::WitnessCall::CHECK, log_id)).token() != 0 ? 1 : 0;
  }
  EXPECT_EQ(entry_count, WitnessTable::kMaxEntryCount);
}

// One node's connections to the witnesses in `tables`.
struct FakeWitnessTransport final : WitnessTransport {
  FakeWitnessTransport(Runtime& node_runtime, std::map<std::string, WitnessTable>& witness_tables)
      : runtime(node_runtime), tables(witness_tables) {}

  std::string SelectWitness() override { return selected_address; }

  Task<Result<pb::WitnessState>> CallWitness(std::string address, pb::WitnessCall call,
                                             TimePoint deadline) override {
    const Duration call_delay = delays.contains(address) ? delays.at(address) : 1ms;
    co_await SleepUntil(std::min(deadline, runtime.GetTime() + call_delay));
    if (runtime.GetTime() >= deadline) {
      co_return Status(StatusCode::kUnavailable, "the witness is unreachable");
    }
    co_return tables.at(address).ExecuteCall(call);
  }

  Runtime& runtime;
  std::map<std::string, WitnessTable>& tables;
  std::string selected_address = "a";
  std::map<std::string, Duration> delays;  // By address.
};

// The head names the witness "a", and slot 1 is open.
class WitnessedLogTest : public LogTest {
 protected:
  void SetUp() override {
    for (const char* address : {"a", "b"}) {
      tables_.try_emplace(address, [this] { return ++token_count_; });
    }
    first_.pool.guard->SetWitnessTransport(&writer_transport_);
    second_.pool.guard->SetWitnessTransport(&sealer_transport_);
    OpenLog();
    CommitSegments(1);
    CreateCheckpoint();
    ASSERT_EQ(monitor_->value().witness().address(), "a");
  }

  void TearDown() override { monitor_.reset(); }

  void BlockSlotUntilHeadIsRead() {
    server_.SetFaults({{.key_prefix = GetSlotKey(writer_->effective_position()),
                        .client = "first",
                        .error_before_apply = 1,
                        .read_error = 1}});
    const TimePoint start_time = first_.runtime.GetTime();
    ASSERT_TRUE(
        scheduler_.RunUntil([&] { return writer_->slots().open_send_time() >= start_time; }, 1s));
  }

  void UnblockSlotAndBlockHead() {
    server_.SetFaults({{.key_prefix = GetHeadKey(kLog), .client = "first", .read_error = 1},
                       {.key_prefix = GetFenceKey(kLog), .client = "first", .read_error = 1}});
  }

  bool IsCommittedWithoutALaterRead() {
    const uint64_t position = Append();
    BlockSlotUntilHeadIsRead();
    UnblockSlotAndBlockHead();
    const bool is_committed = WaitUntilEffective(position, 2s).ok();
    server_.SetFaults({});
    EXPECT_TRUE(WaitUntilEffective(position).ok());
    return is_committed;
  }

  // Another run of the writer has put it into effect.
  void StoreForgottenSegment() {
    pb::Segment segment;
    segment.mutable_slot()->set_log_id(kLog.value);
    segment.mutable_slot()->set_sequence(1);
    const Cord object = EncodeObject({ObjectKind::kSegment, segment.SerializeAsString()}, {});
    ASSERT_TRUE(server_.objects().Overwrite(GetSlotKey(1), object).ok());
  }

  // No tombstone replaces the slot.
  void CollectLogDuringMachinePause() {
    BlockSlotUntilHeadIsRead();
    first_.runtime.PauseMachine();
    ASSERT_EQ(Seal().end_position, 2);
    scheduler_.RunFor(10min);
    TrimBelow(2);
    UnblockSlotAndBlockHead();
    first_.runtime.Resume();
  }

  // A clone of the writer raises the floor past slot 1, which is deleted after `deletion_delay`.
  void CollectSlotOfClone(Duration deletion_delay, bool informs_witness) {
    BlockSlotUntilHeadIsRead();
    first_.runtime.PauseMachine();
    if (informs_witness) {
      pb::WitnessCall call = MakeCall(pb::WitnessCall::CHECK);
      call.set_checkpoint_number(checkpoint_.number() + 1);
      tables_.at("a").ExecuteCall(call);
    }
    scheduler_.RunFor(deletion_delay);
    TrimBelow(2);
    UnblockSlotAndBlockHead();
    first_.runtime.Resume();
  }

  // Reads fail, since a read-back would find the seal before the retransmission replaces it.
  bool IsSealReplacementAcknowledged(bool stops_clock) {
    const uint64_t position = Append();
    BlockSlotUntilHeadIsRead();
    stops_clock ? first_.runtime.PauseMachine() : first_.runtime.Pause();
    EXPECT_EQ(Seal().end_position, position - 1);
    server_.SetDefects({.ignores_conditions = true});
    server_.SetFaults({{.client = "first", .read_error = 1}});
    first_.runtime.Resume();
    return WaitUntilEffective(position).ok();
  }

  Duration MeasureSeal(LogTail& tail) {
    const TimePoint start_time = second_.runtime.GetTime();
    EXPECT_TRUE(second_.runtime.Run(tail.Seal(GetDeadline())).ok());
    return second_.runtime.GetTime() - start_time;
  }

  uint64_t token_count_ = 0;
  std::map<std::string, WitnessTable> tables_;
  FakeWitnessTransport writer_transport_{first_.runtime, tables_};
  FakeWitnessTransport sealer_transport_{second_.runtime, tables_};
};

TEST_F(WitnessedLogTest, SegmentNeedsNoReadAfterItsWrite) {
  EXPECT_TRUE(IsCommittedWithoutALaterRead());
}

TEST_F(WitnessedLogTest, ReadNeedsNoReadAfterThatOfItsSlot) {
  TaskScope scope(first_.runtime);
  const Future<Status> proof = SpawnFuture(scope, monitor_->ProveOpen(GetDeadline()));
  BlockSlotUntilHeadIsRead();
  UnblockSlotAndBlockHead();
  EXPECT_TRUE(first_.runtime.Run(proof.Take()).ok());
}

TEST_F(WitnessedLogTest, SegmentNeedsAReadOfTheHeadAfterItsBatchIsClosed) {
  ASSERT_TRUE(first_.runtime.Run(monitor_->ProveOpen(GetDeadline())).ok());
  UnblockSlotAndBlockHead();
  EXPECT_FALSE(WaitUntilEffective(Append()).ok());
}

TEST_F(WitnessedLogTest, SilentWitnessDoesNotDelayACommitUntilItsTimeout) {
  writer_transport_.delays["a"] = 60min;
  EXPECT_TRUE(WaitUntilEffective(Append(), 190ms).ok());
}

TEST_F(WitnessedLogTest, ReplacementOfAFailedWitnessCountsOnceACheckpointNamesIt) {
  writer_transport_.delays["a"] = 60min;
  writer_transport_.selected_address = "b";
  EXPECT_FALSE(IsCommittedWithoutALaterRead());
  EXPECT_FALSE(IsCommittedWithoutALaterRead());
  CreateCheckpoint();
  EXPECT_EQ(monitor_->value().witness().address(), "b");
  EXPECT_TRUE(IsCommittedWithoutALaterRead());
}

TEST_F(WitnessedLogTest, CheckpointRemovesAFailedWitnessThatHasNoReplacement) {
  writer_transport_.delays["a"] = 60min;
  writer_transport_.selected_address = "";
  EXPECT_FALSE(IsCommittedWithoutALaterRead());
  CreateCheckpoint();
  EXPECT_FALSE(monitor_->value().has_witness());
}

TEST_F(WitnessedLogTest, WitnessLearnsOfACheckpointWithoutFurtherTraffic) {
  CommitSegments(1);
  CreateCheckpoint();
  EXPECT_EQ(tables_.at("a").ExecuteCall(MakeCall(pb::WitnessCall::CHECK)).checkpoint_number(),
            checkpoint_.number());
}

TEST_F(WitnessedLogTest, RestoredWriterAcknowledgesNoCollectedSlot) {
  StoreForgottenSegment();
  const uint64_t position = Append();
  CollectLogDuringMachinePause();
  EXPECT_FALSE(WaitUntilEffective(position).ok());
  EXPECT_TRUE(server_.objects().Contains(GetSlotKey(1)));
}

TEST_F(WitnessedLogTest, RestoredWriterProvesNoReadByACollectedSlot) {
  StoreForgottenSegment();
  TaskScope scope(first_.runtime);
  const Future<Status> proof = SpawnFuture(scope, monitor_->ProveOpen(GetDeadline()));
  CollectLogDuringMachinePause();
  EXPECT_FALSE(first_.runtime.Run(proof.Take()).ok());
}

TEST_F(WitnessedLogTest, WitnessStopsACloneBeforeAnyClockDoes) {
  StoreForgottenSegment();
  const uint64_t position = Append();
  CollectSlotOfClone(1ms, /*informs_witness=*/true);
  EXPECT_FALSE(WaitUntilEffective(position).ok());
  EXPECT_TRUE(server_.objects().Contains(GetSlotKey(1)));
}

TEST_F(WitnessedLogTest, StoreClockStopsTheSegmentOfAPausedCloneThatMissedTheWitness) {
  StoreForgottenSegment();
  const uint64_t position = Append();
  CollectSlotOfClone(kMinDeletionDelay, /*informs_witness=*/false);
  EXPECT_FALSE(WaitUntilEffective(position).ok());
  EXPECT_TRUE(server_.objects().Contains(GetSlotKey(1)));
}

TEST_F(WitnessedLogTest, StoreClockStopsTheReadOfAPausedCloneThatMissedTheWitness) {
  StoreForgottenSegment();
  TaskScope scope(first_.runtime);
  const Future<Status> proof = SpawnFuture(scope, monitor_->ProveOpen(GetDeadline()));
  CollectSlotOfClone(kMinDeletionDelay, /*informs_witness=*/false);
  EXPECT_FALSE(first_.runtime.Run(proof.Take()).ok());
}

TEST_F(WitnessedLogTest, SegmentThatReplacesASealIsNotAcknowledged) {
  EXPECT_FALSE(IsSealReplacementAcknowledged(/*stops_clock=*/true));
}

TEST_F(WitnessedLogTest, SealerThatMissesTheWitnessOutlastsTheReadOfTheHead) {
  sealer_transport_.delays["a"] = 60min;
  EXPECT_FALSE(IsSealReplacementAcknowledged(/*stops_clock=*/false));
}

// Expected to fail: the store ignores conditions, the sealer misses the witness, and the writer's
// clock stands still. See the fault model in docs/protocol.md.
TEST_F(WitnessedLogTest, KnownBugSealerMissesTheWitnessOfAPausedMachineOnAnUnsafeStore) {
  sealer_transport_.delays["a"] = 60min;
  const bool is_acknowledged = IsSealReplacementAcknowledged(/*stops_clock=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_acknowledged), "is_acknowledged");
}

TEST_F(WitnessedLogTest, SealerWalksAgainAfterALateRevocation) {
  sealer_transport_.delays["a"] = 60min;
  TaskScope scope(second_.runtime);
  const auto seal = SpawnFuture(scope, tail_.Seal(GetDeadline()));
  first_.runtime.Pause();
  ASSERT_TRUE(scheduler_.RunUntil([&] { return tail_.view() != nullptr; }, 1s));
  ASSERT_FALSE(seal.IsReady());
  server_.SetDefects({.ignores_conditions = true});
  StoreForgottenSegment();
  EXPECT_EQ((*second_.runtime.Run(seal.Take()))->end_position, 2);
  first_.runtime.Resume();
}

TEST_F(WitnessedLogTest, SealerRevokesTheWitnessThatReplacedTheOneItRead) {
  server_.SetFaults(
      {{.key_prefix = GetHeadKey(kLog), .client = "second", .error_before_apply = 1}});
  TaskScope scope(second_.runtime);
  const auto fence = SpawnFuture(scope, FenceHead(second_.pool, kLog, GetDeadline()));
  const auto get_token = [&](const char* address) {
    return tables_.at(address).ExecuteCall(MakeCall(pb::WitnessCall::CHECK)).token();
  };
  ASSERT_TRUE(scheduler_.RunUntil([&] { return get_token("a") == 0; }, 1s));
  const uint64_t token = tables_.at("b").ExecuteCall(MakeCall(pb::WitnessCall::CREATE)).token();
  const auto replace_witness = [token](pb::Head& head) {
    head.mutable_witness()->set_address("b");
    head.mutable_witness()->set_token(token);
    return true;
  };
  ASSERT_TRUE(first_.runtime
                  .Run(UpdateRegister<pb::Head>(first_.pool, GetHeadKey(kLog), replace_witness,
                                                GetDeadline()))
                  .ok());
  server_.SetFaults({});
  ASSERT_TRUE(second_.runtime.Run(fence.Take()).ok());
  EXPECT_EQ(get_token("b"), 0);
}

TEST_F(WitnessedLogTest, FenceWithoutASealOutlastsAMissedWitness) {
  second_.pool.guard->SetWitnessTransport(nullptr);
  const TimePoint start_time = second_.runtime.GetTime();
  ASSERT_TRUE(second_.runtime.Run(FenceHead(second_.pool, kLog, GetDeadline())).ok());
  EXPECT_GE(second_.runtime.GetTime() - start_time, kMissedWitnessDelay);
}

TEST_F(WitnessedLogTest, OnlyTheSealerThatCreatesTheSealWaitsForAMissedWitness) {
  sealer_transport_.delays["a"] = 60min;
  EXPECT_GE(MeasureSeal(tail_), kMissedWitnessDelay);
  LogTail later_tail(second_.pool, kLog);
  EXPECT_LT(MeasureSeal(later_tail), kMissedWitnessDelay);
}

TEST_F(WitnessedLogTest, WriterSealsItsOwnLogWithoutTheWitness) {
  sealer_transport_.delays["a"] = 60min;
  writer_->End();
  tail_.RecordStoppedWriter();
  EXPECT_LT(MeasureSeal(tail_), kMissedWitnessDelay);
}

TEST_F(LogTest, LogWithoutTheSettingNamesNoWitness) {
  std::map<std::string, WitnessTable> tables;
  tables.try_emplace("a", [] { return 1; });
  FakeWitnessTransport transport(first_.runtime, tables);
  first_.pool.guard->SetWitnessTransport(&transport);
  OpenLog({.uses_commit_witness = false});
  CommitSegments(1);
  CreateCheckpoint();
  EXPECT_FALSE(monitor_->value().has_witness());
}

}  // namespace
}  // namespace deed::log_test
