#include <gtest/gtest.h>

#include "catalog/listing.h"
#include "catalog/queries.h"

namespace deed {
namespace {

// Returns the new position.
pb::ShardPosition Advance(NamespaceState& state, uint64_t log_id, uint64_t time_ms = 0) {
  pb::Change change;
  change.set_time_ms(time_ms);
  change.set_last_index(state.last_index() + 1);
  pb::Slot slot;
  slot.set_log_id(log_id);
  EXPECT_TRUE(state.Apply(change, slot).ok());
  BlockSet blocks;
  return AnswerList(state, {}, {}, blocks).listing().position();
}

StatusCode ListAt(const NamespaceState& state, const pb::ShardPosition& position) {
  pb::Request::List list;
  *list.mutable_position() = position;
  BlockSet blocks;
  return GetReplyError(AnswerList(state, list, {}, blocks)).code();
}

TEST(LineageTest, PositionsThatARestoreDiscardedStayExpired) {
  NamespaceState original;
  NamespaceState restored;
  const pb::ShardPosition common = Advance(original, 1);
  const pb::ShardPosition discarded = Advance(original, 1);
  Advance(restored, 1);
  for (int count = 0; count < 3; ++count) {
    EXPECT_EQ(ListAt(restored, common), StatusCode::kOk);
    EXPECT_EQ(ListAt(restored, discarded), StatusCode::kExpired);
    Advance(restored, 2);
  }
}

TEST(LineageTest, RetainsABoundedNumberOfLogs) {
  NamespaceState state;
  std::vector<pb::ShardPosition> positions;
  for (uint64_t log_id = 1; log_id <= Lineage::kMaxLogCount + 1; ++log_id) {
    positions.push_back(Advance(state, log_id));
  }
  EXPECT_EQ(ListAt(state, positions[0]), StatusCode::kExpired);
  EXPECT_EQ(ListAt(state, positions[1]), StatusCode::kOk);
  EXPECT_EQ(state.lineage().message().log_starts_size(), Lineage::kMaxLogCount);
}

TEST(LineageTest, ForgetsALogOnlyAfterTheRetentionPeriod) {
  NamespaceState state;
  std::vector<pb::ShardPosition> positions;
  for (uint64_t log_id = 1; log_id <= 2000; ++log_id) {
    positions.push_back(Advance(state, log_id, /*time_ms=*/1000 * log_id));
  }
  state.DropRemovalsBefore(/*min_time_ms=*/10'000);
  EXPECT_EQ(ListAt(state, positions[8]), StatusCode::kExpired);
  EXPECT_EQ(ListAt(state, positions[9]), StatusCode::kOk);
  state.DropRemovalsBefore(/*min_time_ms=*/3'000'000);
  EXPECT_EQ(state.lineage().message().log_starts_size(), Lineage::kMinLogCount);
}

}  // namespace
}  // namespace deed
