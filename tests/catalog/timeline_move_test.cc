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
