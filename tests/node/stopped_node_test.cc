// A node that stops because of its pool or its store (S27, S28).
#include <map>

#include "format/keys.h"
#include "gc/control.h"
#include "log/members.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using testing::HasSubstr;

// Writes a copy of the stopped pool over the running one, and deletes nothing.
class OverwritingRestoreTest : public testing::Test {
 protected:
  OverwritingRestoreTest() {
    sim::SimNode& first = cluster_.StartNode("server");
    EXPECT_THAT(Publish(first, "table", "old"), IsCommitted());
    EXPECT_TRUE(first.Run(PauseCollector(first.pool(), first.runtime().GetTime() + 1min)).ok());
    cluster_.CloseNode(first);
    for (const std::string& key : objects_.ListKeys()) {
      copy_[key] = objects_.Get(key)->body;
    }
    node_ = &cluster_.StartNode("server");
    EXPECT_THAT(Publish(*node_, "table", "new"), IsCommitted());
  }

  void RunFor(Duration duration) {
    cluster_.scheduler().RunUntil([] { return false; }, duration);
  }

  void RestoreCopy() {
    for (const auto& [key, body] : copy_) {
      ASSERT_TRUE(objects_.Overwrite(key, body).ok());
    }
  }

  sim::Cluster cluster_;
  ObjectTable& objects_ = cluster_.server().objects();
  std::map<std::string, Cord> copy_;
  sim::SimNode* node_;
};

TEST_F(OverwritingRestoreTest, WritingNodeStopsWithinASecond) {
  const BackgroundLoad load(*node_, "table");
  RunFor(5s);
  RestoreCopy();
  RunFor(1s);
  EXPECT_THAT(node_->core().GetStatus().stop_reason, HasSubstr("restored"));
  const size_t committed_count = load.committed_count();
  RunFor(5s);
  EXPECT_EQ(load.committed_count(), committed_count);
}

TEST_F(OverwritingRestoreTest, IdleNodeAcknowledgesNoLaterWrite) {
  RunFor(1min);
  RestoreCopy();
  RunFor(1s);
  ASSERT_EQ(node_->core().GetStatus().stop_reason, "");
  // The segment and the head read finish long before the read of the member shard.
  cluster_.server().SetFaults({{.key_prefix = "members/", .latency_multiplier = 20}});
  EXPECT_EQ(Publish(*node_, "table", "later").kind, OutcomeKind::kUnresolved);
}

TEST_F(OverwritingRestoreTest, LaterRevisionsOfTheMemberShardDoNotHideTheRestore) {
  RunFor(1min);
  RestoreCopy();
  sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
  pb::Member member;
  member.set_server_id("server");
  for (int index = 1; index <= 20; ++index) {
    member.set_log_id(index);
    ASSERT_TRUE(
        reader
            .Run(RegisterLog(reader.pool(), PoolSettings().member_shard_count, member, kNoDeadline))
            .ok());
  }
  EXPECT_EQ(Publish(*node_, "table", "later").kind, OutcomeKind::kUnresolved);
}

TEST(StoppedNodeTest, StoredOperationIsUnresolvedAfterAFailedStoreCheck) {
  sim::Cluster cluster;
  sim::SimNode& node = cluster.StartNode("first");
  EXPECT_THAT(Publish(node, "table", "a"), IsCommitted());
  Transaction transaction{.mutations = {CreatePut(node, "table", "b")}};
  const auto count_objects = [&] { return cluster.server().objects().ListKeys().size(); };
  const size_t object_count = count_objects();
  const Future<Result<Outcome>> outcome =
      SpawnFuture(node.tasks(), node.core().Commit(std::move(transaction)));
  cluster.scheduler().RunUntil([&] { return count_objects() > object_count; }, 1s);
  ASSERT_FALSE(outcome.IsReady());
  std::ignore = node.pool().guard->StopWithError({StatusCode::kMisconfigured, "unsafe store"});

  const Outcome result = ExpectOutcome(node.Run(outcome.Take()));
  EXPECT_EQ(result.kind, OutcomeKind::kUnresolved);
  EXPECT_THAT(result.message, HasSubstr("unsafe store"));
  cluster.CrashNode(node);
  EXPECT_THAT(ListNames(cluster.StartNode("second"), "table"), testing::ElementsAre("a", "b"));
}

}  // namespace
}  // namespace deed
