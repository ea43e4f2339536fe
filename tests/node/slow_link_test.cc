// Work that makes progress on a slow link to the store finishes, however long it takes.
#include <random>

#include "attempt/deleter.h"
#include "attempt/register.h"
#include "format/keys.h"
#include "node/node_components.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

constexpr size_t kAttributeBytes = 10'000;

class SlowLinkTest : public testing::Test {
 protected:
  SlowLinkTest() {
    cluster_.default_config().options.collector.is_enabled = false;
    // The simulated link delays the first bytes of concurrent transfers, so a load has only one.
    LogOptions& log = cluster_.default_config().tuning.leader.log;
    log.max_segment_metadata_bytes = log.checkpoint_object_bytes = log.section_bytes = 64 << 20;
  }

  // Commits one record with incompressible manifests of about `byte_count` bytes.
  void CommitManifests(sim::SimNode& node, const std::string& namespace_name, size_t byte_count,
                       std::chrono::milliseconds timeout = kDefaultTimeout) {
    Transaction transaction;
    transaction.timeout = timeout;
    for (size_t index = 0; index < byte_count / kAttributeBytes; ++index) {
      Put put = CreatePut(node, namespace_name, fmt::format("part_{}", part_count_++), "x");
      std::string value(kAttributeBytes, ' ');
      std::ranges::generate(value, [&] { return static_cast<char>(' ' + random_() % 95); });
      put.attributes = {{"statistics", std::move(value)}};
      transaction.mutations.emplace_back(std::move(put));
    }
    ASSERT_THAT(Commit(node, std::move(transaction)), IsCommitted());
  }

  // The node has measured the latency of that link already, so it sends few hedges.
  void LimitLink(sim::SimNode& node, uint64_t bytes_per_second) {
    cluster_.server().SetFaults(
        {{.client = node.address(), .client_bytes_per_second = bytes_per_second}});
    for (int count = 0; count < 64; ++count) {
      node.pool().control_reads.latency.Record(2s, 0);
      node.pool().control_writes.latency.Record(2s, 0);
      node.pool().bulk_writes.latency.Record(2s, 0);
    }
  }

  sim::Cluster cluster_;
  std::minstd_rand random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  size_t part_count_ = 0;
};

