// The change feed and followers (S60-S64), on virtual time. The simulator checks it under faults.
#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "cluster_fixture.h"

namespace deed {
namespace {

using VersionMap = std::map<std::string, std::string>;

struct FeedTest : testing::Test {
  void StartNodes(size_t count) {
    for (size_t index = 0; index < count; ++index) {
      nodes.push_back(&cluster.StartNode(fmt::format("n{}", index)));
    }
    EXPECT_THAT(Publish(*nodes[0], "t", "first"), IsCommitted());
  }

  static Result<PartPage> ListPage(sim::SimNode& node) {
    return node.Run(node.core().ListParts("t", {.limit = 10'000}, node.runtime().GetTime() + 30s));
  }

  static VersionMap GetVersions(const PartPage& page) {
    VersionMap versions;
    for (const PartInfo& part : page.parts) {
      versions[part.name] = part.version;
    }
    return versions;
  }

  static Task<> FollowChanges(sim::SimNode& node, std::string revision, VersionMap& versions) {
    while (true) {
      const Result<ChangePage> page = co_await node.core().ReadChanges({"t", revision});
      EXPECT_TRUE(page.ok()) << page.status().message();
      if (!page.ok()) {
        co_return;
      }
      for (const ChangeEntry& change : page->changes) {
        for (const RemovedPart& part : change.removed) {
          EXPECT_EQ(versions.erase(part.name), 1);
        }
        for (const PartInfo& part : change.added) {
          EXPECT_TRUE(versions.emplace(part.name, part.version).second);
        }
      }
      revision = page->revision;
    }
  }

  void FollowOnAllNodes() {
    const PartPage page = *ListPage(*nodes[0]);
    for (sim::SimNode* node : nodes) {
      node->tasks().Spawn(FollowChanges(*node, page.revision, tables[node] = GetVersions(page)));
    }
  }

  void RunLoad(Duration duration) {
    const BackgroundLoad load(*nodes[0], "t");
    cluster.scheduler().RunFor(duration);
  }

  void ExpectCurrentTables() {
    cluster.scheduler().RunFor(10s);
    EXPECT_THAT(tables,
                testing::Each(testing::Pair(testing::_, GetVersions(*ListPage(*nodes[0])))));
  }

  uint64_t GetCounter(const std::string& name) { return cluster.GetCounters().at(name); }

  std::map<sim::SimNode*, VersionMap> tables;
  sim::Cluster cluster;
  std::vector<sim::SimNode*> nodes;
};

TEST_F(FeedTest, AttributesBeyondTheLimitExpireOnlyTheCallsThatAskForThem) {
  cluster.default_config().tuning.feed.max_event_bytes = 20'000;
  StartNodes(2);
  const std::string revision = ListPage(*nodes[0])->revision;
  FollowOnAllNodes();
  std::vector<Mutation> mutations;
  for (int index = 0; index < 20; ++index) {
    Put put = CreatePut(*nodes[0], "t", fmt::format("part{}", index));
    put.attributes = {{"statistics", std::string(2000, 'x')}};
    mutations.emplace_back(std::move(put));
  }
  ASSERT_THAT(Commit(*nodes[0], {std::move(mutations)}), IsCommitted());
  ExpectCurrentTables();
  const auto read = [&](bool includes_attributes, bool reads_log) {
    return nodes[1]->Run(nodes[1]->core().ReadChanges({.namespace_name = "t",
                                                       .after = reads_log ? "" : revision,
                                                       .include_attributes = includes_attributes,
                                                       .reads_log = reads_log}));
  };
  EXPECT_EQ(read(true, false).code(), StatusCode::kExpired);
  EXPECT_EQ(read(false, false)->changes.back().added.size(), 20);
  EXPECT_TRUE(read(true, true)->changes.back().are_parts_omitted);
  EXPECT_EQ(read(false, true)->changes.back().added.size(), 20);
}

TEST_F(FeedTest, RelaysServeMostNodesWithoutReadingTheStore) {
  cluster.default_config().tuning.feed.fanout = 2;
  StartNodes(8);
  FollowOnAllNodes();
  RunLoad(1s);
  const uint64_t history_request_count = GetCounter("feed.history_requests");
  RunLoad(2s);
  ExpectCurrentTables();
  EXPECT_EQ(GetCounter("feed.history_requests"), history_request_count);
  EXPECT_GT(GetCounter("feed.relayed_events"), GetCounter("feed.events_sent") / 2);
}

TEST_F(FeedTest, ContinuesAcrossSplitAndJoin) {
  cluster.default_config().options.max_shard_count = 3;
  cluster.default_config().options.split_load = 50;
  cluster.default_config().options.join_delay = 5s;
  StartNodes(3);
  FollowOnAllNodes();
  RunLoad(5s);
  EXPECT_THAT(Commit(*nodes[1], {{Drop{"t"}}}), IsCommitted());
  RunLoad(1s);
  cluster.scheduler().RunFor(30s);
  EXPECT_THAT(Publish(*nodes[1], "t", "last"), IsCommitted());
  ExpectCurrentTables();
  EXPECT_GT(GetCounter("shard.splits"), 0);
  EXPECT_GT(GetCounter("shard.joins"), 0);
}

TEST_F(FeedTest, PageIsInCommitOrderOnlyWithoutASplit) {
  cluster.default_config().options.max_shard_count = 3;
  cluster.default_config().options.split_load = 50;
  StartNodes(3);
  const auto is_in_commit_order = [&](const std::string& name) {
    const std::string revision = ListPage(*nodes[0])->revision;
    EXPECT_THAT(Publish(*nodes[0], "t", name), IsCommitted());
    return nodes[1]->Run(nodes[1]->core().ReadChanges({"t", revision}))->is_in_commit_order;
  };
  EXPECT_TRUE(is_in_commit_order("before"));
  RunLoad(5s);
  ASSERT_GT(GetCounter("shard.splits"), 0);
  EXPECT_FALSE(is_in_commit_order("after"));
}

TEST_F(FeedTest, RevisionExpiresOnlyIfItsNextChangeIsOlderThanTheRetentionPeriod) {
  cluster.default_config().options.collector.retention = 5s;
  StartNodes(2);
  const std::string old_revision = ListPage(*nodes[1])->revision;
  EXPECT_THAT(Publish(*nodes[0], "t", "second"), IsCommitted());
  const std::string last_revision = ListPage(*nodes[1])->revision;
  cluster.scheduler().RunFor(60s);
  EXPECT_THAT(Publish(*nodes[0], "t", "third"), IsCommitted());
  sim::SimNode& node = *nodes[1];
  EXPECT_EQ(node.Run(node.core().ReadChanges({"t", old_revision})).code(), StatusCode::kExpired);
  const Result<ChangePage> page = node.Run(node.core().ReadChanges({"t", last_revision}));
  ASSERT_TRUE(page.ok()) << page.status().message();
  ASSERT_EQ(page->changes.size(), 1);
  EXPECT_EQ(page->changes[0].added.at(0).name, "third");
}

// The parameter is the delay of the last publish. After a short one, the change index still lists
// the deleted segments of the properties.
struct FeedAfterPropertiesTest : FeedTest, testing::WithParamInterface<Duration> {
  FeedAfterPropertiesTest() {
    cluster.default_config().options.collector = {.interval = 1s, .retention = 30s};
    StartNodes(2);
  }

  void SetSchema(const std::string& schema) {
    EXPECT_THAT(Commit(*nodes[0], {{SetProperties{.namespace_name = "t",
                                                  .properties = {{{"schema", schema}}},
                                                  .overwrite = true}}}),
                IsCommitted());
  }

  // Other tables fill the log, so that its old segments are deleted.
  void PublishLastPart() {
    const BackgroundLoad load(*nodes[0], "other");
    cluster.scheduler().RunFor(GetParam());
    EXPECT_THAT(Publish(*nodes[0], "t", "last"), IsCommitted());
    cluster.scheduler().RunFor(25s);
  }

  Result<ChangePage> ReadChanges(const std::string& revision) {
    return nodes[1]->Run(nodes[1]->core().ReadChanges({"t", revision}));
  }
};

TEST_P(FeedAfterPropertiesTest, OldChangesOfThePropertiesDoNotExpireARevision) {
  std::vector<std::string> revisions;
  for (const char* schema : {"1", "2"}) {
    revisions.push_back(ListPage(*nodes[1])->revision);
    SetSchema(schema);
  }
  PublishLastPart();
  for (const bool is_after_takeover : {false, true}) {
    if (is_after_takeover) {
      cluster.CloseNode(*nodes[0]);
    }
    for (const std::string& revision : revisions) {
      const Result<ChangePage> page = ReadChanges(revision);
      ASSERT_TRUE(page.ok()) << page.status().message();
      ASSERT_EQ(page->changes.size(), 1);
      EXPECT_EQ(page->changes[0].added.at(0).name, "last");
    }
  }
  EXPECT_GT(GetCounter("feed.skips_of_empty_changes"), 0);
}

TEST_P(FeedAfterPropertiesTest, NoChangeOfAPartBetweenThemIsSkipped) {
  std::vector<std::string> revisions = {ListPage(*nodes[1])->revision};
  SetSchema("1");
  revisions.push_back(ListPage(*nodes[1])->revision);
  EXPECT_THAT(Publish(*nodes[0], "t", "second"), IsCommitted());
  SetSchema("2");
  PublishLastPart();
  for (const std::string& revision : revisions) {
    EXPECT_EQ(ReadChanges(revision).code(), StatusCode::kExpired);
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, FeedAfterPropertiesTest,
                         testing::Values(Duration(28s), Duration(70s)));

// All servers crash this many milliseconds after a transaction across shards has appended its
// decision, so that none or some of its shards have applied it.
struct FeedAfterCrashTest : FeedTest, testing::WithParamInterface<int> {
  FeedAfterCrashTest() {
    cluster.default_config().options.max_shard_count = 4;
    cluster.default_config().options.split_load = 50;
    StartNodes(4);
  }

  void WaitForNextDecision() {
    const uint64_t commit_count = GetCounter("shard.commits");
    ASSERT_TRUE(cluster.scheduler().RunUntil(
        [&] { return GetCounter("shard.commits") > commit_count; }, 30s));
  }

  void CrashServers() {
    for (sim::SimNode* node : {nodes[2], nodes[3]}) {  // Their shards keep their intents.
      node->store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
        return event.method == StoreMethod::kPut && !event.is_reply ? 1s : 0s;
      });
    }
    cluster.scheduler().RunFor(GetParam() * 1ms);
    for (sim::SimNode* node : nodes) {
      cluster.CrashNode(*node);
    }
  }

  void ExpectFeedContinuesListing() {
    sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
    const Result<PartPage> page = ListPage(reader);
    ASSERT_TRUE(page.ok()) << page.status().message();
    nodes = {&cluster.StartNode("successor"), &reader};
    for (int index = 0; index < 8; ++index) {
      ASSERT_THAT(Publish(*nodes[0], "t", fmt::format("later{}", index)), IsCommitted());
    }
    ASSERT_TRUE(ListPage(*nodes[0]).ok());  // The successor resolves the intents.
    for (sim::SimNode* node : nodes) {
      node->tasks().Spawn(FollowChanges(*node, page->revision, tables[node] = GetVersions(*page)));
    }
    ExpectCurrentTables();
    EXPECT_GT(GetCounter("shard.resolutions_in_memory"), 0);
  }
};

TEST_P(FeedAfterCrashTest, ContinuesAListingWithAnUnresolvedTransaction) {
  RunLoad(5s);
  cluster.scheduler().RunFor(5s);
  ASSERT_GT(GetCounter("shard.splits"), 0);
  Transaction merge{{Remove{"t", "first"}}};
  for (int index = 0; index < 3; ++index) {
    merge.mutations.emplace_back(CreatePut(*nodes[0], "t", fmt::format("merged{}", index)));
  }
  SpawnFuture(nodes[0]->tasks(), nodes[0]->core().Commit(merge));
  WaitForNextDecision();
  CrashServers();
  ExpectFeedContinuesListing();
}

TEST_P(FeedAfterCrashTest, ContinuesAListingWithAnUnresolvedSplit) {
  {
    const BackgroundLoad load(*nodes[0], "t");
    WaitForNextDecision();
  }
  CrashServers();
  ExpectFeedContinuesListing();
}

INSTANTIATE_TEST_SUITE_P(Delays, FeedAfterCrashTest, testing::Values(15, 105));

struct FollowerTest : FeedTest {
  FollowerTest() { cluster.default_config().tuning.feed.min_follower_read_count = 1; }

  static std::vector<std::string> ListEntries(sim::SimNode& node, ListOptions options) {
    std::vector<std::string> entries;
    do {
      const PartPage page =
          *node.Run(node.core().ListParts("t", options, node.runtime().GetTime() + 30s));
      std::ranges::transform(page.parts, std::back_inserter(entries), &PartInfo::name);
      std::ranges::copy(page.common_prefixes, std::back_inserter(entries));
      options.page_token = page.next_page_token;
    } while (!options.page_token.empty());
    return entries;
  }

  void StartFollowing(sim::SimNode& node) {
    ASSERT_TRUE(ListPage(node).ok());
    cluster.scheduler().RunFor(1s);
  }
};

TEST_F(FollowerTest, ListsCurrentAndRecentRevisionsFromItsReplica) {
  StartNodes(2);
  for (const char* name : {"a/1", "a/2", "b", "c/1"}) {
    EXPECT_THAT(Publish(*nodes[0], "t", name), IsCommitted());
  }
  StartFollowing(*nodes[1]);
  const std::string revision = ListPage(*nodes[1])->revision;
  EXPECT_THAT(Commit(*nodes[0], {{Rename{"t", "b", "d"}}}), IsCommitted());
  const uint64_t page_count = GetCounter("follower.pages");
  EXPECT_THAT(ListEntries(*nodes[1], {.limit = 1, .delimiter = "/"}),
              testing::ElementsAre("a/", "c/", "d", "first"));
  EXPECT_THAT(ListEntries(*nodes[1], {.start_after = "a/1", .revision = revision}),
              testing::ElementsAre("a/2", "b", "c/1", "first"));
  EXPECT_EQ(GetCounter("follower.pages"), page_count + 5);

  cluster.scheduler().RunFor(2min);  // The idle follower ends.
  EXPECT_THAT(ListEntries(*nodes[1], {.prefix = "c"}), testing::ElementsAre("c/1"));
  EXPECT_EQ(GetCounter("follower.pages"), page_count + 5);
}

TEST_F(FollowerTest, FollowsNothingBeyondItsMemory) {
  cluster.default_config().tuning.feed.follower_memory_fraction = 1e-7;
  StartNodes(2);
  StartFollowing(*nodes[1]);
  EXPECT_THAT(ListNames(*nodes[1], "t"), testing::ElementsAre("first"));
  EXPECT_EQ(GetCounter("follower.loads"), 0);
}

TEST_F(FollowerTest, ResolvesManyNamesInOneRequestAndKeepsTheirManifests) {
  StartNodes(2);
  sim::SimNode& node = *nodes[1];
  const std::string old_version = Publish(*nodes[0], "t", "a").parts.at(0).version;
  StartFollowing(node);
  const ResolveRequest request{"t", {{"a"}, {"absent"}, {"first"}, {"a", old_version}}};
  ASSERT_TRUE(node.Run(node.core().ResolveParts(request)).ok());
  EXPECT_EQ(GetCounter("follower.lookup_requests"), 1);

  Put put = CreatePut(*nodes[0], "t", "a", "other content");
  put.overwrite = true;
  const std::string new_version = Commit(*nodes[0], {{put}}).parts.at(0).version;
  const ResolvedParts parts = *node.Run(node.core().ResolveParts(request));
  const auto get_version = [](const std::optional<Part>& part) {
    return part ? part->info.version : "absent";
  };
  EXPECT_EQ(get_version(parts[0]), new_version);
  EXPECT_EQ(get_version(parts[1]), "absent");
  EXPECT_EQ(get_version(parts[3]), old_version);
  EXPECT_EQ(GetCounter("follower.confirmed_resolves"), 1);
}

}  // namespace
}  // namespace deed
