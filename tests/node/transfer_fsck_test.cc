// fsck reports the damage of parts that move between namespaces during the check (S155).
#include <fmt/core.h>

#include "data/part_locations.h"
#include "fsck/fsck.h"
#include "runtime/combinators.h"
#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

enum class MoveKind : uint8_t { kRenameTable, kExchangeLargeTable, kRenamePart };

// The part "damaged" is the only one that uses its object, and has the namespace `holder_`.
class FsckMovesTest : public ::testing::TestWithParam<MoveKind> {
 protected:
  static constexpr int kOtherTableCount = 40;

  void SetUp() override {
    sim::NodeConfig& config = cluster_.default_config();
    config.options.collector.is_enabled = false;
    config.tuning.leader.catalog.flush_bytes = 40'000;
    node_ = &cluster_.StartNode("n0");
    checker_ = &cluster_.StartNode("checker", NodeMode::kReadOnly);
    ASSERT_THAT(Publish(*node_, holder_, "damaged", std::string(size_t{4} << 20, 'x')),
                IsCommitted());
    const pb::Span span =
        node_->Run(node_->core().Resolve({holder_, "damaged"}))->locations->spans[0];
    key_ = ObjectId::Decode(span.object_id())->ToKey();
    offset_ = span.offset();
    ASSERT_FALSE(key_.starts_with("logs/"));
    if (GetParam() == MoveKind::kExchangeLargeTable) {
      Transaction transaction;
      for (int index = 0; index < 1000; ++index) {
        transaction.mutations.emplace_back(CreatePut(*node_, holder_, fmt::format("p{}", index)));
      }
      ASSERT_THAT(Commit(*node_, std::move(transaction)), IsCommitted());
    }
    ASSERT_THAT(Publish(*node_, "a", "first"), IsCommitted());
    for (int index = 0; index < kOtherTableCount; ++index) {
      ASSERT_THAT(Publish(*node_, fmt::format("other{}", index), "first"), IsCommitted());
    }
    cluster_.scheduler().RunFor(3s);
  }

  // Moves the part between the first and the last namespace of a sweep, or to a new namespace.
  void MovePart() {
    std::string target = holder_ == "a" ? "z" : "a";
    Mutation mutation = Rename{holder_, "damaged", "damaged", target};
    if (GetParam() == MoveKind::kRenameTable) {
      target = fmt::format("z{}", move_count_);
      mutation = RenameNamespace{holder_, target};
    } else if (GetParam() == MoveKind::kExchangeLargeTable) {
      mutation = ExchangeNamespaces{holder_, target};
    }
    ASSERT_THAT(Commit(*node_, {{mutation}}), IsCommitted());
    holder_ = target;
    ++move_count_;
  }

  // Pauses the check for one move whenever `is_move_due` returns true for a progress report.
  FsckReport CheckWithMoves(bool verify_data,
                            const std::function<bool(const FsckProgress&)>& is_move_due) {
    bool needs_move = false;
    const FsckOptions options{.verify_data = verify_data,
                              .on_progress = [&](const FsckProgress& progress) {
                                needs_move = is_move_due(progress) || needs_move;
                              }};
    const auto report =
        SpawnFuture(checker_->tasks(),
                    CheckPool(checker_->pool(), PoolSettings().member_shard_count, options, 20min));
    while (cluster_.scheduler().RunUntil([&] { return needs_move || report.IsReady(); }, 5min) &&
           !report.IsReady()) {
      needs_move = false;
      checker_->runtime().Pause();
      MovePart();
      cluster_.scheduler().RunFor(pause_duration_);
      checker_->runtime().Resume();
    }
    EXPECT_GT(move_count_, 0);
    EXPECT_TRUE(report.IsReady() && report.Get().ok());
    return report.IsReady() && report.Get().ok() ? *report.Get() : FsckReport();
  }

  // Moves the part once, after the first namespace of `phase` and before the last one.
  FsckReport CheckWithOneMove(bool verify_data, std::string_view phase) {
    return CheckWithMoves(verify_data, [&](const FsckProgress& progress) {
      return move_count_ == 0 && progress.phase == phase && progress.completed_count == 10;
    });
  }

  void ExpectOneProblem(const FsckReport& report, FsckProblemKind kind) {
    ASSERT_EQ(report.problems.size(), 1);
    EXPECT_EQ(report.problems[0].kind, kind);
    EXPECT_EQ(report.problems[0].object_key, key_);
    EXPECT_THAT(report.problems[0].part_name, ::testing::EndsWith("damaged"));
  }

