// Without a fault, every call ends while other traffic locks or lists its namespace.
#include <fmt/core.h>

#include <functional>
#include <string>
#include <vector>

#include "cluster_fixture.h"

namespace deed {
namespace {

constexpr size_t kStarvationNodeCount = 4;
constexpr size_t kSourceCount = 8;

struct StarvationTest : testing::Test {
  using Call = std::function<Task<Status>(sim::SimNode&, std::string)>;

  explicit StarvationTest(uint32_t max_shard_count = kStarvationNodeCount) {
    cluster.default_config().options.max_shard_count = max_shard_count;
    cluster.default_config().options.split_load = 50;
    for (size_t index = 0; index < kStarvationNodeCount; ++index) {
      nodes.push_back(&cluster.StartNode(fmt::format("n{}", index)));
    }
    EXPECT_THAT(Publish(*nodes[1], "staging", "schema"), IsCommitted());
    EXPECT_THAT(Publish(*nodes[0], "t", "schema"), IsCommitted());
  }

  void Split() {
    const BackgroundLoad load(*nodes[1], "t");
    cluster.scheduler().RunFor(8s);
    ASSERT_GT(cluster.GetCounters().at("shard.splits"), 0);
  }

  // Starts `call` with a new name at each `interval`, whether or not the earlier ones have ended.
  void StartTraffic(sim::SimNode& node, Duration interval, Call call) {
    node.tasks().Spawn(RunTraffic(node, interval, std::move(call)));
    cluster.scheduler().RunFor(2s);
  }

  Task<> RunTraffic(sim::SimNode& node, Duration interval, Call call) {
    while (true) {
      node.tasks().Spawn(CountCall(call(node, fmt::format("p{}", started_count++))));
      co_await Sleep(node.runtime(), node.runtime().AddJitter(interval));
    }
  }

  Task<> CountCall(Task<Status> call) { ++((co_await call).ok() ? success_count : failure_count); }

  static Task<Status> CommitMutations(sim::SimNode& node, std::vector<Mutation> mutations) {
    DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                             co_await node.core().Commit({std::move(mutations)}));
    co_return outcome.kind == OutcomeKind::kCommitted
        ? Status()
        : Status(StatusCode::kUnavailable, outcome.message);
  }

  static Task<Status> RenameIntoTable(sim::SimNode& node, std::string name) {
    DEED_CO_RETURN_IF_ERROR(co_await CommitMutations(node, {Clone{"staging", "schema", name}}));
    co_return co_await CommitMutations(node, {Rename{"staging", name, name, "t"}});
  }

  // Takes locks in several shards of a split "t".
  static Task<Status> CloneIntoShards(sim::SimNode& node, std::string name) {
    std::vector<Mutation> mutations;
    for (size_t index = 0; index < kSourceCount; ++index) {
      mutations.emplace_back(Clone{"staging", "schema", fmt::format("{}_{}", name, index), "t"});
    }
    return CommitMutations(node, std::move(mutations));
  }

  static Task<Status> OpenView(sim::SimNode& node, std::string /*name*/) {
    co_return (co_await node.core().OpenView({"t", 1s})).status();
  }

  // Expects that `call` succeeds within `limit`, and that the traffic does not fail.
  void ExpectSuccess(sim::SimNode& node, Task<Status> call, Duration limit) {
    const TimePoint start_time = node.runtime().GetTime();
    const Status status = node.Run(std::move(call));
    EXPECT_TRUE(status.ok()) << status.message();
    EXPECT_LE((node.runtime().GetTime() - start_time) / 1ms, limit / 1ms);
    EXPECT_GT(success_count, 0);
    EXPECT_EQ(failure_count, 0);
  }

  void ExpectReadOnlyListing(Duration limit) {
    sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
    const auto list = [&]() -> Task<Status> {
      co_return (co_await reader.core().ListParts("t", {}, reader.runtime().GetTime() + 60s))
          .status();
    };
    ExpectSuccess(reader, list(), limit);
    EXPECT_EQ(cluster.GetCounters().at("shard.failed_publications"), 0);
  }

