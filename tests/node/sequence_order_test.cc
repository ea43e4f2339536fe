// The sequences of all shard keys agree on one commit order (S142), on virtual time.
#include <algorithm>
#include <random>

#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

// Each insert binds a name in one partition of two tables that have different leaders.
class SequenceOrderTest : public ::testing::Test {
 protected:
  SequenceOrderTest() {
    cluster_.default_config().options.max_shard_count = 1;
    cluster_.default_config().tuning.placement.min_tenure = 60min;
    for (const char* name : {"events", "totals"}) {
      nodes_.push_back(&cluster_.StartNode(name));
      EXPECT_THAT(Commit(*nodes_.back(), {{SetProperties{name, {.shard_key_delimiter = "/"}}}}),
                  IsCommitted());
    }
    // These homes sort first, so both nodes coordinate inserts.
    for (size_t index = 0; index < nodes_.size(); ++index) {
      EXPECT_THAT(Publish(*nodes_[index], GetHome(index), "first"), IsCommitted());
    }
    cluster_.network().SetOptions({.min_latency = 200us, .max_latency = 1ms});
  }

  static std::string GetHome(size_t index) { return fmt::format("blocks{}", index % 2); }

  Put CreateNewPut(std::string namespace_name) {
    return {.namespace_name = std::move(namespace_name),
            .name = fmt::format("202701/{}", part_count_++),
            .is_empty = true};
  }

  Task<> RunInserts(size_t client_index, TimePoint end_time) {
    while (cluster_.scheduler().GetTime() < end_time) {
      Transaction insert{
          {CreateNewPut("events"), CreateNewPut("totals"), CreateNewPut(GetHome(client_index))}};
      const Outcome outcome =
          ExpectOutcome(co_await nodes_[client_index % 2]->core().Commit(std::move(insert)));
      EXPECT_THAT(outcome, IsCommitted());
      if (outcome.kind == OutcomeKind::kCommitted) {
        sequences_.emplace_back(outcome.parts.at(0).sequence, outcome.parts.at(1).sequence);
      }
    }
  }

  void StartClients(size_t count, Duration duration) {
    for (size_t index = 0; index < count; ++index) {
      nodes_[index % 2]->tasks().Spawn(
          RunInserts(index, cluster_.scheduler().GetTime() + duration));
    }
  }

  void ExpectOneOrder() {
    cluster_.scheduler().RunFor(40s);
    std::ranges::sort(sequences_);
    EXPECT_TRUE(std::ranges::is_sorted(sequences_, {}, &std::pair<uint64_t, uint64_t>::second));
  }

