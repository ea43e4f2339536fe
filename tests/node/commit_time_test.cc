// The commit time of a name never decreases (S260), on virtual time.
#include <fmt/core.h>

#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

class CommitTimeTest : public ::testing::Test {
 protected:
  CommitTimeTest() {
    NodeOptions& options = cluster_.default_config().options;
    options.max_shard_count = 3;
    options.split_load = 50;
    options.join_delay = 60s;
    for (int index = 0; index < 3; ++index) {
      nodes_.push_back(&cluster_.StartNode(fmt::format("n{}", index)));
    }
  }

  static Put CreateEmptyPut(std::string namespace_name, std::string name) {
    return {.namespace_name = std::move(namespace_name),
            .name = std::move(name),
            .overwrite = true,
            .is_empty = true};
  }

  uint64_t GetCommitTimeMs(const std::string& namespace_name, const std::string& name) {
    const Result<Part> part = GetNode().Run(GetNode().core().Resolve({namespace_name, name}));
    EXPECT_TRUE(part.ok()) << part.status().message();
    return part.ok() ? part->info.commit_time_ms : 0;
  }

  // Returns the commit time.
  uint64_t PutPart(const std::string& namespace_name, const std::string& name) {
    EXPECT_THAT(Commit(GetNode(), {{CreateEmptyPut(namespace_name, name)}}), IsCommitted());
    return GetCommitTimeMs(namespace_name, name);
  }

  // A node with two fast clocks commits the names, and ends. Returns the commit time.
  uint64_t PutPostdatedParts(const std::string& namespace_name,
                             const std::vector<std::string>& names) {
    sim::NodeConfig config = cluster_.default_config();
    config.options.server_id = "fast";
    sim::SimNode& node = cluster_.AddNode(std::move(config));
    node.runtime().ShiftWallClock(60min);
    node.store().SetClockError(60min);
    EXPECT_TRUE(node.Run(node.Start()).ok());
    Transaction transaction{.operation_id = GetNode().core().CreateOperationId()};
    for (const std::string& name : names) {
      transaction.mutations.emplace_back(CreateEmptyPut(namespace_name, name));
    }
    EXPECT_THAT(Commit(node, std::move(transaction)), IsCommitted());
    cluster_.CloseNode(node);
    const uint64_t time_ms = GetCommitTimeMs(namespace_name, names[0]);
    EXPECT_GT(time_ms, GetWallTimeMs() + 59min / 1ms);
    return time_ms;
  }

  void SplitTable() {
    const BackgroundLoad load(GetNode(), "t");
    ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return GetCounter("shard.splits") > 0; }, 60s));
  }

  sim::SimNode& GetNode() { return *nodes_[0]; }
  uint64_t GetWallTimeMs() { return cluster_.runtime().GetWallTimeMs(); }
  void RunFor(Duration duration) { cluster_.scheduler().RunFor(duration); }
  uint64_t GetCounter(const std::string& name) { return cluster_.GetCounters()[name]; }

  sim::Cluster cluster_{{.latency = {}}};
  std::vector<sim::SimNode*> nodes_;
};

TEST_F(CommitTimeTest, SuccessorsOfAPostdatedPartHaveLaterDates) {
  uint64_t time_ms = PutPostdatedParts("t", {"part"});
  for (int count = 0; count < 3; ++count) {
    ASSERT_THAT(Commit(GetNode(), {{Remove{"t", "part"}}}), IsCommitted());
    RunFor(2s);
    const uint64_t previous_ms = std::exchange(time_ms, PutPart("t", "part"));
    EXPECT_GT(time_ms / 1000, previous_ms / 1000);
  }
}

TEST_F(CommitTimeTest, NoTimeDecreasesInASplitOrAJoin) {
  const std::vector<std::string> names{"a", "b", "c", "d", "e", "f", "g", "h"};
  std::vector<uint64_t> times_ms(names.size(), PutPostdatedParts("t", names));
  const auto overwrite_parts = [&] {
    for (size_t index = 0; index < names.size(); ++index) {
      const uint64_t previous_ms = std::exchange(times_ms[index], PutPart("t", names[index]));
      EXPECT_GE(times_ms[index], previous_ms);
      RunFor(2s);  // The times of the shards diverge.
    }
  };
  SplitTable();
  overwrite_parts();
  ASSERT_TRUE(cluster_.scheduler().RunUntil([&] { return GetCounter("shard.joins") > 0; }, 5min));
  std::ranges::fill(times_ms, std::ranges::max(times_ms));
  overwrite_parts();
}

