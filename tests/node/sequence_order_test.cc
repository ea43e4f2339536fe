// The sequences of all shard keys agree on one commit order (S142), on virtual time.
#include <algorithm>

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

}  // namespace
}  // namespace deed
