// The search for the empty changes after a position (S60).
#include "catalog/change_index.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

class ChangeIndexTest : public ::testing::Test {
 protected:
  static constexpr uint64_t kLogId = 7;

  // The change has the next position, which is its time too.
  void AddChange(uint64_t sequence, bool is_empty) {
    lineage_.Advance(++last_index_, kLogId);
    index_.AddChange(last_index_, last_index_, kLogId, sequence, is_empty);
  }

  // Returns 0 if no empty change follows. The index passes through a snapshot first.
  uint64_t FindEmptyChanges(uint64_t after_index, uint64_t log_id = kLogId) const {
    pb::HistoryRequest request;
    request.set_finds_empty_changes(true);
    request.mutable_after()->set_index(after_index);
    request.mutable_after()->set_log_id(log_id);
    ChangeIndex loaded;
    loaded.Merge(index_.message());
    return loaded.AnswerHistory(request, lineage_, last_index_).found_position().index();
  }

  ChangeIndex index_;
  Lineage lineage_;
  uint64_t last_index_ = 0;
};

TEST_F(ChangeIndexTest, ASegmentIsEmptyOnlyIfAllItsChangesAre) {
  AddChange(/*sequence=*/0, /*is_empty=*/false);
  AddChange(1, true);
  AddChange(1, true);
  AddChange(2, true);
  AddChange(2, false);
  AddChange(3, false);
  AddChange(3, true);
  AddChange(4, true);
  EXPECT_EQ(FindEmptyChanges(1), 3);
  for (const uint64_t after_index : {3, 4, 5, 8}) {
    EXPECT_EQ(FindEmptyChanges(after_index), 0) << after_index;
  }
  EXPECT_EQ(FindEmptyChanges(7), 8);
  EXPECT_EQ(FindEmptyChanges(1, kLogId + 1), 0);
}

TEST_F(ChangeIndexTest, TrimmedChangesAreEmptyOnlyAfterTheLastOtherOne) {
  AddChange(/*sequence=*/0, /*is_empty=*/false);
  AddChange(1, true);
  AddChange(2, false);
  AddChange(3, true);
  index_.DropBefore(/*min_time_ms=*/100);
  AddChange(4, true);
  AddChange(5, false);
  EXPECT_EQ(FindEmptyChanges(1), 0);
  EXPECT_EQ(FindEmptyChanges(2), 0);
  EXPECT_EQ(FindEmptyChanges(3), 5);
}

// As those of earlier versions, and that of a repair.
TEST_F(ChangeIndexTest, AnIndexWithoutAFeedPositionHasNoEmptyTrimmedChange) {
  AddChange(/*sequence=*/0, /*is_empty=*/false);
  AddChange(1, true);
  index_.DropBefore(/*min_time_ms=*/100);
  pb::ChangeIndex later;
  later.set_min_index(++last_index_);
  index_.Merge(later);
  EXPECT_EQ(FindEmptyChanges(1), 0);
  EXPECT_EQ(FindEmptyChanges(2), 0);
}

}  // namespace
}  // namespace deed