TEST_F(CommitTimeTest, ARenameTakesTheTimeOfItsSource) {
  const uint64_t time_ms = PutPostdatedParts("source", {"first", "second"});
  ASSERT_THAT(Commit(GetNode(), {{CreateEmptyPut("source", "other")}}), IsCommitted());
  PutPart("local", "other");
  ASSERT_THAT(Commit(*nodes_[1], {{CreateEmptyPut("remote", "other")}}), IsCommitted());
  for (const auto& [name, target] : {std::pair("first", "local"), std::pair("second", "remote")}) {
    ASSERT_THAT(Commit(GetNode(), {{Rename{"source", name, name, target}}}), IsCommitted());
    EXPECT_GE(GetCommitTimeMs(target, name), time_ms);
  }
}

TEST_F(CommitTimeTest, BothNamesOfAnExchangeOrARenameKeepTheGreaterTime) {
  const uint64_t time_ms = PutPostdatedParts("a", {"part"});
  PutPart("b", "part");
  ASSERT_THAT(Commit(GetNode(), {{ExchangeNamespaces{"a", "b"}}}), IsCommitted());
  EXPECT_GE(PutPart("a", "part"), time_ms);
  EXPECT_GE(PutPart("b", "part"), time_ms);
  ASSERT_THAT(Commit(GetNode(), {{RenameNamespace{"b", "c"}}}), IsCommitted());
  EXPECT_GE(PutPart("c", "part"), time_ms);
}

TEST_F(CommitTimeTest, APostdatedTableStillExpiresAndSelectsItsStates) {
  PutPostdatedParts("t", {"first"});
  PutPart("t", "second");
  const uint64_t time_ms = GetWallTimeMs();
  RunFor(2s);
  ASSERT_THAT(Commit(GetNode(), {{Remove{"t", "second"}}}), IsCommitted());
  const auto point = GetNode().Run(GetNode().core().FindRestorePoint({"t", "", {}, time_ms}));
  ASSERT_TRUE(point.ok()) << point.status().message();
  EXPECT_NEAR(point->state_time_ms, time_ms, 100);
  const auto list_parts = [&] {
    return GetNode().Run(
        GetNode().core().ListParts("t", {.revision = point->revision}, kNoDeadline));
  };
  EXPECT_EQ(list_parts()->parts.size(), 2);
  RunFor(20min);
  EXPECT_EQ(list_parts().code(), StatusCode::kExpired);
}

TEST_F(CommitTimeTest, AStepOfTheStoreClockPostdatesNoCommit) {
  PutPart("t", "part");
  GetNode().store().SetClockError(10min);
  for (int count = 0; count < 100; ++count) {
    RunFor(1s);
    const uint64_t time_ms = PutPart("t", "part");
    EXPECT_LE(time_ms, GetWallTimeMs());
  }
}

// Several store machines answer, and the clock of one is ahead.
TEST_F(CommitTimeTest, MixedDatesCostNoSegmentAndHideNoState) {
  PutPart("t", "first");
  RunFor(10s);
  int reply_count = 0;
  int segment_count = 0;
  GetNode().store().SetInterceptor([&](const sim::StoreEvent& event) {
    if (!event.is_reply && event.method == StoreMethod::kPut && event.key.starts_with("logs/") &&
        !event.key.contains("checkpoints/") && !event.key.ends_with("head")) {
      ++segment_count;
    }
    GetNode().store().SetClockError(event.is_reply && ++reply_count % 5 == 0 ? 5s : 0s);
    return Duration::zero();
  });
  std::vector<uint64_t> times_ms;
  for (int index = 0; index < 150; ++index) {
    PutPart("t", fmt::format("part{:03}", index));
    times_ms.push_back(GetWallTimeMs());
    RunFor(50ms);
  }
  GetNode().store().SetInterceptor(nullptr);
  GetNode().store().SetClockError(0s);
  EXPECT_EQ(segment_count, 150);
  RunFor(10s);
  for (size_t index = 45; index < times_ms.size(); index += 30) {
    sim::SimNode& node = *nodes_[1];
    const auto point = node.Run(node.core().FindRestorePoint({"t", "", {}, times_ms[index]}));
    ASSERT_TRUE(point.ok()) << point.status().message();
    const size_t part_count =
        node.Run(node.core().ListParts("t", {.prefix = "part", .revision = point->revision},
                                       kNoDeadline))
            ->parts.size();
    EXPECT_LE(part_count, index + 1);
    EXPECT_GE(part_count + 21, index + 1);  // A second has 20 publishes.
  }
}

TEST_F(CommitTimeTest, ASplitTableDoesNotDelayItsCommits) {
  PutPart("t", "part");
  SplitTable();
  RunFor(5s);
  cluster_.network().SetOptions({.min_latency = 0ms, .max_latency = 0ms});
  const TimePoint start_time = cluster_.scheduler().GetTime();
  ASSERT_THAT(Commit(GetNode(), {{CreateEmptyPut("t", "part")}}), IsCommitted());
  EXPECT_LT(cluster_.scheduler().GetTime() - start_time, 10ms);
}

}  // namespace
}  // namespace deed
