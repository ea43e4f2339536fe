// Tries that need the same locks neither deadlock nor abort each other forever (S49).
#include "node/node_components.h"
#include "sharding/shard_caller.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

// One node leads the tables "a" and "b", and another one the home "0".
class LockOrderTest : public ::testing::Test {
 protected:
  using Lock = pb::ShardRequest::Lock;
  using CreateTransaction = std::function<Transaction(const std::string& suffix)>;

  LockOrderTest() {
    cluster_.default_config().options.max_shard_count = 1;
    cluster_.default_config().tuning.placement.min_tenure = 60min;
    leader_ = &cluster_.StartNode("leader");
    sender_ = &cluster_.StartNode("sender");
    for (const char* name : {"a", "b"}) {
      EXPECT_THAT(Commit(*leader_, {{SetProperties{name, {.shard_key_delimiter = "/"}}}}),
                  IsCommitted());
      EXPECT_THAT(Publish(*leader_, name, "schema"), IsCommitted());
    }
    EXPECT_THAT(Publish(*sender_, "0", "first"), IsCommitted());
    cluster_.network().SetOptions({.min_latency = 200us, .max_latency = 1ms});
  }

  // `names` must be sorted.
  static Lock CreateKeyLock(const std::vector<std::string>& names) {
    Lock lock;
    lock.set_home_shard("0");
    lock.set_key_mode(pb::ShardRequest::EXCLUSIVE_KEYS);
    lock.mutable_scope()->mutable_names()->Add(names.begin(), names.end());
    return lock;
  }

  // The timeout precedes the first inquiry, which would end the locks of these unknown tries.
  Task<Result<pb::Reply>> SendStep(std::string table, uint64_t try_id, pb::ShardRequest step) {
    PeerRequest request = CreateShardRequest(ShardId(std::move(table)), try_id);
    request.message.mutable_shard()->MergeFrom(step);
    co_return co_await leader_->core().components().shard_caller.Call(
        request, leader_->runtime().GetTime() + 150ms);
  }

  Task<Result<pb::Reply>> SendLock(std::string table, uint64_t try_id, const Lock& lock) {
    pb::ShardRequest step;
    *step.mutable_lock() = lock;
    return SendStep(std::move(table), try_id, std::move(step));
  }

  // Leaves an intent in the key "k/" of "a", and a single record that waits for it.
  void QueueOperationBehindIntent() {
    const Result<pb::Reply> locked = leader_->Run(SendLock("a", 1, CreateKeyLock({"k/1"})));
    ASSERT_TRUE(locked.ok());
    pb::ShardRequest step;
    step.set_lock_token(locked->shard().lock_token());
    step.mutable_prepare()->mutable_intent()->add_shard_keys("k/");
    SpawnFuture(leader_->tasks(), SendStep("a", 1, step));
    SpawnFuture(
        leader_->tasks(),
        leader_->core().Commit({{Put{.namespace_name = "a", .name = "k/2", .is_empty = true}}}));
    cluster_.scheduler().RunFor(20ms);
    ASSERT_GT(cluster_.GetCounters()["shard.waits_for_unlock"], 0);
  }

  Task<> RunClient(size_t index, CreateTransaction create, TimePoint end_time) {
    co_await Sleep(sender_->runtime(), index * Duration(30ms));
    while (cluster_.scheduler().GetTime() < end_time) {
      Transaction transaction = create(std::to_string(started_count_++));
      transaction.timeout = 15s;
      EXPECT_THAT(ExpectOutcome(co_await sender_->core().Commit(std::move(transaction))),
                  IsCommitted());
      ++finished_count_;
    }
  }

  void RunClients(size_t client_count, const CreateTransaction& create) {
    for (size_t index = 0; index < client_count; ++index) {
      sender_->tasks().Spawn(RunClient(index, create, cluster_.scheduler().GetTime() + 8s));
    }
    cluster_.scheduler().RunFor(30s);
    EXPECT_EQ(finished_count_, started_count_);
    RecordProperty("transaction_count", static_cast<int>(finished_count_));
  }

  size_t started_count_ = 0;
  size_t finished_count_ = 0;
  sim::Cluster cluster_{{.latency = kS3Latency}};
  sim::SimNode* leader_ = nullptr;
  sim::SimNode* sender_ = nullptr;
};

