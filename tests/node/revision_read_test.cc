// Resolves at a revision, and the attributes in listings and in the feed.
#include <fmt/core.h>

#include "deed/limits.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

// The parameter is true if the namespace is split.
class RevisionReadTest : public ::testing::TestWithParam<bool> {
 protected:
  static constexpr int kPartCount = 900;

  RevisionReadTest() {
    cluster_.default_config().options.max_shard_count = GetParam() ? 3 : 1;
    cluster_.default_config().options.split_load = 50;
    for (const char* server_id : {"n0", "n1", "n2"}) {
      nodes_.push_back(&cluster_.StartNode(server_id));
    }
    EXPECT_THAT(Publish(*nodes_[0], "t", "template"), IsCommitted());
    if (GetParam()) {
      const BackgroundLoad load(*nodes_[0], "t");
      cluster_.scheduler().RunFor(10s);
      EXPECT_GT(cluster_.GetCounters()["shard.splits"], 0);
    }
    cluster_.scheduler().RunFor(1s);
  }

  static std::string GetName(int index) { return fmt::format("p{:04}", index); }
  static Attributes CreateAttributes(const std::string& name, size_t size_bytes) {
    return {{"name", name}, {"padding", std::string(size_bytes, '\xff')}};
  }

  // Replaces every `step`th part, and returns the revision after that.
  std::string BindParts(size_t attribute_bytes, int step = 1) {
    Transaction transaction;
    for (int index = 0; index < kPartCount; index += step) {
      transaction.mutations.emplace_back(
          Clone{.namespace_name = "t",
                .name = "template",
                .to_name = GetName(index),
                .overwrite = true,
                .attributes = CreateAttributes(GetName(index), attribute_bytes)});
    }
    EXPECT_THAT(Commit(*nodes_[0], std::move(transaction)), IsCommitted());
    return ListPage(*nodes_[0], {.limit = 1}).revision;
  }

  static PartPage ListPage(sim::SimNode& node, const ListOptions& options) {
    return *node.Run(node.core().ListParts("t", options, node.runtime().GetTime() + 30s));
  }

  static void ExpectListing(sim::SimNode& node, const std::string& revision,
                            size_t attribute_bytes) {
    ListOptions options{.prefix = "p", .revision = revision, .include_attributes = true};
    int index = 0;
    do {
      const PartPage page = ListPage(node, options);
      EXPECT_LE(page.parts.size() * attribute_bytes, kMaxPageAttributeBytes + attribute_bytes);
      for (const PartInfo& part : page.parts) {
        ASSERT_EQ(part.name, GetName(index++));
        ASSERT_TRUE(part.attributes == CreateAttributes(part.name, attribute_bytes));
      }
      options.page_token = page.next_page_token;
    } while (!options.page_token.empty());
    EXPECT_EQ(index, kPartCount);
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_P(RevisionReadTest, BoundedPagesHaveTheAttributesOfCurrentAndReplacedParts) {
  const std::string revision = BindParts(16'000);
  EXPECT_EQ(ListPage(*nodes_[1], {.prefix = "p", .limit = 1}).parts.at(0).attributes, std::nullopt);
  for (const int step : {100, 2, 1}) {
    BindParts(1, step);
    ExpectListing(*nodes_[0], revision, 16'000);
  }
}

TEST_P(RevisionReadTest, FollowerListsTheAttributesOfLoadedAndChangedParts) {
  BindParts(5000);
  for (int count = 0; count < 6; ++count) {
    ExpectListing(*nodes_[1], "", 5000);
  }
  BindParts(6000);
  const uint64_t page_count = cluster_.GetCounters()["follower.pages"];
  ExpectListing(*nodes_[1], "", 6000);
  EXPECT_GT(cluster_.GetCounters()["follower.pages"], page_count);
}

TEST_P(RevisionReadTest, FeedHasAttributesOnlyOnRequest) {
  ChangeRequest request{"t", BindParts(1)};
  BindParts(2);
  for (const bool include_attributes : {false, true}) {
    request.include_attributes = include_attributes;
    const Result<ChangePage> page = nodes_[1]->Run(nodes_[1]->core().ReadChanges(request));
    EXPECT_EQ(page->changes.at(0).added.at(7).attributes,
              include_attributes ? std::optional(CreateAttributes(GetName(7), 2)) : std::nullopt);
  }
}

TEST_P(RevisionReadTest, ResolvesSelectTheVersionsOfTheRevision) {
  const std::string revision = BindParts(1, /*step=*/2);
  BindParts(2, /*step=*/3);
  sim::SimNode& node = *nodes_[1];
  for (const int step : {1, 37}) {
    ResolveRequest request{
        .namespace_name = "t", .parts = {{"p"}, {GetName(0)}}, .revision = revision};
    for (int index = kPartCount - 1; index >= 0; index -= step) {
      request.parts.push_back({GetName(index)});
    }
    const Result<ResolvedParts> parts = node.Run(node.core().ResolveParts(request));
    ASSERT_TRUE(parts.ok()) << parts.status().message();
    for (size_t index = 0; index < request.parts.size(); ++index) {
      const std::string& name = request.parts[index].name;
      const bool is_present = name != "p" && name.back() % 2 == 0;
      EXPECT_EQ(parts->at(index).value_or(Part()).attributes,
                is_present ? CreateAttributes(name, 1) : Attributes());
    }
  }
  PartRequest request{.namespace_name = "t", .name = GetName(6), .revision = revision};
  EXPECT_EQ(node.Run(node.core().Resolve(request))->attributes, CreateAttributes(GetName(6), 1));
  request.name = GetName(3);
  EXPECT_EQ(node.Run(node.core().Resolve(request)).code(), StatusCode::kNotFound);
  request.version = "1-1";
  EXPECT_EQ(node.Run(node.core().Resolve(request)).code(), StatusCode::kInvalidArgument);
}

INSTANTIATE_TEST_SUITE_P(Shards, RevisionReadTest, testing::Bool());

}  // namespace
}  // namespace deed
