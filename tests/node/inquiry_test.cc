// The inquiries of a participant about its old locks (S41), on virtual time.
#include <fmt/core.h>

#include <string>
#include <vector>

#include "cluster_fixture.h"
#include "node/node_components.h"

namespace deed {
namespace {

constexpr size_t kInquiredTryCount = 200;

// `home` leads the namespace "a", which is the home of the transactions, and `participant` "b".
struct InquiryTest : testing::Test {
  InquiryTest() {
    EXPECT_THAT(Publish(home, "a", "first"), IsCommitted());
    EXPECT_THAT(Publish(participant, "b", "first"), IsCommitted());
    for (size_t index = 0; index < kInquiredTryCount; ++index) {
      const std::string name = fmt::format("p{}", index);
      transactions.push_back({{CreatePut(home, "a", name), CreatePut(home, "b", name)}, {}, 5min});
    }
  }

  Future<Result<Outcome>> StartTransaction(size_t index) {
    return SpawnFuture(home.tasks(), home.core().Commit(std::move(transactions[index])));
  }

  uint64_t GetCounter(const std::string& name) { return cluster.GetCounters().at(name); }

  sim::Cluster cluster;
  sim::SimNode& home = cluster.StartNode("home");
  sim::SimNode& participant = cluster.StartNode("participant");
  std::vector<Transaction> transactions;
};

TEST_F(InquiryTest, SlowTriesCauseFewInquiries) {
  cluster.server().SetFaults({{.latency_multiplier = 20}});
  std::vector<Future<Result<Outcome>>> outcomes;
  for (size_t index = 0; index < kInquiredTryCount; ++index) {
    outcomes.push_back(StartTransaction(index));
    cluster.scheduler().RunFor(100ms);
  }
  cluster.scheduler().RunFor(20s);
  for (const Future<Result<Outcome>>& outcome : outcomes) {
    ASSERT_TRUE(outcome.IsReady());
    EXPECT_THAT(ExpectOutcome(outcome.Get()), IsCommitted());
  }
  EXPECT_EQ(GetCounter("shard.commits"), kInquiredTryCount);
  // Each of the two nodes has old locks for 20 to 25 s, and its backoff reaches 4 s.
  EXPECT_THAT(GetCounter("shard.inquiries"), testing::AllOf(testing::Gt(0), testing::Le(16)));
}

TEST_F(InquiryTest, FewInquiriesEndAllTriesOfACrashedHome) {
  for (size_t index = 0; index < kInquiredTryCount; ++index) {
    StartTransaction(index);
  }
  // The other tries have their intents by then.
  cluster.scheduler().RunUntil([&] { return GetCounter("shard.commits") > 0; });
  cluster.CrashNode(home);
  cluster.scheduler().RunFor(3s);
  EXPECT_GE(GetCounter("shard.resolutions_by_inquiry"), kInquiredTryCount / 4);
  EXPECT_LE(GetCounter("shard.inquiries"), 4);
  const ShardLeaderPointer shard = participant.core().components().own_log.Find(ShardId("b"));
  ASSERT_NE(shard, nullptr);
  EXPECT_THAT(shard->control().locks().locks(), testing::SizeIs(0));
}

}  // namespace
}  // namespace deed
