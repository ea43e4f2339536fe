// The reads of the head and of slots that an acknowledgement or a read proof requires (S5, S15).
#include "log/slot_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace deed {
namespace {

using testing::ElementsAre;

constexpr TimePoint kTime;

class SlotTrackerTest : public testing::Test {
 protected:
  // Slot 0 is in effect. Slot 1 is open, and slots 2 and 3 are its carriers.
  void SetUp() override {
    tracker_.CloseSlot(/*is_continued=*/false, /*next_repeat_distance=*/2);
    tracker_.RecordProof(0);
    tracker_.Advance(kTime);
    tracker_.EndRound(StartRoundWithOpenHead(), /*has_failed=*/false);
    ASSERT_EQ(tracker_.effective_position(), 1);
  }

  void RecordOpenLog(const SlotTracker::Round& round) {
    tracker_.confirmations().RecordOpenHead(round.number, kTime, std::nullopt);
    if (round.reads_fence) {
      tracker_.confirmations().RecordAbsentFence(round.number, kTime);
    }
  }

  SlotTracker::Round StartRoundWithOpenHead() {
    SlotTracker::Round round = tracker_.StartRound(kTime);
    RecordOpenLog(round);
    tracker_.Advance(kTime);
    return round;
  }

  void RecordEmptySlot(const SlotTracker::Round& round, uint64_t sequence) {
    tracker_.RecordEmptySlot(round.number, sequence);
    tracker_.Advance(kTime);
  }

  // Answers a round that reads only the head.
  void ConfirmConclusions() {
    const SlotTracker::Round round = tracker_.StartRound(kTime, /*serves_reads=*/false);
    RecordOpenLog(round);
    tracker_.Advance(kTime);
  }

  SlotTracker tracker_;
};

TEST_F(SlotTrackerTest, ProofCombinesTheRepliesOfLaterRounds) {
  const SlotTracker::RoundNumber required_round = tracker_.RequireReadProof();
  const SlotTracker::Round first = tracker_.StartRound(kTime);
  tracker_.RequireReadProof();
  ASSERT_TRUE(tracker_.HasNewRead());
  const SlotTracker::Round second = StartRoundWithOpenHead();
  EXPECT_FALSE(tracker_.HasNewRead());
  EXPECT_THAT(second.slots, ElementsAre(1, 2, 3));
  RecordEmptySlot(first, 1);
  RecordEmptySlot(second, 2);
  ConfirmConclusions();
  EXPECT_LT(tracker_.proven_read_round(), required_round);
  RecordEmptySlot(first, 3);
  ConfirmConclusions();
  EXPECT_GE(tracker_.proven_read_round(), required_round);
}

TEST_F(SlotTrackerTest, ProvenSegmentTakesEffectOnlyOnceEachCarrierIsChecked) {
  tracker_.CloseSlot(/*is_continued=*/false, /*next_repeat_distance=*/0);
  tracker_.RecordProof(1);
  const SlotTracker::Round round = StartRoundWithOpenHead();
  EXPECT_THAT(round.slots, ElementsAre(2, 3));
  for (const uint64_t sequence : {2, 3}) {
    EXPECT_EQ(tracker_.effective_position(), 1);
    RecordEmptySlot(round, sequence);
    ConfirmConclusions();
  }
  EXPECT_EQ(tracker_.effective_position(), 2);
}

TEST_F(SlotTrackerTest, ReadIsProvenOnlyOnceTheOpenSlotAndEachCarrierAreEmpty) {
  const SlotTracker::RoundNumber required_round = tracker_.RequireReadProof();
  const SlotTracker::Round round = StartRoundWithOpenHead();
  EXPECT_THAT(round.slots, ElementsAre(1, 2, 3));
  for (const uint64_t sequence : {1, 2, 3}) {
    EXPECT_LT(tracker_.proven_read_round(), required_round);
    RecordEmptySlot(round, sequence);
    ConfirmConclusions();
  }
  EXPECT_GE(tracker_.proven_read_round(), required_round);
}

TEST_F(SlotTrackerTest, RoundThatStartedBeforeAReadDoesNotProveIt) {
  const SlotTracker::RoundNumber first_required_round = tracker_.RequireReadProof();
  const SlotTracker::Round round = StartRoundWithOpenHead();
  const SlotTracker::RoundNumber second_required_round = tracker_.RequireReadProof();
  for (const uint64_t sequence : round.slots) {
    RecordEmptySlot(round, sequence);
  }
  ConfirmConclusions();
  EXPECT_GE(tracker_.proven_read_round(), first_required_round);
  EXPECT_LT(tracker_.proven_read_round(), second_required_round);
}

TEST_F(SlotTrackerTest, SegmentNeedsAHeadReadThatWasSentAfterItsProof) {
  tracker_.CloseSlot(/*is_continued=*/false, /*next_repeat_distance=*/0);
  const SlotTracker::Round round = StartRoundWithOpenHead();
  for (const uint64_t sequence : round.slots) {
    RecordEmptySlot(round, sequence);
  }
  const SlotTracker::Round earlier_round = tracker_.StartRound(kTime);
  tracker_.RecordProof(1);
  tracker_.Advance(kTime);
  RecordOpenLog(earlier_round);
  tracker_.Advance(kTime);
  EXPECT_EQ(tracker_.effective_position(), 1);
  EXPECT_LE(tracker_.confirmations().GetSegmentFallbackTime(), kTime);
  ConfirmConclusions();
  EXPECT_EQ(tracker_.effective_position(), 2);
}

TEST_F(SlotTrackerTest, ReadNeedsAHeadReadThatWasSentAfterItsSlotsWereEmpty) {
  const SlotTracker::RoundNumber required_round = tracker_.RequireReadProof();
  const SlotTracker::Round round = StartRoundWithOpenHead();
  for (const uint64_t sequence : round.slots) {
    RecordEmptySlot(round, sequence);
  }
  EXPECT_LT(tracker_.proven_read_round(), required_round);
  EXPECT_LE(tracker_.confirmations().GetReadFallbackTime(), kTime);
  ConfirmConclusions();
  EXPECT_GE(tracker_.proven_read_round(), required_round);
}

}  // namespace
}  // namespace deed
