// The shards, the drops and the manifests of a leader stay within its limits, on virtual time.
#include <functional>
#include <set>

#include "node/node_components.h"
#include "service/restore.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::SizeIs;

class ShardBudgetTest : public ::testing::Test {
 protected:
  static constexpr size_t kMaxShardCount = 20;
  static constexpr size_t kMaxDropCount = 40;

  ShardBudgetTest() {
    LeaderTuning& tuning = cluster_.default_config().tuning.leader;
    tuning.max_shard_count = kMaxShardCount;
    tuning.max_drop_count = kMaxDropCount;
  }

  static size_t CountShards(sim::SimNode& node) {
    return node.core().components().own_log.GetSession()->shards().size();
  }

  // Publishes a part with a new prefix, and drops that prefix.
  Result<Outcome> DropPartition(sim::SimNode& node, const std::string& table,
                                bool is_permanent = false) {
    const std::string prefix = fmt::format("{}/", ++partition_count_);
    EXPECT_THAT(Publish(node, table, prefix + "part"), IsCommitted());
    cluster_.scheduler().RunFor(250ms);
    return node.Run(node.core().Commit({{Drop{table, prefix, is_permanent}}}));
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  int partition_count_ = 0;
};

TEST_F(ShardBudgetTest, NewTablesDisplaceTheLeastRecentlyUsedOnes) {
  sim::SimNode& node = cluster_.StartNode("node");
  const BackgroundLoad load(node, "busy");
  for (int table = 0; table < 100; ++table) {
    ASSERT_THAT(Publish(node, fmt::format("table-{}", table), "part"), IsCommitted());
    ASSERT_LE(CountShards(node), kMaxShardCount);
  }
  EXPECT_EQ(node.core().components().own_log.Find(ShardId("busy"))->term(), 1);
  EXPECT_EQ(load.failed_count(), 0);
  EXPECT_THAT(ListNames(node, "table-0"), ElementsAre("part"));
}

TEST_F(ShardBudgetTest, TransactionOfALoadedHomeWaitsForItsNewTable) {
  sim::SimNode& node = cluster_.StartNode("node");
  for (int table = 0; table < 100; ++table) {
    const std::string name = fmt::format("table-{}", table);
    ASSERT_THAT(Commit(node, {{CreatePut(node, "home", name), CreatePut(node, name, "part")}}),
                IsCommitted());
    ASSERT_LE(CountShards(node), kMaxShardCount);
  }
}

TEST_F(ShardBudgetTest, TablesThatCannotBeUnloadedBlockNoNewOne) {
  sim::SimNode& node = cluster_.StartNode("node");
  for (size_t table = 0; table < 2 * kMaxShardCount; ++table) {
    Put put = CreatePut(node, fmt::format("table-{}", table), "part");
    put.ttl = 10min;
    ASSERT_THAT(Commit(node, {{std::move(put)}}), IsCommitted());
  }
  EXPECT_EQ(CountShards(node), 2 * kMaxShardCount);
}

TEST_F(ShardBudgetTest, BusyTableAtTheLimitAcceptsOnlyPermanentDrops) {
  sim::SimNode& node = cluster_.StartNode("node");
  for (size_t index = 0; index < kMaxDropCount; ++index) {
    ASSERT_THAT(ExpectOutcome(DropPartition(node, "t")), IsCommitted());
  }
  const Result<Outcome> outcome = DropPartition(node, "t");
  EXPECT_THAT(outcome.ok() ? outcome->message : outcome.status().message(),
              HasSubstr("make the drop permanent"));
  EXPECT_THAT(ExpectOutcome(DropPartition(node, "t", /*is_permanent=*/true)), IsCommitted());
  EXPECT_THAT(node.Run(node.core().ListViews("t", kNoDeadline))->drops, SizeIs(kMaxDropCount));
}

TEST_F(ShardBudgetTest, LimitOfDropsAppliesToTheTransactionsOfAnotherHome) {
  sim::SimNode& node = cluster_.StartNode("node");
  sim::SimNode& home = cluster_.StartNode("home");
  ASSERT_THAT(Publish(home, "home", "first"), IsCommitted());
  const BackgroundLoad load(node, "t");
  for (size_t index = 0; index < kMaxDropCount; ++index) {
    ASSERT_THAT(ExpectOutcome(DropPartition(node, "t")), IsCommitted());
  }
  ASSERT_THAT(Publish(node, "t", "last/part"), IsCommitted());
  cluster_.scheduler().RunFor(1s);
  const Result<Outcome> outcome =
      home.Run(home.core().Commit({{CreatePut(home, "home", "second"), Drop{"t", "last/"}}}));
  EXPECT_EQ(ExpectOutcome(outcome).kind, OutcomeKind::kUnresolved);
  EXPECT_THAT(Commit(home, {{CreatePut(home, "home", "second"), Drop{"t", "last/", true}}}),
              IsCommitted());
  EXPECT_THAT(node.Run(node.core().ListViews("t", kNoDeadline))->drops, SizeIs(kMaxDropCount));
}

TEST_F(ShardBudgetTest, DropsOfIdleTablesAreUnloadedAndCanBeUndone) {
  sim::SimNode& node = cluster_.StartNode("node");
  for (int index = 0; index < 100; ++index) {
    ASSERT_THAT(ExpectOutcome(DropPartition(node, fmt::format("table-{}", index / 20))),
                IsCommitted());
  }
  EXPECT_LE(CountShards(node), 2);
  EXPECT_THAT(node.Run(node.core().ListViews("table-0", kNoDeadline))->drops, SizeIs(20));
}

class SourceManifestTest : public ::testing::Test {
 protected:
  static constexpr int kPartCount = 600;  // Of 10 KB each.

