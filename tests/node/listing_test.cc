// All pages of a listing show the instant of the first (S15).
#include <random>

#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

// Names and versions. A common prefix has no version.
using Entries = std::map<std::string, std::string>;

class ListingTest : public testing::Test {
 protected:
  sim::SimNode& StartLeader(int part_count) {
    sim::SimNode& node = cluster_.StartNode("leader");
    EXPECT_THAT(Publish(node, "table", "source"), IsCommitted());
    CloneParts(node, part_count);
    return node;
  }

  static std::string GetName(uint64_t index) {
    return fmt::format("p{:03}{}{}", index / 10, index % 20 < 10 ? "/" : "_", index % 10);
  }

  static Clone CreateClone(uint64_t index) {
    return {
        .namespace_name = "table", .name = "source", .to_name = GetName(index), .overwrite = true};
  }

  static void CloneParts(sim::SimNode& node, int part_count) {
    Transaction transaction;
    for (int index = 0; index < part_count; ++index) {
      transaction.mutations.emplace_back(CreateClone(index));
    }
    EXPECT_THAT(Commit(node, std::move(transaction)), IsCommitted());
  }

  void CommitRandomMerge(sim::SimNode& node) {
    Transaction transaction;
    for (int count = 0; count < 4; ++count) {
      transaction.mutations.emplace_back(Remove{
          .namespace_name = "table", .name = GetName(random_() % 120), .ignore_missing = true});
    }
    for (uint64_t count = random_() % 4; count > 0; --count) {
      transaction.mutations.emplace_back(CreateClone(random_() % 120));
    }
    EXPECT_THAT(Commit(node, std::move(transaction)), IsCommitted());
  }

  static Result<PartPage> ListPage(sim::SimNode& node, ListOptions options,
                                   std::string namespace_name = "table") {
    return node.Run(node.core().ListParts(std::move(namespace_name), std::move(options),
                                          node.runtime().GetTime() + 30s));
  }

  // `prepare_page` returns the node for each page.
  static Entries ListEntries(ListOptions options,
                             const std::function<sim::SimNode&(int)>& prepare_page) {
    Entries entries;
    for (int page_index = 0; page_index == 0 || !options.page_token.empty(); ++page_index) {
      const Result<PartPage> page = ListPage(prepare_page(page_index), options);
      if (!page.ok()) {
        ADD_FAILURE() << page.status().message();
        break;
      }
      for (const PartInfo& part : page->parts) {
        EXPECT_TRUE(entries.emplace(part.name, part.version + part.manifest_id).second);
      }
      for (const std::string& prefix : page->common_prefixes) {
        EXPECT_TRUE(entries.emplace(prefix, "").second);
      }
      EXPECT_TRUE(!page->is_truncated ||
                  page->parts.size() + page->common_prefixes.size() == options.limit);
      options = {.limit = options.limit, .page_token = page->next_page_token};
    }
    return entries;
  }

  static Entries ListEntries(ListOptions options, sim::SimNode& node) {
    return ListEntries(std::move(options), [&](int) -> sim::SimNode& { return node; });
  }

  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters().at(name); }

  sim::Cluster cluster_;
  std::mt19937_64 random_{1};
};

TEST_F(ListingTest, PagesOnAnyNodeShowOneInstantDuringMerges) {
  cluster_.default_config().tuning.routing.max_skipped_part_count = 2;
  const std::array nodes{&StartLeader(100), &cluster_.StartNode("peer"),
                         &cluster_.StartNode("reader", NodeMode::kReadOnly)};
  for (ListOptions options :
       {ListOptions(), {.prefix = "p00"}, {.start_after = "p002/4", .delimiter = "/"}}) {
    CloneParts(*nodes[0], 100);
    const Entries expected = ListEntries(options, *nodes[0]);
    options.limit = 3;
    const auto prepare_page = [&](int page_index) -> sim::SimNode& {
      if (page_index > 0) {
        CommitRandomMerge(*nodes[1]);
      }
      return *nodes[page_index % nodes.size()];
    };
    EXPECT_EQ(ListEntries(options, prepare_page), expected);
  }
  EXPECT_GT(GetCounter("node.listed_recent_removals"), 0);
  EXPECT_GT(GetCounter("node.listing_segments_read"), 0);
  EXPECT_GT(GetCounter("node.listing_scans_continued"), 0);
}

