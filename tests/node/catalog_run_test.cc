// Tables whose parts are in catalog runs (S113 to S117), on virtual time.
#include "base/name_hash.h"
#include "leader/catalog_maintainer.h"
#include "node/node_components.h"
#include "repack/shard_scan.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;

constexpr size_t kStoredPartCount = 3000;

class CatalogRunTest : public ::testing::Test {
 protected:
  CatalogRunTest() {
    sim::NodeConfig& config = cluster_.default_config();
    config.tuning.leader.catalog.flush_bytes = size_t{32} << 10;
    config.tuning.leader.catalog.runs = {.block_bytes = 2048, .run_bytes = size_t{16} << 10};
    config.options.max_shard_count = 3;
    config.options.split_load = 50;
    config.options.join_delay = 60s;
    config.tuning.unload.idle_timeout = 60min;  // Only shards with a leader are joined.
    config.options.collector.retention = 30s;
    for (const char* server_id : {"first", "second", "third"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
    EXPECT_THAT(Publish(*nodes_[0], "table", GetName(0)), IsCommitted());
    for (size_t first = 1; first <= 20; ++first) {  // The names of all tiers interleave.
      Transaction clones;
      for (size_t index = first; index < kStoredPartCount; index += 20) {
        clones.mutations.emplace_back(
            Clone{.namespace_name = "table", .name = GetName(0), .to_name = GetName(index)});
      }
      EXPECT_THAT(Commit(*nodes_[0], std::move(clones)), IsCommitted());
      RunFor(500ms);
    }
    for (size_t index = 0; index < kStoredPartCount; ++index) {
      names_.push_back(GetName(index));
    }
  }

  static std::string GetName(size_t index) { return fmt::format("part_{:04}", index); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters().at(name); }

  const PartTable& GetFirstTable() {
    return nodes_[0]->core().components().own_log.Find(ShardId("table"))->state().part_table();
  }

  static Result<std::vector<std::string>> ListParts(sim::SimNode& node, std::string revision = {}) {
    ListOptions options{.prefix = "part_", .limit = 700};
    options.revision = std::move(revision);
    std::vector<std::string> names;
    do {
      DEED_ASSIGN_OR_RETURN(
          const PartPage page,
          node.Run(node.core().ListParts("table", options, node.runtime().GetTime() + 30s)));
      std::ranges::transform(page.parts, std::back_inserter(names), &PartInfo::name);
      options.page_token = page.next_page_token;
      options.revision.clear();
    } while (!options.page_token.empty());
    return names;
  }

  void SplitTable() {
    const BackgroundLoad load(*nodes_[1], "table");
    RunFor(8s);
    EXPECT_GT(GetCounter("shard.splits"), 0);
    EXPECT_EQ(load.failed_count(), 0);
  }

  void DeleteCopies(int copy_index) {
    for (const CatalogRunPointer& run : GetFirstTable().runs().GetRuns()) {
      ASSERT_TRUE(cluster_.server().objects().Delete(GetCopyKey(*run, copy_index)).ok());
    }
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
  std::vector<std::string> names_;
};

TEST_F(CatalogRunTest, LeaderKeepsFewPartsAndFewTiers) {
  EXPECT_LT(GetFirstTable().flushable_bytes(), size_t{32} << 10);
  EXPECT_GE(GetCounter("catalog.flushes"), 20);
  EXPECT_LT(GetFirstTable().runs().tiers().size(), 8);
  EXPECT_EQ(GetFirstTable().GetUsage().bound_count, kStoredPartCount);
  EXPECT_EQ(*ListParts(*nodes_[1]), names_);
}

TEST_F(CatalogRunTest, NewNamesAndMergesOfRecentPartsReadNoRun) {
  for (size_t index = 0; index < 50; ++index) {
    EXPECT_THAT(Commit(*nodes_[0], {{CreatePut(*nodes_[0], "table", GetName(index * 50) + "_1"),
                                     Remove{"table", GetName(index * 50)}}}),
                IsCommitted());
  }
  EXPECT_EQ(GetCounter("catalog.reads"), 0);
}

TEST_F(CatalogRunTest, SuccessorInheritsTheRunsAndReadsOneBlockForAColdName) {
  const uint64_t written_bytes = GetCounter("catalog.written_bytes");
  cluster_.CrashNode(*nodes_[0]);
  EXPECT_THAT(Publish(*nodes_[1], "table", GetName(8)), IsRefused(Reason::kAlreadyExists));
  RunFor(5s);
  const uint64_t read_count = GetCounter("catalog.reads");
  EXPECT_THAT(Commit(*nodes_[1], {{Remove{"table", GetName(2000)}}}), IsCommitted());
  EXPECT_EQ(GetCounter("catalog.reads"), read_count + 1);
  EXPECT_EQ(GetCounter("catalog.written_bytes"), written_bytes);
  std::erase(names_, GetName(2000));
  EXPECT_EQ(*ListParts(*nodes_[2]), names_);
}

TEST_F(CatalogRunTest, WritersOfTheLargestShardWaitForASlowFlush) {
  CatalogTuning& tuning = cluster_.default_config().tuning.leader.catalog;
  tuning.max_resident_bytes = tuning.max_flush_bytes = tuning.flush_bytes;
  cluster_.default_config().tuning.placement.min_tenure = 60min;
  sim::SimNode& node = cluster_.StartNode("fourth");
  ASSERT_THAT(Publish(node, "small", "first"), IsCommitted());
  ASSERT_THAT(Publish(node, "large", "first"), IsCommitted());
  cluster_.server().SetFaults({{.key_prefix = "packs/", .latency_multiplier = 100}});
  const SessionPointer session = node.core().components().own_log.GetSession();
  for (size_t batch_index = 0; batch_index < 40; ++batch_index) {
    Transaction clones;
    for (size_t index = 0; index < 50; ++index) {
      clones.mutations.emplace_back(Clone{.namespace_name = "large",
                                          .name = "first",
                                          .to_name = GetName(50 * batch_index + index)});
    }
    ASSERT_THAT(Commit(node, std::move(clones)), IsCommitted());
    ASSERT_LT(session->flushable_bytes(), 4 * tuning.flush_bytes);
    const TimePoint start_time = node.runtime().GetTime();
    ASSERT_THAT(Publish(node, "small", GetName(batch_index)), IsCommitted());
    EXPECT_LT(node.runtime().GetTime() - start_time, 100ms);
  }
  EXPECT_GT(GetCounter("catalog.waits_for_flush"), 0);
}

TEST_F(CatalogRunTest, IdleTableIsUnloadedAlthoughItsRunsExceedTheLimitOfAMarker) {
  cluster_.default_config().tuning.unload = {.idle_timeout = 20s, .max_state_bytes = 100'000};
  for (sim::SimNode* node : nodes_) {
    cluster_.CloseNode(*node);
  }
  sim::SimNode& node = cluster_.StartNode("fourth");
  ASSERT_THAT(Publish(node, "table", "last"), IsCommitted());
  const ShardLeaderPointer shard = node.core().components().own_log.Find(ShardId("table"));
  ASSERT_GT(GetRunBytes(shard->state().part_table()) + shard->state().EstimateEncodedBytes(),
            100'000);
  RunFor(2min);
  EXPECT_GT(GetCounter("node.shards_unloaded"), 0);
  EXPECT_THAT(node.core().GetStatus().led_namespaces, ElementsAre());
  EXPECT_EQ(*ListParts(node), names_);
}

TEST_F(CatalogRunTest, SecondCopyReplacesALostPack) {
  DeleteCopies(0);
  cluster_.CrashNode(*nodes_[0]);
  EXPECT_EQ(*ListParts(*nodes_[1]), names_);
  EXPECT_GT(GetCounter("catalog.second_copy_reads"), 0);
}

TEST_F(CatalogRunTest, LostRunIsAnErrorAndNotAnAbsentName) {
  DeleteCopies(0);
  DeleteCopies(1);
  cluster_.CrashNode(*nodes_[0]);
  const Result<Outcome> outcome =
      nodes_[1]->Run(nodes_[1]->core().Commit({{CreatePut(*nodes_[1], "table", GetName(8))}}));
  EXPECT_TRUE(!outcome.ok() || outcome->kind == OutcomeKind::kUnresolved);
  EXPECT_EQ(ListParts(*nodes_[1]).code(), StatusCode::kCorrupt);
  EXPECT_EQ(nodes_[2]->Run(nodes_[2]->core().Resolve({"table", GetName(8)})).code(),
            StatusCode::kCorrupt);
}

TEST_F(CatalogRunTest, SplitAndJoinKeepAllNamesAndEarlierRevisions) {
  const std::string revision =
      nodes_[2]->Run(nodes_[2]->core().ListParts("table", {.limit = 1}, kNoDeadline))->revision;
  SplitTable();
  ASSERT_THAT(Commit(*nodes_[1], {{Remove{"table", GetName(5)}}}), IsCommitted());
  EXPECT_EQ(*ListParts(*nodes_[2], revision), names_);
  RunFor(200s);
  EXPECT_GT(GetCounter("shard.joins"), 0);
  EXPECT_EQ(ListParts(*nodes_[2], revision).code(), StatusCode::kExpired);
  std::erase(names_, GetName(5));
  EXPECT_EQ(*ListParts(*nodes_[2]), names_);
  EXPECT_THAT(Publish(*nodes_[2], "table", GetName(6)), IsRefused(Reason::kAlreadyExists));
}

TEST_F(CatalogRunTest, PagesOfASplitTableAreCompleteIfOneShardHasMoreThanItsShare) {
  SplitTable();
  EXPECT_EQ(*ListParts(*nodes_[2]), names_);
  EXPECT_EQ(GetCounter("node.uneven_listing_pages"), 0);

  Transaction clones;
  for (size_t index = 0; clones.mutations.size() < 1000; ++index) {
    const std::string name = fmt::format("{}_{:05}", GetName(100), index);
    if (HashShardKey(name, "") < UINT32_MAX / 4) {
      clones.mutations.emplace_back(
          Clone{.namespace_name = "table", .name = GetName(0), .to_name = name});
      names_.push_back(name);
    }
  }
  ASSERT_THAT(Commit(*nodes_[0], std::move(clones)), IsCommitted());
  std::ranges::sort(names_);
  EXPECT_EQ(*ListParts(*nodes_[2]), names_);
  EXPECT_GT(GetCounter("node.uneven_listing_pages"), 0);
}

TEST_F(CatalogRunTest, RevisionBeforeASplitExpiresWithTheFormerRunsAlthoughNoPartIsRemoved) {
  sim::SimNode& node = *nodes_[2];
  const std::string revision =
      node.Run(node.core().ListParts("table", {.limit = 1}, kNoDeadline))->revision;
  SplitTable();
  RunFor(15s);
  EXPECT_EQ(*ListParts(node, revision), names_);
  EXPECT_EQ(GetCounter("catalog.expired_former_runs"), 0);
  RunFor(30s);
  EXPECT_GT(GetCounter("catalog.expired_former_runs"), 0);
  EXPECT_EQ(ListParts(node, revision).code(), StatusCode::kExpired);
  EXPECT_EQ(*ListParts(node), names_);
}

TEST_F(CatalogRunTest, ViewKeepsThePartsThatAnotherShardRemoves) {
  sim::SimNode& node = *nodes_[2];
  const std::string version = node.Run(node.core().Resolve({"table", GetName(9)}))->info.version;
  const View view = *node.Run(node.core().OpenView({"table", 10min}));
  SplitTable();
  EXPECT_LT(GetCounter("view.retained_parts"), kStoredPartCount / 10);
  ASSERT_THAT(Commit(node, {{Drop{"table", "", /*is_permanent=*/true}}}), IsCommitted());
  RunFor(300s);
  EXPECT_EQ(*ListParts(node, view.revision), names_);
  EXPECT_EQ(node.Run(node.Fetch({"table", GetName(9), version}))->at("data.bin"), "content");
  ASSERT_TRUE(node.Run(node.core().ReleaseView({"table", view.id})).ok());
  RunFor(30s);
  EXPECT_EQ(GetCounter("view.swept_parts"), GetCounter("view.retained_parts"));
}

TEST_F(CatalogRunTest, DropOfASplitTableIsDeferred) {
  SplitTable();
  ASSERT_THAT(Commit(*nodes_[2], {{Drop{"table", "part_"}}}), IsCommitted());
  ASSERT_THAT(Publish(*nodes_[2], "table", GetName(2999)), IsCommitted());
  EXPECT_THAT(*ListParts(*nodes_[1]), ElementsAre(GetName(2999)));
  RunFor(20s);
  EXPECT_GT(GetCounter("node.parts_purged"), kStoredPartCount / 4);
  EXPECT_THAT(*ListParts(*nodes_[1]), ElementsAre(GetName(2999)));
}

TEST_F(CatalogRunTest, SnapshotCopiesTheStoredParts) {
  cluster_.CrashNode(*nodes_[0]);
  for (sim::SimNode* node : {nodes_[1], nodes_[2]}) {
    const std::string target = "copy_" + node->config().options.server_id;
    ASSERT_THAT(Commit(*node, {{Snapshot{"table", target}}}), IsCommitted());
    EXPECT_EQ(ListNames(*node, target), names_);
  }
}

// The first 1,200 names are removed, except for every 100th.
class ExcisionTest : public CatalogRunTest {
 protected:
  // Returns the new leader of the table.
  sim::SimNode& ReplaceNodes(uint64_t min_excised_count) {
    sim::NodeConfig& config = cluster_.default_config();
    config.tuning.leader.catalog.compaction.min_excised_count = min_excised_count;
    config.tuning.routing.max_skipped_part_count = 50;
    for (sim::SimNode* node : nodes_) {
      cluster_.CloseNode(*node);
    }
    nodes_ = {&cluster_.StartNode(fmt::format("leader{}", min_excised_count))};
    EXPECT_THAT(Publish(*nodes_[0], "table", fmt::format("z{}", min_excised_count)), IsCommitted());
    return *nodes_[0];
  }

  void RemoveFirstParts() {
    Transaction removals;
    for (size_t index = 0; index < 1200; ++index) {
      if (index % 100 != 99) {
        removals.mutations.emplace_back(Remove{"table", GetName(index)});
        std::erase(names_, GetName(index));
      }
    }
    ASSERT_THAT(Commit(*nodes_[0], std::move(removals)), IsCommitted());
    RunFor(10s);
    ASSERT_TRUE(GetFirstTable().shadows().empty());
  }

  // Returns the number of further scans that the listing has needed.
  uint64_t ListAllParts() {
    const uint64_t scan_count = GetCounter("node.listing_scans_continued");
    EXPECT_EQ(*ListParts(*nodes_[0]), names_);
    return GetCounter("node.listing_scans_continued") - scan_count;
  }
};

TEST_F(ExcisionTest, TheFirstListingAfterARetentionSkipsNoName) {
  sim::SimNode& node = ReplaceNodes(/*min_excised_count=*/50);
  const std::string revision = node.Run(node.core().ListParts("table", {}, kNoDeadline))->revision;
  const std::vector<std::string> earlier_names = names_;
  RemoveFirstParts();
  EXPECT_EQ(GetCounter("catalog.excised_names"), 1188);
  EXPECT_EQ(ListAllParts(), 0);
  EXPECT_EQ(*ListParts(node, revision), earlier_names);
  EXPECT_THAT(Publish(node, "table", GetName(5)), IsCommitted());
  EXPECT_THAT(Publish(node, "table", GetName(99)), IsRefused(Reason::kAlreadyExists));
}

TEST_F(ExcisionTest, AListingFindsARangeThatNoFlushHasReported) {
  ReplaceNodes(/*min_excised_count=*/10'000);
  RemoveFirstParts();
  ReplaceNodes(/*min_excised_count=*/50);
  EXPECT_GT(ListAllParts(), 0);
  RunFor(10s);
  EXPECT_EQ(GetCounter("catalog.excised_names"), 1188);
  EXPECT_EQ(ListAllParts(), 0);
}

}  // namespace
}  // namespace deed
