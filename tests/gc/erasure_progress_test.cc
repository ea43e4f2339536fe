// The erased epochs that a log reports (S35, S123).
#include "leader/erasure_progress.h"

#include "catalog/erasure_state.h"
#include "gc/retirement.h"
#include "leader/shard_leader.h"
#include "tests/gc/collector_fixture.h"

namespace deed {
namespace {

class ErasureProgressTest : public CollectorFixture {
 protected:
  static constexpr uint64_t kFirstEpoch = 5;

  ErasureProgressTest() {
    progress_.Start(operator_.runtime.GetTime(), 60min);
    progress_.RecordAdoption(shard_, kFirstEpoch);
  }

  // Binds a copy of a part in a segment, whose source has stated `source_epoch`.
  void AddCopy(uint64_t source_epoch) {
    pb::Part part;
    part.set_name("copy");
    part.mutable_version()->set_index(1);
    pb::Span& span = *part.mutable_content()->add_spans();
    span.set_object_id(ObjectId::ForSegment({1}, 0).encoded());
    span.set_write_time_ms(1);
    span.set_erased_epoch(source_epoch);
    Change change = shard_.CreateChange();
    change.header.set_last_index(1);
    change.added.push_back(SerializePart(part));
    progress_.PrepareChange(shard_, kFirstEpoch, clock_, change);
    shard_.Apply(change, {}, /*effective_position=*/0);
  }

  uint64_t GetReportedEpoch(uint64_t min_epoch) {
    progress_.BeginCheckpoint(operator_.runtime.GetTime());
    return progress_.EndCheckpoint({}, min_epoch, {}).erased_epoch();
  }

  uint64_t GetSealedEpoch(const LogView& view) {
    const auto sealed =
        operator_.runtime.Run(DescribeSealedLog(operator_.pool, LogId{1}, view, GetDeadline()));
    EXPECT_TRUE(sealed.ok());
    return sealed.ok() ? sealed->erased_epoch() : 0;
  }

  RetentionClock clock_{operator_.runtime, operator_.pool.clocks, NodeMode::kServer, {}};
  ShardLeader shard_{ShardReplica(ShardId("table")), 1, clock_, operator_.runtime.GetTime()};
  ErasureProgress progress_{kFirstEpoch};
};

TEST_F(ErasureProgressTest, ACopyLowersItsShardToTheEpochOfItsSource) {
  AddCopy(2);
  EXPECT_EQ(GetErasedEpoch(shard_), 2);
  EXPECT_EQ(GetReportedEpoch(kFirstEpoch + 2), 2);
}

TEST_F(ErasureProgressTest, ATermThatHasLeftCountsUntilTwoRoundsAreAnnounced) {
  AddCopy(2);
  progress_.ForgetTerm(shard_);
  EXPECT_EQ(GetReportedEpoch(kFirstEpoch), 2);
  EXPECT_EQ(GetReportedEpoch(kFirstEpoch + 1), 2);
  EXPECT_EQ(GetReportedEpoch(kFirstEpoch + 2), kFirstEpoch);
}

TEST_F(ErasureProgressTest, ASealedLogStatesTheLeastEpochOfItsHeadAndItsTail) {
  LogView view;
  EXPECT_EQ(GetSealedEpoch(view), kUnboundedEpoch);
  view.head.set_checkpoint_number(1);
  view.head.mutable_erasure()->set_erased_epoch(7);
  EXPECT_EQ(GetSealedEpoch(view), 7);

  const auto append_segment = [&](std::optional<uint64_t> epoch) {
    auto segment = std::make_shared<pb::Segment>();
    pb::Change& change = *segment->add_changes();
    if (epoch) {
      change.mutable_erasure()->set_erased_epoch(*epoch);
    }
    view.segments.push_back(std::move(segment));
  };
  append_segment(std::nullopt);
  append_segment(9);
  EXPECT_EQ(GetSealedEpoch(view), 7);
  append_segment(3);
  append_segment(4);
  EXPECT_EQ(GetSealedEpoch(view), 3);
}

}  // namespace
}  // namespace deed
