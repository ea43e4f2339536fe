// What callers see of a namespace that is split and joined (S40-S46), on virtual time.
#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "cluster_fixture.h"
#include "format/shard_name.h"
#include "node/node_components.h"

namespace deed {
namespace {

using testing::ElementsAre;
using testing::IsSupersetOf;

constexpr size_t kShardNodeCount = 4;
constexpr size_t kShardedPartCount = 20;

struct ShardTest : testing::Test {
  explicit ShardTest(size_t flush_bytes = CatalogTuning().flush_bytes) {
    cluster.default_config().tuning.leader.catalog.flush_bytes = flush_bytes;
    cluster.default_config().options.max_shard_count = kShardNodeCount;
    cluster.default_config().options.split_load = 50;
    cluster.default_config().options.join_delay = 60s;
    for (size_t index = 0; index < kShardNodeCount; ++index) {
      nodes.push_back(&cluster.StartNode(fmt::format("n{}", index)));
    }
    for (size_t index = 0; index < kShardedPartCount; ++index) {
      names.push_back(fmt::format("p{:02}", index));
      outcomes.push_back(Publish(*nodes[0], "t", names.back()));
      EXPECT_THAT(outcomes.back(), IsCommitted());
    }
  }

  // Returns the longest latency of a publish meanwhile.
  Duration SplitUnderLoad() {
    const uint64_t split_count = GetCounter("shard.splits");
    const BackgroundLoad load(*nodes[1], "t");
    cluster.scheduler().RunFor(8s);
    EXPECT_GT(GetCounter("shard.splits"), split_count);
    EXPECT_EQ(load.failed_count(), 0);
    return load.max_latency();
  }

  // Returns the number of splits 3 s later.
  uint64_t ProposeSplit(uint32_t shard_number, uint32_t generation, uint32_t shard_count) {
    PeerRequest request = CreateShardRequest(ShardId(GetShardName("t", shard_number)), 0);
    request.message.set_generation(generation);
    request.message.mutable_shard()->mutable_split_proposal()->set_shard_count(shard_count);
    sim::SimNode& node = *nodes[1];
    EXPECT_TRUE(node.Run(node.core().components().shard_caller.Call(request, kNoDeadline)).ok());
    cluster.scheduler().RunFor(3s);
    return GetCounter("shard.splits");
  }

  void WaitForJoin() {
    const uint64_t join_count = GetCounter("shard.joins");
    cluster.scheduler().RunFor(150s);  // A move of the first shard restarts the delay.
    EXPECT_GT(GetCounter("shard.joins"), join_count);
  }

  uint64_t GetCounter(const std::string& name) { return cluster.GetCounters().at(name); }

  static Result<PartPage> ListPage(sim::SimNode& node, ListOptions options) {
    return node.Run(node.core().ListParts("t", std::move(options), node.runtime().GetTime() + 30s));
  }

  // Returns the names from `page` on.
  static std::vector<std::string> ReadPages(sim::SimNode& node, Result<PartPage> page) {
    std::vector<std::string> listed;
    for (; page.ok(); page = ListPage(node, {.limit = 3, .page_token = page->next_page_token})) {
      std::ranges::transform(page->parts, std::back_inserter(listed), &PartInfo::name);
      if (!page->is_truncated) {
        return listed;
      }
    }
    ADD_FAILURE() << page.status().message();
    return listed;
  }

  static std::string ResolveVersion(sim::SimNode& node, const std::string& name,
                                    std::optional<std::string> version = {}) {
    const Result<Part> part = node.Run(node.core().Resolve({"t", name, std::move(version)}));
    return part.ok() ? part->info.version : part.status().message();
  }

  Transaction CreateMerge(sim::SimNode& node, const std::string& output_name) {
    Transaction merge{{CreatePut(node, "t", output_name)}};
    for (size_t index = 0; index < kShardedPartCount; ++index) {
      merge.mutations.emplace_back(Remove{"t", names[index], outcomes[index].parts[0].version});
    }
    return merge;
  }