  std::vector<std::pair<uint64_t, uint64_t>> sequences_;
  size_t part_count_ = 0;
  sim::Cluster cluster_{{.latency = kS3Latency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(SequenceOrderTest, ConcurrentInsertsHaveOneOrderInTwoTables) {
  StartClients(8, 10s);
  ExpectOneOrder();
  // Inserts that held their keys until their resolution would take over 150 ms each.
  EXPECT_GT(sequences_.size(), 100);
  RecordProperty("insert_count", static_cast<int>(sequences_.size()));
}

TEST_F(SequenceOrderTest, ManyInsertsIntoOnePartitionAllCommit) {
  StartClients(200, 5s);
  ExpectOneOrder();
  EXPECT_GT(sequences_.size(), 800);
  RecordProperty("insert_count", static_cast<int>(sequences_.size()));
}

TEST_F(SequenceOrderTest, InsertsIntoTwoTablesStarveNoSingleRecord) {
  StartClients(50, 15s);
  cluster_.scheduler().RunFor(1s);
  for (size_t count = 0; count < 6; ++count) {
    const char* name = count % 2 == 0 ? "events" : "totals";
    EXPECT_THAT(Commit(*nodes_[0], {.mutations = {CreateNewPut(name)}, .timeout = 2s}),
                IsCommitted());
  }
  ExpectOneOrder();
}

// Each table has its own leader.
class KeyQueueTest : public ::testing::Test {
 protected:
  static constexpr size_t kTableCount = 4;

  KeyQueueTest() {
    cluster_.default_config().options.max_shard_count = 1;
    cluster_.default_config().tuning.placement.min_tenure = 60min;
    for (size_t index = 0; index < kTableCount; ++index) {
      nodes_.push_back(&cluster_.StartNode(GetTable(index)));
      EXPECT_THAT(
          Commit(*nodes_.back(), {{SetProperties{GetTable(index), {.shard_key_delimiter = "/"}}}}),
          IsCommitted());
    }
    cluster_.network().SetOptions({.min_latency = 200us, .max_latency = 1ms});
  }

  static std::string GetTable(size_t index) { return fmt::format("table{}", index % kTableCount); }

  Put CreatePartitionPut(size_t table_index, size_t partition) {
    return {.namespace_name = GetTable(table_index),
            .name = fmt::format("{}/{}", partition, part_count_++),
            .is_empty = true};
  }

  // Each insert binds a name in a random partition of `table_count` tables.
  Task<> RunInserts(size_t table_count, size_t partition_count, TimePoint end_time) {
    while (cluster_.scheduler().GetTime() < end_time) {
      Transaction insert;
      for (size_t offset = 0, first_index = random_(); offset < table_count; ++offset) {
        insert.mutations.emplace_back(
            CreatePartitionPut(first_index + offset, random_() % partition_count));
      }
      const TimePoint start_time = cluster_.scheduler().GetTime();
      EXPECT_THAT(
          ExpectOutcome(co_await nodes_[random_() % kTableCount]->core().Commit(std::move(insert))),
          IsCommitted());
      max_latency_ = std::max<Duration>(max_latency_, cluster_.scheduler().GetTime() - start_time);
    }
  }

  void StartClients(size_t count, size_t table_count, size_t partition_count) {
    for (size_t index = 0; index < count; ++index) {
      nodes_[0]->tasks().Spawn(
          RunInserts(table_count, partition_count, cluster_.scheduler().GetTime() + 8s));
    }
  }

  std::mt19937 random_;
  size_t part_count_ = 0;
  Duration max_latency_ = {};
  sim::Cluster cluster_{{.latency = kS3Latency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(KeyQueueTest, NoInsertStarvesBesideInsertsIntoSeveralTables) {
  StartClients(/*count=*/128, /*table_count=*/3, /*partition_count=*/4);
  StartClients(/*count=*/8, /*table_count=*/1, /*partition_count=*/4);
  cluster_.scheduler().RunFor(40s);
  EXPECT_LT(max_latency_, 3s);
  RecordProperty("max_latency_ms", static_cast<int>(max_latency_ / 1ms));
}

// The parameter is the table of the source. One that held the key during the proof of its source
// would leave the key about 15 transactions a second.
class KeyQueueCloneTest : public KeyQueueTest, public ::testing::WithParamInterface<size_t> {
 protected:
  // The source is locked only in a table that the transaction mutates. This name has no key.
  Put CreateSourceTablePut() {
    return {.namespace_name = GetTable(GetParam()),
            .name = std::to_string(part_count_++),
            .is_empty = true};
  }

  Task<> RunClones(size_t client_index, TimePoint end_time) {
    while (cluster_.scheduler().GetTime() < end_time) {
      Transaction transaction{
          .mutations = {CreatePartitionPut(client_index % 2, /*partition=*/client_index),
                        CreateSourceTablePut(),
                        Clone{GetTable(GetParam()), "source", CreatePartitionPut(3, 0).name,
                              GetTable(3)}},
          .timeout = 4s};
      EXPECT_THAT(
          ExpectOutcome(co_await nodes_[client_index % 2]->core().Commit(std::move(transaction))),
          IsCommitted());
      ++commit_count_;
    }
  }

  void StartClones(size_t client_count) {
    ASSERT_THAT(Publish(*nodes_[GetParam()], GetTable(GetParam()), "source"), IsCommitted());
    for (size_t index = 0; index < client_count; ++index) {
      nodes_[0]->tasks().Spawn(RunClones(index, cluster_.scheduler().GetTime() + 6s));
    }
  }

  size_t commit_count_ = 0;
};

TEST_P(KeyQueueCloneTest, NoProofOfASourceDelaysTheQueueOfAKey) {
  StartClones(/*client_count=*/100);
  cluster_.scheduler().RunFor(15s);
  EXPECT_GT(commit_count_, 500);
  RecordProperty("commit_count", static_cast<int>(commit_count_));
}

TEST_P(KeyQueueCloneTest, ASourceThatHasChangedSinceItsProofIsProvenAgain) {
  ASSERT_THAT(Publish(*nodes_[GetParam()], GetTable(GetParam()), "replaced"), IsCommitted());
  StartClients(/*count=*/200, /*table_count=*/4, /*partition_count=*/1);
  cluster_.scheduler().RunFor(2s);
  const auto clone = SpawnFuture(
      nodes_[0]->tasks(),
      nodes_[0]->core().Commit({{CreatePartitionPut(0, 0), CreateSourceTablePut(),
                                 Clone{GetTable(GetParam()), "replaced", "0/copy", GetTable(3)}}}));
  for (int count = 0; cluster_.GetCounters()["shard.proofs_before_keys"] == 0; ++count) {
    ASSERT_LT(count, 1000);
    cluster_.scheduler().RunFor(1ms);
  }
  cluster_.scheduler().RunFor(5ms);
  Put put = CreatePut(*nodes_[GetParam()], GetTable(GetParam()), "replaced", "new");
  put.overwrite = true;
  ASSERT_THAT(Commit(*nodes_[GetParam()], {{std::move(put)}}), IsCommitted());
  cluster_.scheduler().RunFor(20s);
  ASSERT_TRUE(clone.IsReady());
  EXPECT_THAT(ExpectOutcome(clone.Get()), IsCommitted());
  EXPECT_EQ(cluster_.GetCounters()["shard.outdated_proofs"], 1);
  EXPECT_EQ(nodes_[0]->Run(nodes_[0]->Fetch({GetTable(3), "0/copy"}))->at("data.bin"), "new");
}

INSTANTIATE_TEST_SUITE_P(Sources, KeyQueueCloneTest, ::testing::Values(2, 3));

TEST_F(KeyQueueTest, ALongQueueFailsNoPublicationOfACut) {
  cluster_.network().SetOptions({.min_latency = 1ms, .max_latency = 2ms});
  for (size_t index = 0; index < 300; ++index) {
    nodes_[0]->tasks().Spawn(
        RunInserts(/*table_count=*/2, /*partition_count=*/1, cluster_.scheduler().GetTime() + 20s));
  }
  cluster_.scheduler().RunFor(40s);
  EXPECT_GT(cluster_.GetCounters()["shard.published_cuts"], 0);
  EXPECT_EQ(cluster_.GetCounters()["shard.failed_publications"], 0);
}

TEST_F(KeyQueueTest, AnInsertIntoAllPartitionsDoesNotStarve) {
  constexpr size_t kPartitionCount = 16;
  StartClients(/*count=*/64, /*table_count=*/2, kPartitionCount);
  cluster_.scheduler().RunFor(2s);
  Transaction insert{.timeout = 3s};
  for (size_t index = 0; index < kTableCount * kPartitionCount; ++index) {
    insert.mutations.emplace_back(CreatePartitionPut(index, index / kTableCount));
  }
  EXPECT_THAT(Commit(*nodes_[0], std::move(insert)), IsCommitted());
  cluster_.scheduler().RunFor(40s);
}

}  // namespace
}  // namespace deed