TEST_F(ListingTest, ListingContinuesAfterATakeoverAndAHandover) {
  std::vector nodes{&cluster_.StartNode("third"), &cluster_.StartNode("second"), &StartLeader(100)};
  const Entries expected = ListEntries({}, *nodes.back());
  const auto prepare_page = [&](int page_index) -> sim::SimNode& {
    sim::SimNode& leader = *nodes.back();
    if (page_index > 0) {
      CommitRandomMerge(leader);
      cluster_.scheduler().RunFor(30s);
    }
    if (page_index == 3) {
      cluster_.CrashNode(leader);
      nodes.pop_back();
      CommitRandomMerge(*nodes.back());
    } else if (page_index == 6) {
      leader.tasks().Spawn(leader.core().HandOverNamespaces(leader.runtime().GetTime() + 5s));
      cluster_.scheduler().RunFor(5s);
      cluster_.CloseNode(leader);
      nodes.pop_back();
    }
    return *nodes.front();
  };
  EXPECT_EQ(ListEntries({.limit = 10}, prepare_page), expected);
}

TEST_F(ListingTest, LaterPagesOfALeaderNeedNoStoreRequest) {
  sim::SimNode& leader = StartLeader(100);
  const std::string token = ListPage(leader, {.limit = 1})->next_page_token;
  CommitRandomMerge(leader);
  const TimePoint start_time = leader.runtime().GetTime();
  EXPECT_EQ(ListEntries({.limit = 10, .page_token = token}, leader).size(), 100);
  EXPECT_LT(leader.runtime().GetTime() - start_time, 1ms);
}

TEST_F(ListingTest, PageOfAReplacedTableReadsOnlyTheSegmentsOfItsNames) {
  NodeTuning& tuning = cluster_.default_config().tuning;
  tuning.leader.max_parts_per_change = 100;
  tuning.leader.log.max_segment_metadata_bytes = 1;
  tuning.routing.max_skipped_part_count = 30;
  sim::SimNode& leader = StartLeader(999);
  const std::string revision = ListPage(leader, {})->revision;
  const Entries expected = ListEntries({}, leader);
  const Entries expected_with_prefixes = ListEntries({.delimiter = "0"}, leader);
  ASSERT_THAT(Commit(leader, {{Snapshot{"table", "backup"}}}), IsCommitted());
  ASSERT_THAT(Commit(leader, {{Drop{"table", "", /*is_permanent=*/true}}}), IsCommitted());
  cluster_.scheduler().RunFor(2s);  // The purge ends.
  EXPECT_EQ(ListPage(leader, {.start_after = GetName(410), .limit = 50, .revision = revision})
                ->parts.size(),
            50);
  EXPECT_EQ(GetCounter("node.listing_segments_read"), 1);
  ASSERT_THAT(Commit(leader, {{Snapshot{"backup", "table"}}}), IsCommitted());
  EXPECT_EQ(ListEntries({.limit = 70, .revision = revision}, leader), expected);
  EXPECT_LT(GetCounter("node.listing_scans_continued"), 50);
  EXPECT_EQ(ListEntries({.limit = 1, .delimiter = "0", .revision = revision}, leader),
            expected_with_prefixes);
  EXPECT_EQ(GetCounter("node.listing_segments_read"), 10);
}

TEST_F(ListingTest, TokenExpiresOnlyARetentionPeriodAfterARemoval) {
  sim::SimNode& leader = StartLeader(10);
  sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
  const ListOptions options{.page_token = ListPage(leader, {.limit = 1})->next_page_token};
  cluster_.scheduler().RunFor(10min);
  ASSERT_THAT(Commit(leader, {{Remove{"table", GetName(5)}}}), IsCommitted());
  cluster_.scheduler().RunFor(7min + 50s);
  EXPECT_EQ(ListEntries(options, leader).size(), 10);
  cluster_.scheduler().RunFor(10min);
  EXPECT_EQ(ListPage(leader, options).code(), StatusCode::kExpired);
  EXPECT_EQ(ListPage(reader, options).code(), StatusCode::kExpired);
}

TEST_F(ListingTest, TokenIsBoundToItsPoolNamespaceAndOptions) {
  sim::SimNode& leader = StartLeader(10);
  const PartPage page = *ListPage(leader, {.prefix = "p", .limit = 1});
  const std::string& token = page.next_page_token;
  EXPECT_TRUE(
      ListPage(leader, {.prefix = "p", .page_token = token, .revision = page.revision}).ok());
  for (const ListOptions& options : {ListOptions{.page_token = token.substr(4)},
                                     {.page_token = "?"},
                                     {.page_token = page.revision},
                                     {.revision = token},
                                     {.prefix = "q", .page_token = token},
                                     {.delimiter = "/", .page_token = token}}) {
    EXPECT_EQ(ListPage(leader, options).code(), StatusCode::kInvalidArgument);
  }
  EXPECT_EQ(ListPage(leader, {.page_token = token}, "other").code(), StatusCode::kInvalidArgument);
  sim::Cluster other_pool({.latency = kS3Latency, .seed = 2});
  EXPECT_EQ(ListPage(other_pool.StartNode("leader"), {.page_token = token}).code(),
            StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace deed