  // A transaction may copy 1 MB of manifests.
  sim::SimNode& StartLimitedNode() {
    LeaderTuning& tuning = cluster_.default_config().tuning.leader;
    tuning.max_snapshot_memory_bytes = 5'000'000;
    tuning.limits_source_manifests = true;
    return cluster_.StartNode("limited");
  }

  static std::string GetName(int index) { return fmt::format("part-{:03}", index); }

  static void FillTable(sim::SimNode& node) {
    for (int index = 0; index < kPartCount; ++index) {
      Put put = CreatePut(node, "t", GetName(index));
      put.attributes["statistics"] = std::string(10'000, 'x');
      ASSERT_THAT(Commit(node, {{std::move(put)}}), IsCommitted());
    }
  }

  static Outcome CommitForEachPart(sim::SimNode& node, int part_count,
                                   const std::function<Mutation(std::string)>& create_mutation) {
    Transaction transaction;
    for (int index = 0; index < part_count; ++index) {
      transaction.mutations.push_back(create_mutation(GetName(index)));
    }
    return Commit(node, std::move(transaction));
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
};

TEST_F(SourceManifestTest, TransactionThatDoesNotFitIsRefused) {
  sim::SimNode& node = StartLimitedNode();
  FillTable(node);
  cluster_.scheduler().RunFor(10s);  // Most parts are flushed.
  const auto rename = [](std::string name) { return Rename{"t", name, "new/" + name}; };
  const auto clone = [](std::string name) { return Clone{"t", name, name, "other"}; };
  const auto remove = [](std::string name) { return Remove{"t", std::move(name)}; };
  for (const int part_count : {120, kPartCount}) {
    EXPECT_THAT(CommitForEachPart(node, part_count, rename), IsRefused(Reason::kMemoryLimit));
    EXPECT_THAT(CommitForEachPart(node, part_count, clone), IsRefused(Reason::kMemoryLimit));
    EXPECT_THAT(CommitForEachPart(node, part_count, remove), IsRefused(Reason::kMemoryLimit));
  }
  EXPECT_THAT(CommitForEachPart(node, 80, clone), IsCommitted());
  EXPECT_THAT(CommitForEachPart(node, 80, rename), IsCommitted());
  EXPECT_THAT(ListNames(node, "t"), SizeIs(kPartCount));
}

// The blocks of these names have 6 MB together, and their manifests 0.5 MB.
TEST_F(SourceManifestTest, OnlyTheManifestsOfScatteredNamesCount) {
  CatalogTuning& catalog = cluster_.default_config().tuning.leader.catalog;
  catalog.flush_bytes = 500'000;
  catalog.cache_bytes = 200'000;
  catalog.runs.block_bytes = 120'000;
  sim::SimNode& node = StartLimitedNode();
  FillTable(node);
  cluster_.scheduler().RunFor(10s);
  Transaction removals;
  Transaction renames;
  std::set<std::string> expected_names;
  for (int index = 0; index < kPartCount; ++index) {
    const std::string name = GetName(index);
    if (index % 12 == 0) {
      removals.mutations.emplace_back(Remove{"t", name});
    } else if (index % 12 == 6) {
      renames.mutations.emplace_back(Rename{"t", name, name + "-new"});
      expected_names.insert(name + "-new");
    } else {
      expected_names.insert(name);
    }
  }
  EXPECT_THAT(Commit(node, removals), IsCommitted());
  Transaction colliding = renames;
  colliding.mutations.emplace_back(Rename{"t", GetName(1), GetName(302)});
  EXPECT_THAT(Commit(node, colliding), IsRefused(Reason::kAlreadyExists));
  EXPECT_THAT(Commit(node, renames), IsCommitted());
  EXPECT_THAT(ListNames(node, "t"), ::testing::ElementsAreArray(expected_names));
}

TEST_F(SourceManifestTest, ReadsFromAnotherLeaderEndAtTheLimit) {
  sim::SimNode& source = cluster_.StartNode("source");
  FillTable(source);
  sim::SimNode& node = StartLimitedNode();
  ASSERT_THAT(Publish(node, "other", "first"), IsCommitted());
  const auto clone = [](std::string name) { return Clone{"t", name, name, "other"}; };
  EXPECT_THAT(CommitForEachPart(node, kPartCount, clone), IsRefused(Reason::kMemoryLimit));
  EXPECT_LT(node.core().GetStatus().counters.at("node.remote_copy_sources"), kPartCount);
  EXPECT_THAT(CommitForEachPart(node, 80, clone), IsCommitted());
}

TEST_F(SourceManifestTest, SnapshotKeepsNoViewOfTheLogOfItsSource) {
  sim::SimNode& source = cluster_.StartNode("source");
  ASSERT_THAT(Publish(source, "t", "part"), IsCommitted());
  sim::SimNode& node = StartLimitedNode();
  ASSERT_THAT(Commit(node, {{Snapshot{"t", "copy"}}}), IsCommitted());
  const LogId log = source.core().components().own_log.GetSession()->log();
  EXPECT_EQ(node.core().components().tails.Get(log)->view(), nullptr);
  EXPECT_THAT(ListNames(node, "copy"), ElementsAre("part"));
}

// The leader of the target may have a lower limit than the home of the restore's transactions.
TEST_F(SourceManifestTest, RestoreDividesLargeManifestsWithoutALimit) {
  sim::SimNode& node = cluster_.StartNode("node");
  FillTable(node);
  const OperationId drop_id = Commit(node, {{Drop{"t"}}}).operation_id;
  const auto stage_part = [](const Part& /*part*/) -> Task<Result<Upload>> {
    co_return Status(StatusCode::kUnavailable, "the restore must clone every part");
  };
  const Result<RestoreProgress> progress = node.Run(
      RestoreParts(node.runtime(), node.core(), stage_part,
                   {.namespace_name = "t", .to_namespace = "t", .before = drop_id}, kNoDeadline));
  ASSERT_EQ(progress.status().message(), "");
  const auto get_operation_id = [&](int index) {
    return node.Run(node.core().Resolve({"t", GetName(index)}))->info.operation_id;
  };
  EXPECT_NE(get_operation_id(0), get_operation_id(kPartCount - 1));
  EXPECT_THAT(ListNames(node, "t"), SizeIs(kPartCount));
}

}  // namespace
}  // namespace deed
