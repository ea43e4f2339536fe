// The end of the undo period of an unloaded namespace, and its erasure (S66, S68).
#include "format/keys.h"
#include "pool/binding.h"
#include "pool/unloaded_directory.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::IsEmpty;
using ::testing::Not;

constexpr Duration kUndoPeriod = 10min;
constexpr Duration kWakerPassDuration = 150s;

class UnloadedRetentionTest : public ::testing::Test {
 protected:
  UnloadedRetentionTest() {
    NodeOptions& options = cluster_.default_config().options;
    options.collector = {.interval = 5s, .retention = 5s, .undo_period = 10min};
    options.pool_settings.receipt_retention = 10min;
  }

  ObjectTable& GetObjects() { return cluster_.server().objects(); }
  std::vector<std::string> ListBlobKeys() { return GetObjects().ListKeys("blobs/"); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }

  void WaitUntilUnloaded(sim::SimNode& node) {
    RunFor(1min);
    ASSERT_TRUE(IsUnloaded(node.Run(ReadBinding(node.pool(), ShardId("t"), kNoDeadline))->value));
  }

  sim::SimNode& StartNodeWithPart() {
    sim::SimNode& node = cluster_.StartNode("first");
    EXPECT_THAT(Publish(node, "t", "part", std::string(1 << 20, 'x')), IsCommitted());
    return node;
  }

  void DropAndUnload(sim::SimNode& node) {
    ASSERT_THAT(Commit(node, {{Drop{"t"}}}), IsCommitted());
    WaitUntilUnloaded(node);
    ASSERT_THAT(ListBlobKeys(), Not(IsEmpty()));
  }

  static void RunCollector(sim::SimNode& node) {
    const Result<CollectorRunReport> report = node.Run(node.core().RunCollector(
        {.max_round_count = 5, .max_retention_wait = 1min}, node.runtime().GetTime() + 2min));
    ASSERT_TRUE(report.ok()) << report.status().message();
  }

  static Status Erase(sim::SimNode& node) {
    return node.Run(node.core().EraseGarbage(0s, node.runtime().GetTime() + 2min)).status();
  }

  const std::string directory_key_ =
      GetUnloadedDirectoryKey(GetUnloadedDirectoryIndex(ShardId("t")));
  sim::Cluster cluster_{{.latency = kExpressLatency}};
};

TEST_F(UnloadedRetentionTest, ErasureFindsANamespaceWhoseEntryIsMissing) {
  sim::SimNode& node = StartNodeWithPart();
  DropAndUnload(node);
  cluster_.CloseNode(node);
  ASSERT_TRUE(GetObjects().Delete(directory_key_).ok());
  EXPECT_EQ(Erase(cluster_.StartNode("second")).message(), "");
  EXPECT_THAT(ListBlobKeys(), IsEmpty());
}

TEST_F(UnloadedRetentionTest, ErasureFindsANamespaceWhoseEntryIsOutdated) {
  sim::SimNode& node = StartNodeWithPart();
  WaitUntilUnloaded(node);
  const uint32_t index = GetUnloadedDirectoryIndex(ShardId("t"));
  const UnloadedEntryMap old_entries =
      *node.Run(ReadUnloadedDirectory(node.pool(), index, kNoDeadline));
  DropAndUnload(node);
  const auto roll_back = [&](UnloadedEntryMap& entries) {
    entries = old_entries;
    return true;
  };
  ASSERT_TRUE(node.Run(UpdateUnloadedDirectory(node.pool(), index, roll_back, kNoDeadline)).ok());
  EXPECT_EQ(Erase(node).message(), "");
  EXPECT_THAT(ListBlobKeys(), IsEmpty());
}

TEST_F(UnloadedRetentionTest, ServerWithoutACollectorEndsTheUndoPeriod) {
  cluster_.default_config().options.collector.is_enabled = false;
  sim::SimNode& node = StartNodeWithPart();
  DropAndUnload(node);
  RunFor(kUndoPeriod + kWakerPassDuration);
  EXPECT_GT(cluster_.GetCounters()["view.expired"], 0);
  RunCollector(node);
  EXPECT_THAT(ListBlobKeys(), IsEmpty());
}

TEST_F(UnloadedRetentionTest, CollectorRunEndsTheUndoPeriodWithoutServers) {
  sim::SimNode& node = StartNodeWithPart();
  DropAndUnload(node);
  cluster_.CloseNode(node);
  RunFor(kUndoPeriod);
  for (int count = 0; count < 2; ++count) {
    sim::SimNode& command = cluster_.StartNode("command", NodeMode::kTransient);
    RunCollector(command);
    cluster_.CloseNode(command);
  }
  EXPECT_THAT(ListBlobKeys(), IsEmpty());
}

TEST_F(UnloadedRetentionTest, ClockThatIsBehindExtendsTheUndoPeriodAtMostOnce) {
  sim::SimNode& node = StartNodeWithPart();
  DropAndUnload(node);
  node.runtime().ShiftWallClock(-300min);
  RunFor(kUndoPeriod - 2min);
  EXPECT_THAT(ListBlobKeys(), Not(IsEmpty()));
  RunFor(kUndoPeriod + kWakerPassDuration + 3min);
  EXPECT_THAT(ListBlobKeys(), IsEmpty());
}

TEST_F(UnloadedRetentionTest, ClockThatIsAheadDoesNotWakeANamespaceInEveryPass) {
  sim::SimNode& node = StartNodeWithPart();
  WaitUntilUnloaded(node);
  node.runtime().ShiftWallClock(360min);
  RunFor(3 * kWakerPassDuration);  // The receipt has not expired by then.
  const auto wake_count = cluster_.GetCounters()["node.shards_woken"];
  EXPECT_LE(wake_count, 1);
}

}  // namespace
}  // namespace deed
