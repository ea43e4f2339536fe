#include "catalog/removal_index.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

// Version i is removed by segment i / 2 at time i / 2.
void AddRemovals(RemovalIndex& index, uint64_t begin, uint64_t end) {
  for (uint64_t version_index = begin; version_index < end; ++version_index) {
    pb::Slot slot;
    slot.set_sequence(version_index / 2);
    index.AddRemovals({.time_ms = version_index / 2, .version_indexes = {version_index}}, slot);
  }
}

TEST(RemovalIndexTest, FindsEveryRemovalSinceTheMinimumTimeAfterADrop) {
  RemovalIndex index;
  AddRemovals(index, 0, 2000);
  index.DropBefore(600);
  EXPECT_LT(index.size(), 700);
  for (uint64_t version_index = 0; version_index < 2000; ++version_index) {
    const std::optional<pb::Slot> slot = index.Find(version_index, 600);
    ASSERT_EQ(slot.has_value(), version_index >= 1200);
    EXPECT_TRUE(!slot || slot->sequence() == version_index / 2);
  }
}

TEST(RemovalIndexTest, CopyIsUnaffectedByLaterRemovals) {
  RemovalIndex index;
  AddRemovals(index, 0, 1023);
  const RemovalIndex copy = index;
  AddRemovals(index, 1023, 2000);
  index.DropBefore(5000);
  EXPECT_EQ(index.size(), 0);
  EXPECT_EQ(copy.size(), 512);
  EXPECT_TRUE(copy.Find(0, 0).has_value());
  EXPECT_FALSE(copy.Find(1023, 0).has_value());
}

}  // namespace
}  // namespace deed
