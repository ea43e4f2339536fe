#include "catalog/timeline.h"

#include <gtest/gtest.h>

#include "catalog/namespace_state.h"

namespace deed {
namespace {

pb::Change CreateChange(uint64_t index, uint64_t time_ms, bool is_move = false) {
  pb::Change change;
  change.set_last_index(index);
  change.set_time_ms(time_ms);
  change.set_is_move(is_move);
  return change;
}

// Returns the commit time.
uint64_t RecordCommit(uint64_t index, uint64_t clock_time_ms, Timeline& timeline) {
  pb::Change change = CreateChange(index, clock_time_ms);
  change.set_transaction_time_ms(timeline.GetNextCommitTimeMs(clock_time_ms));
  timeline.RecordTransaction(change);
  return change.transaction_time_ms();
}

pb::Cut CreateCut(uint64_t index, uint64_t time_ms) {
  pb::Cut cut;
  cut.add_positions()->set_index(1);
  cut.add_positions()->set_index(index);
  cut.set_time_ms(time_ms);
  return cut;
}

Timeline LoadTimeline(const pb::Timeline& message) {
  Timeline timeline;
  timeline.Merge(message);
  return timeline;
}

// The entries have the indexes 1, 2 and so on.
pb::Timeline CreateStoredTimeline(std::initializer_list<uint64_t> times_ms) {
  pb::Timeline message;
  for (const uint64_t time_ms : times_ms) {
    message.add_times_ms(time_ms);
    message.add_indexes(message.times_ms_size());
  }
  return message;
}

TEST(TimelineTest, FindsAMoveAfterLaterChangesInItsSecond) {
  Timeline original;
  original.RecordTransaction(CreateChange(1, 10'100));
  original.RecordTransaction(CreateChange(2, 10'200, /*is_move=*/true));
  original.RecordTransaction(CreateChange(3, 10'300));
  for (const Timeline& timeline : {original, LoadTimeline(original.message())}) {
    EXPECT_EQ(timeline.FindIndexBefore(10'199), 1);
    EXPECT_EQ(timeline.FindIndexBefore(10'299), 2);
    EXPECT_EQ(timeline.message().move().time_ms(), 10'200);
  }
}

TEST(TimelineTest, ALaterChangeLowersThePositionTimesButNotTheCommitTimes) {
  Timeline original;
  uint64_t index = 0;
  for (const uint64_t time_ms : {5'000, 130'000, 11'000, 12'000}) {
    original.RecordTransaction(CreateChange(++index, time_ms));
  }
  for (const Timeline& timeline : {original, LoadTimeline(original.message())}) {
    EXPECT_EQ(timeline.FindIndexBefore(10'999), 1);
    EXPECT_EQ(timeline.FindIndexBefore(11'500), 3);
    EXPECT_EQ(timeline.FindIndexBefore(12'000), 4);
    EXPECT_EQ(timeline.GetNextCommitTimeMs(12'000), 130'000);
  }
}

TEST(TimelineTest, APositionHasTheGreaterTimeOfTwoClocks) {
  Timeline timeline;
  timeline.RecordTransaction(CreateChange(1, 100'000));
  pb::Change change = CreateChange(2, 50'000);
  change.set_max_time_ms(110'000);
  timeline.RecordTransaction(change);
  EXPECT_EQ(timeline.FindIndexBefore(109'999), 1);
  EXPECT_EQ(timeline.FindIndexBefore(110'000), 2);
}

TEST(TimelineTest, CommitTimesEqualACorrectClock) {
  Timeline timeline;
  uint64_t index = 0;
  for (const uint64_t time_ms : {100'000, 100'000, 100'001, 100'002, 100'700, 200'000}) {
    EXPECT_EQ(RecordCommit(++index, time_ms, timeline), time_ms);
  }
}

TEST(TimelineTest, CommitTimesThatAreAheadAdvanceUntilTheClockReachesThem) {
  Timeline timeline;
  RecordCommit(1, 160'000, timeline);
  EXPECT_EQ(RecordCommit(2, 100'000, timeline), 161'000);
  uint64_t commit_time_ms = 0;
  for (uint64_t time_ms = 100'001; time_ms <= 222'000; ++time_ms) {
    commit_time_ms = RecordCommit(time_ms, time_ms, timeline);
    ASSERT_EQ(commit_time_ms, 161'000 + (time_ms - 100'000) / 2);
  }
  EXPECT_EQ(commit_time_ms, 222'000);
  EXPECT_EQ(RecordCommit(222'100, 222'100, timeline), 222'100);
}

TEST(TimelineTest, KeepsTheFirstAndTheRecentOnesOfManyCuts) {
  Timeline timeline;
  for (uint64_t index = 1; index <= 10'000; ++index) {
    timeline.RecordCut(CreateCut(index, 15'000 * index));
  }
  const pb::Timeline message = timeline.message();
  timeline.Merge(message);
  const auto& cuts = timeline.message().cuts();
  ASSERT_EQ(cuts.size(), message.cuts_size());
  EXPECT_LE(cuts.size(), 128);
  EXPECT_EQ(cuts[0].time_ms(), 15'000);
  EXPECT_EQ(cuts[cuts.size() - 64].time_ms(), 15'000 * (10'000 - 63));
  timeline.DropBefore(15'000 * 9'999 + 1);
  ASSERT_EQ(cuts.size(), 2);
  EXPECT_EQ(cuts[0].time_ms(), 15'000 * 9'999);
}

TEST(TimelineTest, ADisputeOfFormat5SelectsTheStateBeforeIt) {
  pb::Timeline stored = CreateStoredTimeline({5'000, 11'000, 12'000, 40'000});
  stored.mutable_dispute()->set_index(3);
  stored.mutable_dispute()->set_min_time_ms(10'000);
  stored.mutable_dispute()->set_max_time_ms(70'000);
  const Timeline timeline = LoadTimeline(stored);
  EXPECT_EQ(timeline.FindIndexBefore(39'999), 1);
  EXPECT_EQ(timeline.FindIndexBefore(40'000), 4);
  EXPECT_EQ(timeline.GetNextCommitTimeMs(40'000), 40'000);
}

TEST(TimelineTest, AStepOfFormat5SelectsTheStateBeforeItAndKeepsItsCommitTime) {
  pb::Timeline stored = CreateStoredTimeline({5'000, 11'000, 12'000});
  stored.set_min_ambiguous_time_ms(11'000);
  stored.set_max_ambiguous_time_ms(130'000);
  stored.set_max_commit_time_ms(130'000);
  const Timeline timeline = LoadTimeline(stored);
  EXPECT_EQ(timeline.FindIndexBefore(129'999), 1);
  EXPECT_EQ(timeline.FindIndexBefore(130'000), 3);
  EXPECT_EQ(timeline.GetNextCommitTimeMs(12'000), 130'000);
}

TEST(TimelineTest, AClockJumpRecordOfFormat5DelaysTheChangesSinceItsStart) {
  pb::Change jump = CreateChange(0, 10'000);
  jump.set_is_relocation(true);
  jump.set_max_time_ms(31'000);
  NamespaceState state;
  for (const pb::Change& change : {CreateChange(1, 5'000), CreateChange(2, 10'500), jump}) {
    ASSERT_TRUE(state.Apply(change, {}).ok());
  }
  EXPECT_EQ(state.timeline().FindIndexBefore(30'999), 1);
  EXPECT_EQ(state.timeline().FindIndexBefore(31'000), 2);
}

}  // namespace
}  // namespace deed
