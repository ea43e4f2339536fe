// Two runs of a process whose memory was restored write to one log (S6, S29).
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "log/fork_resolution.h"
#include "log/head_monitor.h"
#include "log/log_tail.h"
#include "log/log_writer.h"
#include "tests/attempt/store_fixture.h"

namespace deed {
namespace {

constexpr LogId kForkedLog{7};

// `first_` writes the log, and `second_` reads it.
class ForkTest : public StoreFixture {
 protected:
  // Both runs share slot 0.
  void SetUp() override { ASSERT_TRUE(WaitUntilEffective(Append()).ok()); }

  uint64_t Append() {
    pb::Change change;
    change.set_namespace_name("own");
    Record record{{Change{change}}};
    const uint64_t position = writer_.Append(record, [](const auto&, const auto&) {});
    scheduler_.RunFor(1ms);
    return position;
  }

  Status WaitUntilEffective(uint64_t position) {
    return first_.runtime.Run(writer_.WaitUntilEffective(position, GetDeadline()));
  }

  Result<std::shared_ptr<const LogView>> LoadLog() {
    LogTail tail(second_.pool, kForkedLog);
    return second_.runtime.Run(tail.Refresh(GetDeadline()));
  }

  // Stores the other run's segment in slot 1.
  void StoreForeignSegment(const std::string& previous_attempt_id) {
    pb::Segment segment = *(*LoadLog())->segments.at(0);
    segment.mutable_slot()->set_sequence(1);
    segment.mutable_changes(0)->set_namespace_name("foreign");
    segment.set_previous_attempt_id(previous_attempt_id);
    const Cord object = EncodeObject({ObjectKind::kSegment, segment.SerializeAsString()}, {});
    ASSERT_TRUE(
        server_.objects().Overwrite(ObjectId::ForSegment(kForkedLog, 1).ToKey(), object).ok());
  }

  const LogOptions options_{.flush_bytes = 1, .min_overlap_count = 0};
  LogWriter writer_{first_.pool, kForkedLog, options_};
  HeadMonitor monitor_{first_.pool, writer_, options_,
                       *first_.runtime.Run(CreateHead(first_.pool, kForkedLog, GetDeadline())),
                       [](const pb::NamespaceTerm&) { return false; }};
};

TEST_F(ForkTest, SegmentWithAnotherPredecessorTakesNoEffect) {
  StoreForeignSegment(std::string(sizeof(AttemptId), 'x'));
  const auto view = LoadLog();
  ASSERT_TRUE(view.ok()) << view.status().message();
  EXPECT_EQ((*view)->segments.size(), 1);
}

TEST_F(ForkTest, WriterWithdrawsItsCarrierOfAnotherVersionOfASlot) {
  StoreForeignSegment((*LoadLog())->segments.at(0)->slot().attempt_id());
  Append();
  ASSERT_FALSE(WaitUntilEffective(Append()).ok());
  ASSERT_TRUE(writer_.is_ended());
  first_.runtime.Run(writer_.WaitForWrites());
  ASSERT_THAT(LoadLog().status().message(), testing::HasSubstr("has two versions"));

  ASSERT_TRUE(first_.runtime.Run(WithdrawForkedSegments(first_.pool, writer_)).ok());
  const auto view = LoadLog();
  ASSERT_TRUE(view.ok()) << view.status().message();
  ASSERT_EQ((*view)->segments.size(), 2);
  EXPECT_EQ((*view)->segments[1]->changes(0).namespace_name(), "foreign");
}

}  // namespace
}  // namespace deed