  size_t started_count = 0;
  size_t success_count = 0;
  size_t failure_count = 0;
  sim::Cluster cluster;
  std::vector<sim::SimNode*> nodes;
};

struct UnsplitStarvationTest : StarvationTest {
  UnsplitStarvationTest() : StarvationTest(/*max_shard_count=*/1) {}
};

TEST_F(StarvationTest, ViewsDoNotStarveWrites) {
  Split();
  for (sim::SimNode* node : nodes) {
    StartTraffic(*node, 40ms, OpenView);
  }
  for (const std::string name : {"a", "b", "c"}) {
    ExpectSuccess(*nodes[2], CommitMutations(*nodes[2], {Clone{"staging", "schema", name, "t"}}),
                  2s);
    ExpectSuccess(*nodes[2], CloneIntoShards(*nodes[2], name), 3s);
  }
}

// The requests of a try then take longer than the gap between two batches of cuts.
TEST_F(StarvationTest, ViewsDoNotStarveATransactionInASlowNetwork) {
  Split();
  for (sim::SimNode* node : nodes) {
    StartTraffic(*node, 40ms, OpenView);
  }
  cluster.network().SetOptions({.min_latency = 1ms, .max_latency = 120ms});
  for (sim::SimNode* node : nodes) {
    ExpectSuccess(*node, CloneIntoShards(*node, "from " + node->address()), 6s);
  }
}

TEST_F(UnsplitStarvationTest, RenamesDoNotStarveADropOrASnapshot) {
  StartTraffic(*nodes[1], 25ms, RenameIntoTable);
  ExpectSuccess(*nodes[0], CommitMutations(*nodes[0], {Drop{"t", "p"}}), 3s);
  ExpectSuccess(*nodes[0], CommitMutations(*nodes[0], {Snapshot{"t", "u"}}), 3s);
}

TEST_F(StarvationTest, InsertsThatRequireOnePartNeitherWaitForEachOtherNorStarveItsUsers) {
  Split();
  StartTraffic(*nodes[2], 10ms, [](sim::SimNode& node, std::string name) {
    return CommitMutations(node, {Clone{"staging", "schema", name, "t"}, Require{"t", "schema"}});
  });
  EXPECT_GT(success_count, started_count / 2);
  const auto resolve = [&]() -> Task<Status> {
    co_return (co_await nodes[3]->core().Resolve({"t", "schema"})).status();
  };
  ExpectSuccess(*nodes[3], resolve(), 500ms);
  Put put = CreatePut(*nodes[3], "t", "schema");
  put.overwrite = true;
  ExpectSuccess(*nodes[3], CommitMutations(*nodes[3], {std::move(put)}), 2s);
}

TEST_F(StarvationTest, RequiresDoNotStarveAWriterOfSeveralRequiredParts) {
  Split();
  ASSERT_TRUE(nodes[2]->Run(CloneIntoShards(*nodes[2], "schema")).ok());
  std::vector<Mutation> replacements;
  for (size_t index = 0; index < kSourceCount; ++index) {
    const std::string required_name = fmt::format("schema_{}", index);
    StartTraffic(*nodes[index % kStarvationNodeCount], 40ms,
                 [=](sim::SimNode& node, std::string name) {
                   return CommitMutations(
                       node, {Clone{"staging", "schema", name}, Require{"t", required_name}});
                 });
    replacements.emplace_back(Clone{.namespace_name = "staging",
                                    .name = "schema",
                                    .to_name = required_name,
                                    .to_namespace = "t",
                                    .overwrite = true});
  }
  ExpectSuccess(*nodes[3], CommitMutations(*nodes[3], std::move(replacements)), 2s);
}

TEST_F(UnsplitStarvationTest, ReadOnlyNodeListsATableThatAlwaysHasIntents) {
  StartTraffic(*nodes[1], 25ms, RenameIntoTable);
  ExpectReadOnlyListing(30s);
}

TEST_F(StarvationTest, ReadOnlyNodeListsASplitTableOnASlowStore) {
  Split();
  cluster.server().SetFaults({{.latency_multiplier = 4}});
  StartTraffic(*nodes[1], 60ms, CloneIntoShards);
  // One interval, one publication, and three tries of the reader, which take 5 s each here.
  ExpectReadOnlyListing(40s);
}

TEST_F(StarvationTest, EachShardStoresOnlyTheBytesOfItsOwnParts) {
  Split();
  Transaction transaction;
  constexpr size_t kPartBytes = 50'000;
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    transaction.mutations.emplace_back(
        CreatePut(*nodes[2], "t", std::string(1, letter), std::string(kPartBytes, letter)));
  }
  size_t written_bytes = 0;
  for (sim::SimNode* node : nodes) {
    node->store().SetInterceptor([&](const sim::StoreEvent& event) {
      written_bytes += event.method == StoreMethod::kPut && !event.is_reply ? event.body_bytes : 0;
      return Duration::zero();
    });
  }
  ASSERT_THAT(Commit(*nodes[2], std::move(transaction)), IsCommitted());
  EXPECT_LT(written_bytes, 2 * 26 * kPartBytes);
  for (sim::SimNode* node : nodes) {
    node->store().SetInterceptor(nullptr);
  }
  for (char letter = 'a'; letter <= 'z'; ++letter) {
    EXPECT_EQ(nodes[3]->Run(nodes[3]->Fetch({"t", std::string(1, letter)}))->at("data.bin"),
              std::string(kPartBytes, letter));
  }
}

}  // namespace
}  // namespace deed