TEST_F(SlowLinkTest, TakeoverFinishesAfterItsCallerHasTimedOut) {
  sim::SimNode& leader = cluster_.StartNode("leader");
  sim::SimNode& successor = cluster_.StartNode("successor");
  ASSERT_THAT(Publish(leader, "small", "first"), IsCommitted());
  CommitManifests(leader, "large", 30'000'000);
  cluster_.CrashNode(leader);
  LimitLink(successor, 200'000);  // The tail takes 150 s.
  EXPECT_EQ(Publish(successor, "small", "second").kind, OutcomeKind::kUnresolved);
  cluster_.scheduler().RunFor(170s);
  EXPECT_THAT(Publish(successor, "small", "third"), IsCommitted());
}

TEST_F(SlowLinkTest, LoadFinishesAfterItsCallerHasTimedOut) {
  sim::SimNode& leader = cluster_.StartNode("leader");
  CommitManifests(leader, "table", 30'000'000);
  cluster_.CloseNode(leader);
  sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
  LimitLink(reader, 160'000);  // The compressed checkpoint takes 155 s.
  EXPECT_EQ(reader.Run(reader.Fetch({"table", "part_0"})).code(), StatusCode::kUnavailable);
  cluster_.scheduler().RunFor(120s);
  EXPECT_TRUE(reader.Run(reader.Fetch({"table", "part_0"})).ok());
}

TEST_F(SlowLinkTest, LoadEndsWhileTheStoreFails) {
  sim::SimNode& leader = cluster_.StartNode("leader");
  CommitManifests(leader, "table", 1'000'000);
  cluster_.CloseNode(leader);
  sim::SimNode& reader = cluster_.StartNode("reader", NodeMode::kReadOnly);
  cluster_.server().SetFaults({{.key_prefix = "logs/", .read_error = 1}});
  EXPECT_EQ(reader.Run(reader.Fetch({"table", "part_0"})).code(), StatusCode::kUnavailable);
  cluster_.scheduler().RunFor(5min);
  size_t request_count = 0;
  reader.store().SetInterceptor([&](const sim::StoreEvent& event) {
    request_count += event.key.starts_with("logs/") ? 1 : 0;
    return Duration::zero();
  });
  cluster_.scheduler().RunFor(1min);
  reader.store().SetInterceptor(nullptr);
  EXPECT_EQ(request_count, 0);
}

TEST_F(SlowLinkTest, LeaderIsNotSealedWhileItUploadsALargeSegment) {
  sim::SimNode& leader = cluster_.StartNode("leader");
  sim::SimNode& peer = cluster_.StartNode("peer");
  ASSERT_THAT(Publish(leader, "table", "first"), IsCommitted());
  cluster_.server().SetFaults({{.client_bytes_per_second = 1'000'000}});
  const BackgroundLoad load(peer, "table");
  Transaction transaction;
  for (int index = 0; index < 40; ++index) {
    transaction.mutations.emplace_back(
        CreatePut(leader, "table", fmt::format("part_{}", index), std::string(400'000, 'x')));
  }
  EXPECT_THAT(Commit(leader, std::move(transaction)), IsCommitted());
  EXPECT_EQ(cluster_.GetCounters()["log.seals_created"], 0);
}

TEST_F(SlowLinkTest, CollectorSealsNoLeaderThatUploadsASegmentOrACheckpoint) {
  cluster_.default_config().tuning.placement.slow_store_delay = 60min;  // No node is degraded.
  sim::SimNode& leader = cluster_.StartNode("leader");
  cluster_.default_config().options.collector.is_enabled = true;
  cluster_.StartNode("collector");
  ASSERT_THAT(Publish(leader, "table", "first"), IsCommitted());
  LimitLink(leader, 200'000);  // Each upload takes over 2 minutes.
  CommitManifests(leader, "table", 30'000'000, 5min);
  cluster_.scheduler().RunFor(5min);
  EXPECT_EQ(cluster_.GetCounters()["gc.seals"], 0);
  const Result<Revision<pb::Head>> head = leader.Run(ReadRegister<pb::Head>(
      leader.pool(), GetHeadKey(leader.core().components().own_log.GetSession()->log()),
      kNoDeadline));
  ASSERT_TRUE(head.ok());
  EXPECT_GE(head->value.floor(), 2);
}

TEST_F(SlowLinkTest, DegradedNodeHandsOverATermWhoseBindingWasAppliedLate) {
  sim::SimNode& degraded = cluster_.StartNode("degraded");
  sim::SimNode& healthy = cluster_.StartNode("healthy");
  cluster_.server().SetFaults({{.key_prefix = GetBindingKey("table"),
                                .methods = {StoreMethod::kPut},
                                .late_apply = 1,
                                .late_apply_ms = 40'000}});
  EXPECT_EQ(Publish(degraded, "table", "first").kind, OutcomeKind::kUnresolved);
  cluster_.server().SetFaults({{.client = "degraded", .latency_multiplier = 40}});
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return degraded.core().IsDegraded(); }, 60s));
  cluster_.scheduler().RunFor(15s);
  EXPECT_THAT(Publish(healthy, "table", "second"), IsCommitted());
  EXPECT_EQ(cluster_.GetCounters()["node.late_bindings_adopted"], 1);
}

TEST_F(SlowLinkTest, DeletionsShrinkUntilTheStoreAnswersInTime) {
  sim::SimNode& node = cluster_.StartNode("node");
  node.store().SetInterceptor([](const sim::StoreEvent& event) -> Duration {
    return event.is_reply ? 0ms : 100ms * static_cast<int64_t>(event.key_count - 1);
  });
  std::vector<std::string> keys;
  for (int index = 0; index < 2000; ++index) {
    keys.push_back(fmt::format("key_{}", index));
    ASSERT_TRUE(cluster_.server().objects().Overwrite(keys.back(), Cord("x")).ok());
  }
  const auto refused = node.Run(DeleteKeys(node.pool(), keys, node.runtime().GetTime() + 2min));
  ASSERT_TRUE(refused.ok()) << refused.status().message();
  EXPECT_THAT(*refused, testing::IsEmpty());
  EXPECT_EQ(
      std::ranges::count_if(
          keys, [&](const std::string& key) { return cluster_.server().objects().Get(key).ok(); }),
      0);
}

}  // namespace
}  // namespace deed
