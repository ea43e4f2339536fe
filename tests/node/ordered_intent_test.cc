// Reads of a shard whose decided try must follow an undecided one, after all leaders crash (S142).
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class OrderedIntentTest : public ::testing::Test {
 protected:
  void SetUp() override {
    cluster_.default_config().options.collector.is_enabled = false;
    sim::SimNode& leader = cluster_.StartNode("leader");
    sim::SimNode& first = cluster_.StartNode("first");
    sim::SimNode& second = cluster_.StartNode("second");
    ASSERT_THAT(Commit(leader, {{SetProperties{"t", {{}, 0, "/"}}}}), IsCommitted());
    ASSERT_THAT(Publish(first, "a", "part"), IsCommitted());
    ASSERT_THAT(Publish(second, "b", "part"), IsCommitted());
    cluster_.scheduler().RunFor(2s);
    cluster_.server().SetFaults(
        {{.methods = {StoreMethod::kPut}, .client = "first", .error_before_apply = 1}});
    StartMove(first, "a", "key/first");
    StartMove(second, "b", "key/second");
    for (sim::SimNode* node : {&leader, &first, &second}) {
      cluster_.CrashNode(*node);
    }
    cluster_.server().SetFaults({});
  }

  void StartMove(sim::SimNode& node, const std::string& source, const std::string& name) {
    const Rename rename{
        .namespace_name = source, .name = "part", .to_name = name, .to_namespace = "t"};
    SpawnFuture(node.tasks(), node.core().Commit({{rename}}));
    cluster_.scheduler().RunFor(300ms);
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
};

TEST_F(OrderedIntentTest, AReadOnlyNodeResolvesTheDecidedName) {
  sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
  ASSERT_THAT(ListNames(reader, "b"), ::testing::IsEmpty());
  EXPECT_TRUE(reader.Run(reader.Fetch({"t", "key/second"})).ok());
  EXPECT_EQ(reader.Run(reader.Fetch({"t", "key/first"})).code(), StatusCode::kNotFound);
  // The first coordinator may be alive, and could still bind the lower sequence.
  EXPECT_THAT(reader.Run(reader.core().ListParts("t", {}, reader.runtime().GetTime() + 10s))
                  .status()
                  .message(),
              ::testing::HasSubstr("no leader has applied"));
}

TEST_F(OrderedIntentTest, AListingGivesTheShardALeader) {
  sim::SimNode& node = cluster_.StartNode("command", NodeMode::kTransient);
  EXPECT_THAT(ListNames(node, "t"), ::testing::ElementsAre("key/second"));
}

}  // namespace
}  // namespace deed
