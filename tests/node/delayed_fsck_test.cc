// Splits, joins (S125) and collector rounds during a slow read of fsck.
#include <fmt/core.h>

#include "format/keys.h"
#include "fsck/fsck.h"
#include "runtime/combinators.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class DelayedFsckTest : public ::testing::Test {
 protected:
  DelayedFsckTest() {
    sim::NodeConfig& config = cluster_.default_config();
    config.options.collector = {.interval = 200ms, .retention = 1s};
    config.options.max_shard_count = 2;
    config.options.split_load = 50;
    config.tuning.leader.catalog.flush_bytes = 40'000;
    node_ = &cluster_.StartNode("n0");
    cluster_.StartNode("n1");
    checker_ = &cluster_.StartNode("checker", NodeMode::kTransient);
  }

  void WaitForCounter(const std::string& name) {
    ASSERT_TRUE(
        cluster_.scheduler().RunUntil([&] { return cluster_.GetCounters()[name] > 0; }, 1min));
  }

  void SplitTable() {
    const BackgroundLoad load(*node_, "t");
    WaitForCounter("shard.splits");
  }

  void JoinTable() {
    ASSERT_THAT(Commit(*node_, {{SetProperties{"t", {.max_shard_count = 1}}}}), IsCommitted());
    WaitForCounter("shard.joins");
  }

  // The parts are in catalog runs afterwards.
  void FillTable() {
    Transaction transaction;
    for (int index = 0; index < 3000; ++index) {
      transaction.mutations.emplace_back(CreatePut(*node_, "t", fmt::format("p{}", index)));
    }
    ASSERT_THAT(Commit(*node_, std::move(transaction)), IsCommitted());
    cluster_.scheduler().RunFor(5s);
  }

  // Returns once the check reads a key with `key_prefix`. Those reads then wait for 25 s.
  void StartDelayedCheck(std::string key_prefix, FsckOptions options = {}) {
    checker_->store().SetInterceptor([this, key_prefix](const sim::StoreEvent& event) {
      if (event.is_reply || event.method != StoreMethod::kGet ||
          !event.key.starts_with(key_prefix)) {
        return Duration::zero();
      }
      const TimePoint now = checker_->runtime().GetTime();
      release_time_ = release_time_.value_or(now + 25s);
      return std::max(*release_time_ - now, Duration::zero());
    });
    report_ = SpawnFuture(
        checker_->tasks(),
        CheckPool(checker_->pool(), PoolSettings().member_shard_count, std::move(options), 5min));
    ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return release_time_.has_value(); }, 1min));
  }

  void ExpectNoProblem() {
    ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return report_.IsReady(); }, 20min));
    ASSERT_TRUE(report_.Get().ok()) << report_.Get().status().message();
    EXPECT_EQ(report_.Get()->problem_count, 0);
  }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode* node_ = nullptr;
  sim::SimNode* checker_ = nullptr;
  std::optional<TimePoint> release_time_;
  Future<Result<FsckReport>> report_;
};

TEST_F(DelayedFsckTest, StartsAgainIfATableIsJoinedAndItsRunsAreDeletedDuringTheirScan) {
  SplitTable();
  FillTable();
  StartDelayedCheck("packs/");
  JoinTable();
  ASSERT_THAT(Commit(*node_, {{Drop{"t", "p", /*is_permanent=*/true}}}), IsCommitted());
  ExpectNoProblem();
  EXPECT_GT(cluster_.GetCounters()["fsck.repeated_tries"], 0);
}

TEST_F(DelayedFsckTest, CountsTheRemovalsOfShardsThatExistOnlyBetweenTheListingAndTheTrace) {
  ASSERT_THAT(Publish(*node_, "t", "large", std::string(size_t{4} << 20, 'x')), IsCommitted());
  FillTable();
  StartDelayedCheck(GetBindingKey("t"));
  SplitTable();
  ASSERT_THAT(Commit(*node_, {{Remove{"t", "large"}}}), IsCommitted());
  JoinTable();
  ASSERT_LT(checker_->runtime().GetTime(), *release_time_);
  ExpectNoProblem();
}

TEST_F(DelayedFsckTest, VerifiesOnceAlthoughRoundsDeleteTheirRootsMeanwhile) {
  ASSERT_THAT(Publish(*node_, "t", "large", std::string(size_t{4} << 20, 'x')), IsCommitted());
  const BackgroundLoad load(*node_, "busy");
  StartDelayedCheck("blobs/", {.verify_data = true});
  ExpectNoProblem();
  EXPECT_EQ(cluster_.GetCounters()["fsck.repeated_sweeps"], 0);
}

}  // namespace
}  // namespace deed
