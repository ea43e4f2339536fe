#include <gtest/gtest.h>

#include "catalog/timeline.h"

namespace deed {
namespace {

TEST(TimelineMoveTest, FindsAMoveAfterLaterChangesInItsSecond) {
  Timeline original;
  original.Advance(1, 10'100, /*is_move=*/false);
  original.Advance(2, 10'200, /*is_move=*/true);
  original.Advance(3, 10'300, /*is_move=*/false);
  Timeline loaded;
  loaded.Merge(original.message());
  for (const Timeline* timeline : {&original, &loaded}) {
    EXPECT_EQ(timeline->FindIndex(10'199), std::nullopt);
    EXPECT_EQ(timeline->FindIndex(10'299), 2);
  }
}

TEST(TimelineMoveTest, KeepsPostdatedTimesAfterTheirPositionsAndBesideSmallerErrors) {
  Timeline original;
  uint64_t index = 0;
  for (const uint64_t time_ms : {100'000, 701'000, 705'000, 106'000}) {
    original.Advance(++index, time_ms, /*is_move=*/false);
  }
  for (uint64_t time_ms = 1'000'000; time_ms < 3'000'000; time_ms += 100'000) {
    original.Advance(++index, time_ms + 2000, /*is_move=*/false);
    original.Advance(++index, time_ms, /*is_move=*/false);
  }
  original.DropBefore(4'000'000);
  Timeline loaded;
  loaded.Merge(original.message());
  const auto may_follow = [&](uint64_t commit_time_ms, uint64_t date_ms) {
    return std::ranges::any_of(loaded.message().postdated_ranges(), [&](const auto& range) {
      return MayFollowPostdatedTime(range, commit_time_ms, date_ms);
    });
  };
  EXPECT_LE(loaded.message().postdated_ranges_size(), 8);
  EXPECT_TRUE(may_follow(106'000, 701'000));
  EXPECT_TRUE(may_follow(600'000, 705'000));
  EXPECT_FALSE(may_follow(106'000, 600'000));
  EXPECT_FALSE(may_follow(106'000, 706'000));
  EXPECT_FALSE(may_follow(50'000, 701'000));
}

TEST(TimelineMoveTest, TimesThatTheClockShowedTwiceSelectNoPosition) {
  Timeline original;
  original.Advance(1, 5'000, /*is_move=*/false);
  original.Advance(2, 130'000, /*is_move=*/false);
  original.Advance(3, 11'000, /*is_move=*/false);
  original.Advance(4, 12'000, /*is_move=*/false);
  original.DropBefore(1'000);
  Timeline loaded;
  loaded.Merge(original.message());
  for (const Timeline* timeline : {&original, &loaded}) {
    EXPECT_EQ(timeline->FindIndex(10'999), 1);
    EXPECT_EQ(timeline->FindIndex(11'500), std::nullopt);
    EXPECT_EQ(timeline->FindIndex(129'999), std::nullopt);
    EXPECT_EQ(timeline->FindIndex(130'000), 4);
    EXPECT_EQ(timeline->GetMinCurrentTimeMs(), 130'000);
    EXPECT_EQ(timeline->max_future_time_ms(), 130'000);
  }
}

}  // namespace
}  // namespace deed