  sim::Cluster cluster;
  std::vector<sim::SimNode*> nodes;
  std::vector<std::string> names;
  std::vector<Outcome> outcomes;
};

TEST_F(ShardTest, ASplitAndAJoinKeepVersionsAndDelayPublishesBriefly) {
  EXPECT_LT(SplitUnderLoad(), 700ms);
  const std::vector<std::string> split_names = ListNames(*nodes[2], "t");
  EXPECT_THAT(split_names, IsSupersetOf(names));
  EXPECT_EQ(ResolveVersion(*nodes[3], names[7]), outcomes[7].parts[0].version);
  WaitForJoin();
  EXPECT_THAT(ListNames(*nodes[2], "t"), IsSupersetOf(split_names));
  EXPECT_EQ(ResolveVersion(*nodes[3], names[7]), outcomes[7].parts[0].version);
  EXPECT_THAT(Publish(*nodes[3], "t", names[7]), IsRefused(Reason::kAlreadyExists));
}

TEST_F(ShardTest, TheSuccessorRepeatsASplitWithoutMeasuringTheLoadAgain) {
  {
    const BackgroundLoad load(*nodes[1], "t");
    ASSERT_TRUE(
        cluster.scheduler().RunUntil([&] { return GetCounter("shard.planned_steps") > 0; }));
  }
  const auto leader = std::ranges::find_if(nodes, [](sim::SimNode* node) {
    return node->core().components().own_log.Find(ShardId("t")) != nullptr;
  });
  ASSERT_NE(leader, nodes.end());
  cluster.CrashNode(**leader);
  const auto move_count = GetCounter("node.moves");
  cluster.scheduler().RunFor(4s);
  EXPECT_EQ(GetCounter("shard.repeated_splits"), 1);
  EXPECT_EQ(GetCounter("shard.splits"), 1);
  EXPECT_EQ(GetCounter("node.moves"), move_count) << "the new shards were placed again";
}

TEST_F(ShardTest, TheFirstShardRunsOnlyAProposalOfItsGeneration) {
  EXPECT_EQ(ProposeSplit(/*shard_number=*/0, /*generation=*/0, /*shard_count=*/2), 1);
  EXPECT_EQ(ProposeSplit(/*shard_number=*/1, /*generation=*/0, /*shard_count=*/4), 1);
  EXPECT_EQ(ProposeSplit(/*shard_number=*/1, /*generation=*/1, /*shard_count=*/2), 1);
  EXPECT_EQ(ProposeSplit(/*shard_number=*/1, /*generation=*/1, /*shard_count=*/4), 2);
  EXPECT_EQ(ListNames(*nodes[2], "t"), names);
}

TEST_F(ShardTest, PublishesContinueWhileASplitWaitsForARunningTry) {
  ASSERT_EQ(ProposeSplit(/*shard_number=*/0, /*generation=*/0, /*shard_count=*/2), 1);
  ShardLeaderPointer shard;
  for (size_t index = 0; shard == nullptr; ++index) {
    shard = nodes.at(index)->core().components().own_log.Find(ShardId(GetShardName("t", 2)));
  }
  constexpr uint64_t kTryId = 7;
  LockTable::Lock lock{.state = LockTable::State::kGranted};
  lock.intent.set_try_id(kTryId);
  lock.intent.set_home_shard(shard->namespace_name());
  lock.intent.mutable_scope()->add_names("locked");
  shard->active_try_ids().insert(kTryId);
  shard->control().locks().Add(std::move(lock));

  ASSERT_EQ(ProposeSplit(/*shard_number=*/1, /*generation=*/1, /*shard_count=*/4), 1);
  ASSERT_GT(GetCounter("shard.queued_lock_waits"), 0);
  for (int index = 0; index < 10; ++index) {
    EXPECT_THAT(Publish(*nodes[3], "t", fmt::format("q{}", index)), IsCommitted());
  }
  shard->control().locks().Erase(kTryId);
  cluster.scheduler().RunFor(1s);
  EXPECT_EQ(GetCounter("shard.splits"), 2);
  EXPECT_EQ(GetCounter("shard.failed_reshards"), 0);
  EXPECT_EQ(ListNames(*nodes[2], "t").size(), names.size() + 10);
}

TEST_F(ShardTest, APublishToASplitNamespaceNeedsNoIntent) {
  SplitUnderLoad();
  const uint64_t commit_count = GetCounter("shard.commits");
  for (sim::SimNode* node : nodes) {
    EXPECT_THAT(Publish(*node, "t", "from " + node->address()), IsCommitted());
  }
  EXPECT_EQ(GetCounter("shard.commits"), commit_count);
}

TEST_F(ShardTest, AMergeLocksItsSourcesWithTheirIntents) {
  SplitUnderLoad();
  cluster.scheduler().RunFor(1s);
  EXPECT_THAT(Commit(*nodes[2], CreateMerge(*nodes[2], "p_merged")), IsCommitted());
  EXPECT_EQ(GetCounter("shard.deferred_locks"), kShardNodeCount - 1);
  EXPECT_EQ(GetCounter("shard.refused_deferred_locks"), 0);
  EXPECT_THAT(ReadPages(*nodes[0], ListPage(*nodes[0], {.prefix = "p"})), ElementsAre("p_merged"));
}

TEST_F(ShardTest, AMergeWithAWrongVersionInAnyShardIsRefused) {
  SplitUnderLoad();
  for (size_t index = 0; index < kShardedPartCount; ++index) {
    Transaction merge = CreateMerge(*nodes[2], "p_merged");
    std::get<Remove>(merge.mutations[index + 1]).if_version = index % 4 == 0 ? "x" : "1-999";
    EXPECT_THAT(Commit(*nodes[2], std::move(merge)), IsRefused(Reason::kVersionMismatch));
  }
  EXPECT_GT(GetCounter("shard.refused_deferred_locks"), 0);
  EXPECT_EQ(ReadPages(*nodes[0], ListPage(*nodes[0], {.prefix = "p"})), names);
}

// S260: the home chooses the commit time of the merge without the shards of its sources.
TEST_F(ShardTest, AMergeLocksFirstIfASourceHasALaterCommitTime) {
  SplitUnderLoad();
  cluster.scheduler().RunFor(1s);
  const pb::ShardMap map = nodes[1]->core().components().shard_maps.Get("t");
  const auto get_shard = [&](const std::string& name) { return GetShardOfName(map, 1, name); };
  const auto source = std::ranges::find_if(names, [&](const std::string& name) {
    return get_shard(name) != get_shard("p_merged") && get_shard(name) != get_shard(names[0]);
  });
  ASSERT_NE(source, names.end());
  const auto shift_clocks = [&](Duration shift) {
    for (sim::SimNode* node : nodes) {
      node->runtime().ShiftWallClock(shift);
    }
  };
  shift_clocks(800ms);
  Put put = CreatePut(*nodes[2], "t", *source);
  put.overwrite = true;
  outcomes[source - names.begin()] = Commit(*nodes[2], {{std::move(put)}});
  shift_clocks(-800ms);
  const uint64_t source_time_ms = ListPage(*nodes[2], {.prefix = *source})->parts[0].commit_time_ms;
  ASSERT_GT(source_time_ms, cluster.runtime().GetWallTimeMs());
  EXPECT_THAT(Commit(*nodes[2], CreateMerge(*nodes[2], "p_merged")), IsCommitted());
  EXPECT_EQ(GetCounter("shard.refused_deferred_locks"), 1);
  EXPECT_GE(ListPage(*nodes[2], {.prefix = "p"})->parts[0].commit_time_ms, source_time_ms);
}

TEST_F(ShardTest, OnlyOneOfTwoMergesOfTheSameSourcesCommits) {
  SplitUnderLoad();
  std::vector<Future<Result<Outcome>>> merges;
  for (Transaction& merge :
       std::array{CreateMerge(*nodes[2], "p_a"), CreateMerge(*nodes[3], "p_b")}) {
    sim::SimNode& node = *nodes[2 + merges.size()];
    merges.push_back(SpawnFuture(node.tasks(), node.core().Commit(std::move(merge))));
  }
  cluster.scheduler().RunFor(5s);
  const Outcome first = ExpectOutcome(merges[0].Get());
  const bool is_first = first.kind == OutcomeKind::kCommitted;
  EXPECT_THAT(is_first ? ExpectOutcome(merges[1].Get()) : first, IsRefused(Reason::kNotFound));
  EXPECT_THAT(ReadPages(*nodes[0], ListPage(*nodes[0], {.prefix = "p"})),
              ElementsAre(is_first ? "p_a" : "p_b"));
}

TEST_F(ShardTest, PagesKeepTheirInstantAcrossASplitAMergeAndAJoin) {
  const Result<PartPage> before_split = ListPage(*nodes[2], {.prefix = "p", .limit = 3});
  SplitUnderLoad();
  const Result<PartPage> after_split = ListPage(*nodes[2], {.prefix = "p", .limit = 3});
  EXPECT_THAT(Commit(*nodes[3], CreateMerge(*nodes[3], "p_merged")), IsCommitted());
  WaitForJoin();
  EXPECT_EQ(ReadPages(*nodes[3], before_split), names);
  EXPECT_EQ(ReadPages(*nodes[3], after_split), names);
  const std::string& version = outcomes[5].parts[0].version;
  EXPECT_EQ(ResolveVersion(*nodes[1], names[5], version), version);
}

// The rename reserves its version before the publish gets one, and is resolved after the first
// page.
TEST_F(ShardTest, ALaterPageOmitsAPartThatWasOnlyStagedAtTheFirst) {
  ASSERT_THAT(Publish(*nodes[1], "a", "source"), IsCommitted());
  SpawnFuture(nodes[1]->tasks(), nodes[1]->core().Commit({{Rename{"a", "source", "p_new", "t"}}}));
  const uint64_t commit_count = GetCounter("shard.commits");
  cluster.scheduler().RunUntil([&] { return GetCounter("shard.commits") > commit_count; });
  nodes[1]->runtime().Pause();  // Before it has sent its decision.
  ASSERT_THAT(Publish(*nodes[0], "t", "other"), IsCommitted());
  const Result<PartPage> first_page = ListPage(*nodes[0], {.prefix = "p0", .limit = 3});
  ASSERT_TRUE(first_page.ok());
  nodes[1]->runtime().Resume();
  cluster.scheduler().RunFor(5s);
  EXPECT_THAT(ListNames(*nodes[0], "t"), testing::Contains("p_new"));
  EXPECT_EQ(
      ReadPages(*nodes[0], ListPage(*nodes[0], {.prefix = "p", .revision = first_page->revision})),
      names);
}

TEST_F(ShardTest, RetriesWaitsAndAbortsFindTheReceiptsOfAllGenerations) {
  SplitUnderLoad();
  outcomes.push_back(Publish(*nodes[2], "t", "while split"));
  WaitForJoin();
  sim::SimNode& node = cluster.StartNode("new");
  for (const Outcome& outcome : {outcomes.front(), outcomes.back()}) {
    const OperationRequest request{"t", outcome.operation_id};
    const BoundName& part = outcome.parts[0];
    for (const Outcome& repeated :
         {ExpectOutcome(node.Run(node.core().WaitForOperation(request))),
          ExpectOutcome(node.Run(node.core().AbortOperation(request))),
          Commit(node, {{CreatePut(node, "t", part.name)}, outcome.operation_id})}) {
      ASSERT_THAT(repeated, IsCommitted());
      EXPECT_EQ(repeated.parts[0].version, part.version);
    }
  }
}

TEST_F(ShardTest, IdWithTheGreatestTimestampIsNotExecutedAgainUnderLoad) {
  const OperationId id = OperationId::Create((uint64_t{1} << 48) - 1, {});
  const auto remove = [&] { return Commit(*nodes[2], {{Remove{"t", names[0]}}, id}); };
  ASSERT_THAT(remove(), IsCommitted());
  const Outcome later = Publish(*nodes[2], "t", names[0]);
  const BackgroundLoad load(*nodes[1], "t");
  cluster.scheduler().RunFor(8s);
  EXPECT_THAT(remove(), IsCommitted());
  EXPECT_EQ(ResolveVersion(*nodes[3], names[0]), later.parts[0].version);
}

TEST_F(ShardTest, RevisionOfTheUndoOfAPrefixServesOnlyThatPrefix) {
  SplitUnderLoad();
  sim::SimNode& node = *nodes[2];
  const Outcome drop = Commit(node, {{Drop{"t", "p"}}});
  const Result<RestoreReport> point = node.Run(node.core().FindRestorePoint(
      {.namespace_name = "t", .to_namespace = {}, .before = drop.operation_id, .prefix = "p"}));
  ASSERT_TRUE(point.ok()) << point.status().message();
  EXPECT_EQ(
      ReadPages(node, ListPage(node, {.prefix = "p", .limit = 3, .revision = point->revision})),
      names);
  EXPECT_EQ(ListPage(node, {.revision = point->revision}).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(node.Run(node.core().ReadChanges({"t", point->revision, 0ms})).code(),
            StatusCode::kInvalidArgument);
}

TEST_F(ShardTest, AnAbortRefusesTheOperationWhateverItsName) {
  SplitUnderLoad();
  const OperationId id = nodes[2]->core().CreateOperationId();
  EXPECT_THAT(ExpectOutcome(nodes[2]->Run(nodes[2]->core().AbortOperation({"t", id}))),
              IsRefused(Reason::kAborted));
  for (const std::string& name : names) {
    EXPECT_THAT(Commit(*nodes[3], {{CreatePut(*nodes[3], "t", "new " + name)}, id}),
                IsRefused(Reason::kAborted));
  }
}

TEST_F(ShardTest, AllTriesOfAnAbortedOperationHaveTheSameEvidence) {
  SplitUnderLoad();
  for (const std::string& name : names) {
    const OperationRequest request{"t", nodes[2]->core().CreateOperationId()};
    const Outcome abort = ExpectOutcome(nodes[2]->Run(nodes[2]->core().AbortOperation(request)));
    ASSERT_TRUE(abort.evidence);
    for (const Outcome& repeated :
         {ExpectOutcome(nodes[0]->Run(nodes[0]->core().WaitForOperation(request))),
          ExpectOutcome(nodes[1]->Run(nodes[1]->core().AbortOperation(request))),
          Commit(*nodes[3], {{CreatePut(*nodes[3], "t", "new " + name)}, request.operation_id})}) {
      EXPECT_THAT(repeated, IsRefused(Reason::kAborted));
      EXPECT_EQ(repeated.evidence.value_or(Evidence()).segment_key, abort.evidence->segment_key);
    }
  }
}

TEST_F(ShardTest, AReadOnlyNodeListsANamespaceThatKeepsChanging) {
  SplitUnderLoad();
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  const BackgroundLoad load(*nodes[1], "t");
  cluster.scheduler().RunFor(20s);
  for (const std::string name : {"p_first", "p_second"}) {
    ASSERT_THAT(Publish(*nodes[2], "t", name), IsCommitted());
    names.push_back(name);
    EXPECT_EQ(ReadPages(reader, ListPage(reader, {.prefix = "p", .limit = 3})), names);
  }
  EXPECT_EQ(load.failed_count(), 0);
}

TEST_F(ShardTest, AnIdleNamespacePublishesNoCuts) {
  SplitUnderLoad();
  const uint64_t release_count = GetCounter("node.releases");
  cluster.scheduler().RunFor(50s);
  // S262: its last changes get one, and a new leader does not know that.
  EXPECT_GE(GetCounter("shard.published_cuts"), 1);
  EXPECT_LE(GetCounter("shard.published_cuts"),
            GetCounter("node.releases") > release_count ? 2 : 1);
  EXPECT_EQ(GetCounter("shard.failed_publications"), 0);
}

TEST_F(ShardTest, ASnapshotAndADropCoverAllShards) {
  SplitUnderLoad();
  cluster.scheduler().RunFor(1s);
  const std::vector<std::string> all_names = ListNames(*nodes[2], "t");
  EXPECT_THAT(Commit(*nodes[2], {{Snapshot{"t", "copy"}}}), IsCommitted());
  EXPECT_THAT(Commit(*nodes[3], {{Drop{"t"}}}), IsCommitted());
  EXPECT_THAT(ListNames(*nodes[0], "t"), ElementsAre());
  EXPECT_THAT(Commit(*nodes[1], {{Snapshot{"copy", "t"}}}), IsCommitted());
  EXPECT_EQ(ListNames(cluster.StartNode("reader", NodeMode::kReadOnly), "t"), all_names);
  const Result<NamespacePage> page =
      nodes[0]->Run(nodes[0]->core().ListNamespaces({}, nodes[0]->runtime().GetTime() + 30s));
  ASSERT_TRUE(page.ok());
  EXPECT_THAT(page->namespace_names, ElementsAre("copy", "t"));
}

TEST_F(ShardTest, ADropWithAnOwnerPrefixIsRefusedByAPartOfAnotherOwner) {
  const auto expect_conditional_drop = [&](const std::string& prefix) {
    EXPECT_THAT(Publish(*nodes[0], "t", prefix + "own"), IsCommitted());
    EXPECT_THAT(Publish(*nodes[2], "t", prefix + "foreign"), IsCommitted());
    const std::vector<std::string> all_names = ListNames(*nodes[3], "t");
    const Drop drop{"t", prefix, /*is_permanent=*/true, /*if_owner_prefix=*/"n0"};
    EXPECT_EQ(Commit(*nodes[3], {{drop}}).reason, Reason::kVersionMismatch);
    EXPECT_EQ(ListNames(*nodes[3], "t"), all_names);
    EXPECT_THAT(Commit(*nodes[2], {{Remove{"t", prefix + "foreign"}}}), IsCommitted());
    EXPECT_THAT(Commit(*nodes[3], {{drop}}), IsCommitted());
    EXPECT_THAT(ListNames(*nodes[3], "t"), testing::SizeIs(all_names.size() - 2));
  };
  expect_conditional_drop("unsplit/");
  SplitUnderLoad();
  cluster.scheduler().RunFor(1s);
  expect_conditional_drop("split/");
  EXPECT_THAT(Commit(*nodes[3], {{Drop{"t", "", /*is_permanent=*/true, "n"}}}), IsCommitted());
  EXPECT_THAT(ListNames(*nodes[0], "t"), ElementsAre());
}

TEST_F(ShardTest, AReaderSeesACommittedMergeThatNoLeaderHasResolved) {
  SplitUnderLoad();
  cluster.scheduler().RunFor(1s);
  Transaction transaction = CreateMerge(*nodes[2], "p_merged");
  const OperationId id = transaction.operation_id.emplace(nodes[2]->core().CreateOperationId());
  const uint64_t commit_count = GetCounter("shard.commits");
  SpawnFuture(nodes[2]->tasks(), nodes[2]->core().Commit(std::move(transaction)));
  cluster.scheduler().RunUntil([&] { return GetCounter("shard.commits") > commit_count; });
  cluster.scheduler().RunFor(15ms);  // The decision is sent, and not proven.
  for (sim::SimNode* node : nodes) {
    cluster.CrashNode(*node);
  }
  sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
  // S47: the merge has taken effect, and is not acknowledged before the shards have applied it.
  EXPECT_EQ(ExpectOutcome(reader.Run(reader.core().WaitForOperation({"t", id}))).kind,
            OutcomeKind::kUnresolved);
  const std::string version = ResolveVersion(reader, "p_merged");
  EXPECT_THAT(ReadPages(reader, ListPage(reader, {.prefix = "p"})), ElementsAre("p_merged"));
  EXPECT_EQ(ReadPages(reader, ListPage(reader, {.limit = 3})), ListNames(reader, "t"));
  EXPECT_GT(GetCounter("shard.resolutions_in_memory"), 0);
  sim::SimNode& server = cluster.StartNode("server");
  for (sim::SimNode* node : {&server, &reader}) {
    const Outcome merge = ExpectOutcome(node->Run(node->core().WaitForOperation({"t", id})));
    ASSERT_THAT(merge, IsCommitted());
    EXPECT_EQ(merge.parts[0].version, version);
  }
}

TEST_F(ShardTest, AListingPrefixDoesNotShowInternalParts) {
  SplitUnderLoad();
  EXPECT_THAT(ReadPages(*nodes[0], ListPage(*nodes[0], {.prefix = std::string(1, '\0')})),
              ElementsAre());
}

struct FlushedShardTest : ShardTest {
  FlushedShardTest() : ShardTest(/*flush_bytes=*/40'000) {}

  // Returns each part's name and version.
  std::set<std::string> ListVersions(const std::string& prefix) {
    const Result<PartPage> page = ListPage(*nodes[2], {.prefix = prefix, .limit = 10'000});
    std::set<std::string> versions;
    std::set<std::optional<uint64_t>> indexes;
    for (const PartInfo& part : page->parts) {
      versions.insert(part.name + " " + part.version);
      EXPECT_TRUE(indexes.insert(ParseVersionIndex(part.version)).second) << part.version;
    }
    return versions;
  }

  void AddParts(size_t part_count) {
    Transaction transaction;
    for (size_t index = 0; index < part_count; ++index) {
      transaction.mutations.emplace_back(CreatePut(*nodes[0], "t", fmt::format("a{}", index)));
    }
    EXPECT_THAT(Commit(*nodes[0], std::move(transaction)), IsCommitted());
  }
};

TEST_F(FlushedShardTest, ALargeNamespaceIsSplitWithAShortDelayAndIsJoinedAgain) {
  AddParts(2000);
  const std::set<std::string> versions = ListVersions("a");
  {
    const BackgroundLoad load(*nodes[1], "t");
    for (int second = 0; second < 30; ++second) {
      cluster.scheduler().RunFor(1s);
      ASSERT_EQ(ListVersions("a"), versions);
    }
    EXPECT_LT(load.max_latency(), 1s);
    EXPECT_EQ(load.failed_count(), 0);
  }
  EXPECT_GT(GetCounter("shard.splits"), 0);
  cluster.scheduler().RunFor(150s);
  EXPECT_GT(GetCounter("shard.joins"), 0);
  EXPECT_THAT(ListVersions(""), IsSupersetOf(versions));
}

TEST_F(FlushedShardTest, AnIncompleteJoinOfFormat3IsFinished) {
  AddParts(2000);
  SplitUnderLoad();
  cluster.scheduler().RunFor(2s);
  const std::set<std::string> versions = ListVersions("");
  const uint64_t now_ms = nodes[0]->runtime().GetWallTimeMs();
  for (sim::SimNode* node : nodes) {
    const SessionPointer session = node->core().components().own_log.GetSession();
    for (const auto& [id, shard] : session->shards()) {
      pb::ShardMap map = shard->control().map();
      const uint32_t previous_count = GetShardCount(map, GetCurrentGeneration(map));
      pb::ShardMap::Generation& generation = *map.add_generations();
      generation.set_shard_count(1);
      generation.set_previous_shard_count(previous_count);
      generation.set_last_moved_name("!");  // It precedes all parts.
      generation.set_min_id_time_ms(now_ms);
      Change change = shard->CreateChange();
      change.header.set_is_relocation(true);
      change.removed = {shard->state().FindPart(kMapPartName)};
      change.added = {CreateControlPart(kMapPartName, map)};
      session->Append({.changes = {std::move(change)}});
    }
  }
  const uint64_t change_count = GetCounter("shard.planned_steps");
  cluster.scheduler().RunFor(5s);
  EXPECT_EQ(GetCounter("shard.planned_steps"), change_count + 1);
  EXPECT_THAT(Publish(*nodes[1], "t", "later"), IsCommitted());
  EXPECT_THAT(ListVersions(""), IsSupersetOf(versions));
}

TEST_F(FlushedShardTest, AJoinOfRunsKeepsAllVersions) {
  SplitUnderLoad();
  cluster.scheduler().RunFor(2s);
  const std::set<std::string> versions = ListVersions("");
  EXPECT_GT(GetCounter("catalog.flushes"), 0);
  WaitForJoin();
  EXPECT_EQ(ListVersions(""), versions);
}

TEST(ShardPlacementTest, NewShardsGoToTheOtherHosts) {
  sim::Cluster cluster;
  cluster.default_config().options.max_shard_count = 3;
  cluster.default_config().options.split_load = 50;
  std::vector<sim::SimNode*> nodes;
  for (size_t index = 0; index < 16; ++index) {
    nodes.push_back(&cluster.StartNode(fmt::format("host{}:{}", index / 4, index)));
  }
  cluster.scheduler().RunFor(10s);
  const BackgroundLoad load(*nodes[0], "t");
  cluster.scheduler().RunUntil([&] { return cluster.GetCounters().at("shard.splits") > 0; });
  std::vector<size_t> shard_counts(4);
  for (size_t index = 0; index < nodes.size(); ++index) {
    shard_counts[index / 4] += nodes[index]->core().GetStatus().led_namespaces.size();
  }
  EXPECT_THAT(shard_counts, ElementsAre(1, 1, 1, 1));  // The root stays on the first.
}

}  // namespace
}  // namespace deed
