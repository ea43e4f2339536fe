// The views of readers, and the properties that views share (S145).
#include "deed/limits.h"
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class ViewLimitsTest : public testing::Test {
 protected:
  Result<View> OpenView(std::string namespace_name, std::string reader_principal = {}) {
    return node_->Run(node_->core().OpenView({std::move(namespace_name), 60min}, reader_principal));
  }

  void ReleaseView(const View& view) {
    EXPECT_TRUE(*node_->Run(node_->core().ReleaseView({view.namespace_name, view.id})));
  }

  void SetSchema(const std::string& schema) {
    const SetProperties mutation{.namespace_name = "t",
                                 .properties = {.attributes = {{"schema", schema}}},
                                 .overwrite = true};
    ASSERT_THAT(Commit(*node_, {{mutation}}), IsCommitted());
  }

  std::string GetRenewedSchema(const View& view) {
    const Result<View> renewed = node_->Run(node_->core().RenewView({"t", view.id}));
    return renewed.ok() ? renewed->properties.value().properties.attributes.at("schema")
                        : renewed.status().message();
  }

  // Returns the number of internal parts of the leader that contain `text`.
  size_t CountCopies(std::string_view text) {
    cluster_.scheduler().RunFor(10s);
    const ShardLeaderPointer shard = node_->core().components().own_log.Find(ShardId("t"));
    return std::ranges::count_if(shard->state().parts(), [&](const auto& entry) {
      return std::string_view(entry.second->bytes()).contains(text);
    });
  }

  void ExpectErased(std::string_view text) {
    ASSERT_TRUE(
        node_->Run(node_->core().EraseGarbage(0s, node_->runtime().GetTime() + 10min)).ok());
    const ObjectTable& objects = cluster_.server().objects();
    for (const std::string& key : objects.ListKeys()) {
      EXPECT_FALSE(std::string(objects.Get(key)->body).contains(text)) << key;
    }
  }

  sim::Cluster cluster_;
  sim::SimNode* node_ = &cluster_.StartNode("node");
};

TEST_F(ViewLimitsTest, ReaderExhaustsOnlyItsOwnLimit) {
  ASSERT_THAT(Publish(*node_, "t", "part"), IsCommitted());
  ASSERT_THAT(Publish(*node_, "u", "part"), IsCommitted());
  const View first = *OpenView("t", "token:reader");
  const auto open_view = [&](size_t) -> Task<Status> {
    co_return (co_await node_->core().OpenView({"t", 60min}, "token:reader")).status();
  };
  ASSERT_TRUE(
      node_->Run(RunInParallel(node_->runtime(), kMaxViewsPerNamespace - 1, 100, open_view)).ok());
  EXPECT_EQ(OpenView("t", "token:reader").code(), StatusCode::kTooLarge);
  EXPECT_EQ(OpenView("u", "token:reader").code(), StatusCode::kTooLarge);
  EXPECT_TRUE(OpenView("t", "token:other").ok());
  EXPECT_TRUE(OpenView("t").ok());
  ReleaseView(first);
  EXPECT_TRUE(OpenView("u", "token:reader").ok());
}

TEST_F(ViewLimitsTest, ViewsShareOneCopyOfEachSchemaUntilTheLastOneEnds) {
  SetSchema("old schema");
  const std::vector<View> views = {*OpenView("t"), *OpenView("t"), *OpenView("t")};
  EXPECT_EQ(views[2].properties.value().properties.attributes.at("schema"), "old schema");
  SetSchema("new schema");
  const View later = *OpenView("t");
  EXPECT_EQ(CountCopies("old schema"), 1);

  ReleaseView(views[0]);
  cluster_.CrashNode(*node_);
  node_ = &cluster_.StartNode("node");
  ReleaseView(views[1]);
  EXPECT_EQ(CountCopies("old schema"), 1);
  EXPECT_EQ(GetRenewedSchema(views[2]), "old schema");
  EXPECT_EQ(GetRenewedSchema(later), "new schema");
  const Result<pb::Properties> found =
      node_->Run(node_->core().components().revisions.FindProperties(
          "t", views[2].revision, node_->runtime().GetTime() + 30s));
  ASSERT_TRUE(found.ok()) << found.status().message();
  ASSERT_EQ(found->attributes_size(), 1);
  EXPECT_EQ(found->attributes(0).value(), "old schema");

  ReleaseView(views[2]);
  EXPECT_EQ(CountCopies("old schema"), 0);
  EXPECT_EQ(CountCopies("new schema"), 2);
}

TEST_F(ViewLimitsTest, ErasureEndsAViewThatKeepsOnlyAReplacedSchema) {
  SetSchema("secret schema");
  ASSERT_TRUE(OpenView("t").ok());
  SetSchema("new schema");
  ExpectErased("secret schema");
  EXPECT_EQ(CountCopies("secret schema"), 0);
}

TEST_F(ViewLimitsTest, ErasureEndsAViewOfTheSchemaInAFormerShard) {
  cluster_.CloseNode(*node_);
  cluster_.default_config().options.max_shard_count = 2;
  cluster_.default_config().options.split_load = 50;
  node_ = &cluster_.StartNode("node");
  cluster_.StartNode("peer");
  SetSchema("secret schema");
  ASSERT_TRUE(OpenView("t").ok());
  {
    const BackgroundLoad load(*node_, "t");
    for (int count = 0; count < 1000 && cluster_.GetCounters()["shard.splits"] == 0; ++count) {
      cluster_.scheduler().RunFor(50ms);
    }
  }
  ASSERT_GT(cluster_.GetCounters()["shard.splits"], 0);
  SetSchema("new schema");
  ExpectErased("secret schema");
  EXPECT_EQ(CountCopies("secret schema"), 0);
}

}  // namespace
}  // namespace deed