// The reader has a key of "b", for which the writer would wait with its lock in "a".
TEST_F(LockOrderTest, AWriterDoesNotPassAQueuedReaderThatMayNotWait) {
  ASSERT_NO_FATAL_FAILURE(QueueOperationBehindIntent());
  Lock reader_lock = CreateKeyLock({"k/3", "schema"});
  reader_lock.mutable_scope()->add_shared_names("schema");
  Lock writer_lock = CreateKeyLock({"other/1", "schema"});
  writer_lock.set_waits(true);
  const auto reader = SpawnFuture(leader_->tasks(), SendLock("a", 3, reader_lock));
  const auto writer = SpawnFuture(leader_->tasks(), SendLock("a", 5, writer_lock));
  cluster_.scheduler().RunFor(10ms);
  ASSERT_TRUE(reader.IsReady());
  ASSERT_TRUE(reader.Get().ok());
  EXPECT_EQ(reader.Get()->code(), pb::Reply::OK);
  EXPECT_FALSE(writer.IsReady());
}

// Tries with exclusive key locks can keep that key reserved, and the record queued, without end.
TEST_F(LockOrderTest, ATryYieldsToAQueuedRecordOnlyAtTheKeysThatItLocks) {
  ASSERT_NO_FATAL_FAILURE(QueueOperationBehindIntent());
  const auto get_code = [&](uint64_t try_id, const Lock& lock) {
    const Result<pb::Reply> reply = leader_->Run(SendLock("a", try_id, lock));
    return reply.ok() ? reply->code() : pb::Reply::FAILED;
  };
  Lock removal = CreateKeyLock({"k/removed"});
  removal.set_key_mode(pb::ShardRequest::NO_KEYS);
  EXPECT_EQ(get_code(3, removal), pb::Reply::OK);
  Lock condition = CreateKeyLock({"k/required", "other/1"});
  condition.set_key_mode(pb::ShardRequest::SHARED_KEYS);
  condition.mutable_scope()->add_shared_names("k/required");
  EXPECT_EQ(get_code(5, condition), pb::Reply::OK);
  Lock insert = CreateKeyLock({"k/3"});
  insert.set_key_mode(pb::ShardRequest::SHARED_KEYS);
  EXPECT_EQ(get_code(7, insert), pb::Reply::LOCK_CONFLICT);
}

TEST_F(LockOrderTest, ALockOnNamesDoesNotWaitInOrderForABulkLock) {
  Lock lock = CreateKeyLock({"schema"});
  lock.set_mode(pb::ShardRequest::BULK);
  ASSERT_TRUE(leader_->Run(SendLock("b", 1, lock)).ok());
  lock.set_mode(pb::ShardRequest::NAMES);
  lock.set_waits_for_keys(true);
  const Result<pb::Reply> reply = leader_->Run(SendLock("b", 3, lock));
  ASSERT_TRUE(reply.ok()) << reply.status().message();
  EXPECT_EQ(reply->code(), pb::Reply::LOCK_CONFLICT);
}

TEST_F(LockOrderTest, ConcurrentSnapshotsOfTwoTablesAllCommit) {
  RunClients(8, [](const std::string& suffix) {
    return Transaction{{Snapshot{"a", "a_" + suffix}, Snapshot{"b", "b_" + suffix}}};
  });
}

TEST_F(LockOrderTest, ConcurrentSnapshotsOfBusyTablesStarveNoWrite) {
  const BackgroundLoad load(*leader_, "a");
  RunClients(16, [](const std::string& suffix) {
    return Transaction{{Snapshot{"a", "a_" + suffix}, Snapshot{"b", "b_" + suffix}}};
  });
  EXPECT_GT(cluster_.GetCounters()["shard.briefly_locked_snapshots"], 16);
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_LT(load.max_latency(), 1500ms);
  RecordProperty("max_latency_ms", static_cast<int>(load.max_latency() / 1ms));
}

TEST_F(LockOrderTest, ConcurrentChangesOfTwoNamesAllCommit) {
  RunClients(16, [](const std::string& suffix) {
    Transaction transaction{{Put{.namespace_name = "0", .name = suffix, .is_empty = true}}};
    for (const char* table : {"a", "b"}) {
      transaction.mutations.emplace_back(Rename{table, "schema", "moved"});
      transaction.mutations.emplace_back(Rename{table, "moved", "schema"});
    }
    return transaction;
  });
}

}  // namespace
}  // namespace deed
