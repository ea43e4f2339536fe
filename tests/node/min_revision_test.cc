// Reads with the revision of a commit as their `min_revision` (S147, S148).
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class MinRevisionTest : public ::testing::Test {
 protected:
  MinRevisionTest() {
    cluster_.default_config().options.max_shard_count = 1;
    leader_ = &cluster_.StartNode("leader");
    reader_ = &cluster_.StartNode("reader");
  }

  Result<Part> ResolveName(std::string name, std::string min_revision) {
    return reader_->Run(reader_->core().Resolve(
        {.namespace_name = "t", .name = std::move(name), .min_revision = std::move(min_revision)}));
  }
  Result<PartPage> ListTable(const ListOptions& options) {
    return reader_->Run(
        reader_->core().ListParts("t", options, reader_->runtime().GetTime() + 30s));
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode* leader_ = nullptr;
  sim::SimNode* reader_ = nullptr;
};

TEST_F(MinRevisionTest, LeaderAnswersWithoutAProof) {
  const std::string revision = Publish(*leader_, "t", "a").revision;
  EXPECT_TRUE(ResolveName("a", revision).ok());
  EXPECT_EQ(ResolveName("b", revision).code(), StatusCode::kNotFound);
  EXPECT_EQ(ListTable({.min_revision = revision})->parts.size(), 1);
  EXPECT_EQ(cluster_.GetCounters()["node.reads_without_proof"], 3);
  EXPECT_TRUE(ResolveName("a", "").ok());
  EXPECT_EQ(cluster_.GetCounters()["node.reads_without_proof"], 3);
}

TEST_F(MinRevisionTest, FollowerAnswersWithoutTheLeader) {
  const std::string revision = Publish(*leader_, "t", "a").revision;
  for (int count = 0; count < 30; ++count) {
    ASSERT_TRUE(ListTable({}).ok());
  }
  ASSERT_TRUE(ResolveName("a", revision).ok());  // The follower keeps this manifest.
  const uint64_t request_count = cluster_.GetCounters()["node.reads_without_proof"];
  EXPECT_TRUE(ResolveName("a", revision).ok());
  EXPECT_EQ(ResolveName("b", revision).code(), StatusCode::kNotFound);
  EXPECT_EQ(ListTable({.min_revision = revision})->parts.size(), 1);
  EXPECT_EQ(cluster_.GetCounters()["follower.local_resolves"], 2);
  EXPECT_EQ(cluster_.GetCounters()["node.reads_without_proof"], request_count);
  EXPECT_TRUE(ResolveName("b", Publish(*leader_, "t", "b").revision).ok());
}

TEST_F(MinRevisionTest, RevisionOfACommitServesOnlyAsMinRevisionOfItsHome) {
  const std::string revision = Publish(*leader_, "t", "a").revision;
  EXPECT_EQ(ListTable({.revision = revision}).code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(ListTable({.revision = ListTable({})->revision, .min_revision = revision}).code(),
            StatusCode::kInvalidArgument);
  EXPECT_EQ(ResolveName("a", Publish(*leader_, "u", "a").revision).code(),
            StatusCode::kInvalidArgument);
}

}  // namespace
}  // namespace deed