  ObjectTable& GetObjects() { return cluster_.server().objects(); }

  sim::Cluster cluster_{{.latency = kExpressLatency}};
  sim::SimNode* node_ = nullptr;
  sim::SimNode* checker_ = nullptr;
  std::string holder_ = "z";
  std::string key_;
  uint64_t offset_ = 0;
  int move_count_ = 0;
  Duration pause_duration_ = 200ms;
};

TEST_P(FsckMovesTest, ReportsCorruptDataThatMovesDuringTheVerification) {
  ASSERT_TRUE(GetObjects().Corrupt(key_, offset_ + 50).ok());
  ExpectOneProblem(CheckWithOneMove(true, "verifying parts"), FsckProblemKind::kCorruptData);
}

TEST_P(FsckMovesTest, ReportsAMissingObjectThatMovesDuringTheTrace) {
  ASSERT_TRUE(GetObjects().Delete(key_).ok());
  ExpectOneProblem(CheckWithOneMove(false, "tracing namespaces"), FsckProblemKind::kMissingObject);
}

TEST_P(FsckMovesTest, ReportsAMissingObjectThatMovesDuringTheSearchForItsParts) {
  ASSERT_TRUE(GetObjects().Delete(key_).ok());
  ExpectOneProblem(CheckWithOneMove(false, "finding affected parts in namespaces"),
                   FsckProblemKind::kMissingObject);
}

TEST_P(FsckMovesTest, ReportsAnObjectThatIsLostAndMovesDuringTheVerification) {
  const FsckReport report = CheckWithMoves(true, [&](const FsckProgress& progress) {
    return progress.phase == "verifying parts" && progress.completed_count == 10 &&
           GetObjects().Delete(key_).ok();
  });
  ExpectOneProblem(report, FsckProblemKind::kMissingObject);
}

TEST_P(FsckMovesTest, FinishesWithoutAProblemBesideRepeatedMoves) {
  const FsckReport report = CheckWithMoves(true, [](const FsckProgress& progress) {
    return progress.phase == "verifying parts" && progress.completed_count % 10 == 0;
  });
  EXPECT_EQ(report.problem_count, 0);
  EXPECT_GT(move_count_, 2);
  EXPECT_GE(report.verified_bytes, size_t{4} << 20);
}

TEST_P(FsckMovesTest, StartsAgainIfTheCollectorHasDeletedTheRecordOfAMove) {
  ASSERT_TRUE(GetObjects().Corrupt(key_, offset_ + 50).ok());
  cluster_.default_config().options.collector = {.interval = 1s, .retention = 2s};
  cluster_.StartNode("collector");
  pause_duration_ = 10min;
  ExpectOneProblem(CheckWithOneMove(true, "verifying parts"), FsckProblemKind::kCorruptData);
  EXPECT_GT(cluster_.GetCounters()["fsck.repeated_sweeps"], 0);
}

TEST_P(FsckMovesTest, StartsAgainAlthoughItHasFoundAnotherProblem) {
  ASSERT_THAT(Publish(*node_, "other0", "second", std::string(size_t{4} << 20, 'y')),
              IsCommitted());
  const pb::Span span =
      node_->Run(node_->core().Resolve({"other0", "second"}))->locations->spans[0];
  const std::string other_key = ObjectId::Decode(span.object_id())->ToKey();
  ASSERT_TRUE(GetObjects().Corrupt(other_key, span.offset() + 50).ok());
  ASSERT_TRUE(GetObjects().Corrupt(key_, offset_ + 50).ok());
  cluster_.default_config().options.collector = {.interval = 1s, .retention = 2s};
  cluster_.StartNode("collector");
  pause_duration_ = 10min;
  const FsckReport report = CheckWithOneMove(true, "verifying parts");
  EXPECT_THAT(report.problems, ::testing::UnorderedElementsAre(
                                   ::testing::Field(&FsckProblem::object_key, key_),
                                   ::testing::Field(&FsckProblem::object_key, other_key)));
  EXPECT_EQ(report.problem_count, 2);
}

INSTANTIATE_TEST_SUITE_P(Moves, FsckMovesTest,
                         ::testing::Values(MoveKind::kRenameTable, MoveKind::kExchangeLargeTable,
                                           MoveKind::kRenamePart));

}  // namespace
}  // namespace deed
