// The idle namespaces that a node adopts for one use stay within its limit (S36), on virtual time.
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::IsEmpty;
using ::testing::SizeIs;

constexpr int kWokenTableCount = 40;
constexpr int kWokenPartCount = 70;  // The removal index has the names of such a drop.
constexpr size_t kWokenLimitBytes = size_t{1} << 20;

class WokenShardsTest : public ::testing::Test {
 protected:
  // Each table has about 150 KB of state, and is unloaded. The retention period is the default.
  WokenShardsTest() {
    sim::SimNode& writer = cluster_.StartNode("writer");
    for (int table = 0; table < kWokenTableCount; ++table) {
      Transaction transaction;
      for (int index = 0; index < kWokenPartCount; ++index) {
        Put put = CreatePut(writer, GetName(table), fmt::format("part-{}", index));
        put.attributes["statistics"] = std::string(2000, 'x');
        transaction.mutations.emplace_back(std::move(put));
      }
      EXPECT_THAT(Commit(writer, std::move(transaction)), IsCommitted());
    }
    cluster_.scheduler().RunFor(10min);
    EXPECT_THAT(writer.core().GetStatus().led_namespaces, IsEmpty());
    cluster_.CloseNode(writer);
    cluster_.default_config().options.buffer_limit_bytes = kWokenLimitBytes;
  }

  static std::string GetName(int table) { return fmt::format("table-{}", table); }

  static size_t MeasureLedBytes(sim::SimNode& node) {
    size_t size_bytes = 0;
    for (const auto& [id, shard] : node.core().components().own_log.GetSession()->shards()) {
      size_bytes += shard->state().EstimateEncodedBytes();
    }
    return size_bytes;
  }

  static void ExpectPublishWithoutDelay(sim::SimNode& node, const std::string& table) {
    const TimePoint start_time = node.runtime().GetTime();
    EXPECT_THAT(Publish(node, table, "next"), IsCommitted());
    EXPECT_LT(node.runtime().GetTime() - start_time, 2s) << table;
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
};

TEST_F(WokenShardsTest, DropsOfIdleTablesStayWithinTheLimitAndKeepTheirHistory) {
  sim::SimNode& node = cluster_.StartNode("node");
  const auto list_first_table = [&](ListOptions options) {
    return node.Run(node.core().ListParts(GetName(0), std::move(options), kNoDeadline));
  };
  const std::string revision = list_first_table({})->revision;
  size_t max_bytes = 0;
  for (int table = 0; table < kWokenTableCount; ++table) {
    ASSERT_THAT(Commit(node, {{Drop{GetName(table)}}}), IsCommitted());
    max_bytes = std::max(max_bytes, MeasureLedBytes(node));
  }
  EXPECT_LT(max_bytes, kWokenLimitBytes * 3 / 2);

  ASSERT_EQ(node.core().components().own_log.Find(ShardId(GetName(0))), nullptr);
  EXPECT_THAT(ListNames(node, GetName(0)), IsEmpty());
  const Result<PartPage> page = list_first_table({.revision = revision});
  ASSERT_EQ(page.status().message(), "");
  EXPECT_THAT(page->parts, SizeIs(kWokenPartCount));
  EXPECT_THAT(node.Run(node.core().ListViews(GetName(0), kNoDeadline))->drops, SizeIs(1));
}

TEST_F(WokenShardsTest, TablesThatStayInUseBlockNoAdoption) {
  sim::SimNode& node = cluster_.StartNode("node");
  std::list<BackgroundLoad> loads;
  for (int table = 0; table < 10; ++table) {
    ASSERT_THAT(Publish(node, GetName(table), "new"), IsCommitted());
    loads.emplace_back(node, GetName(table));
  }
  EXPECT_THAT(node.core().GetStatus().led_namespaces, SizeIs(10));
}

TEST_F(WokenShardsTest, TablesThatStayInUseDelayNoAdoption) {
  sim::SimNode& node = cluster_.StartNode("node");
  std::list<BackgroundLoad> loads;
  for (int table = 0; table < 20; ++table) {
    ExpectPublishWithoutDelay(node, GetName(table));
    loads.emplace_back(node, GetName(table));
  }
}

TEST_F(WokenShardsTest, TablesAboveTheStateLimitDelayNoAdoption) {
  cluster_.default_config().tuning.unload.max_state_bytes = 100'000;
  sim::SimNode& node = cluster_.StartNode("node");
  for (int table = 0; table < 10; ++table) {
    ExpectPublishWithoutDelay(node, GetName(table));
  }
  EXPECT_GT(MeasureLedBytes(node), kWokenLimitBytes);
}

TEST_F(WokenShardsTest, OnlyWritesToUnloadedTablesWaitForSpace) {
  sim::SimNode& other = cluster_.StartNode("other");
  ASSERT_THAT(Publish(other, "remote", "first"), IsCommitted());
  ASSERT_THAT(Publish(other, "orphaned", "first"), IsCommitted());
  sim::SimNode& node = cluster_.StartNode("node");
  std::list<BackgroundLoad> loads;
  for (int table = 0; table < 10; ++table) {
    loads.emplace_back(node, GetName(table));
  }
  cluster_.scheduler().RunFor(1s);
  ASSERT_GT(MeasureLedBytes(node), kWokenLimitBytes);

  ExpectPublishWithoutDelay(node, "new");
  ExpectPublishWithoutDelay(node, "remote");
  cluster_.CrashNode(other);
  ExpectPublishWithoutDelay(node, "orphaned");
}

TEST_F(WokenShardsTest, TablesThatAnErasureKeepsLoadedDelayNoAdoption) {
  sim::SimNode& node = cluster_.StartNode("node");
  const auto report =
      SpawnFuture(node.tasks(), node.core().EraseGarbage(0s, node.runtime().GetTime() + 60min));
  while (node.core().components().epochs.erasure_request_number() == 0) {
    ASSERT_FALSE(report.IsReady());
    cluster_.scheduler().RunFor(100ms);
  }
  std::list<BackgroundLoad> loads;
  for (int table = 0; table < 10; ++table) {
    loads.emplace_back(node, GetName(table));
  }
  cluster_.scheduler().RunFor(1s);
  ASSERT_GT(MeasureLedBytes(node), kWokenLimitBytes);
  ExpectPublishWithoutDelay(node, GetName(10));
}

}  // namespace
}  // namespace deed
