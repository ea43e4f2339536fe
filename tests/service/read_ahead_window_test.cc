#include "service/read_ahead_window.h"

#include <gtest/gtest.h>

#include <vector>

namespace deed {
namespace {

struct FakeBatch {
  bool IsReady() const { return is_ready; }

  bool is_ready = false;
};

size_t GetCapacity(ReadAheadWindow& window) {
  size_t count = 0;
  while (window.HasCapacity(count)) {
    ++count;
  }
  return count;
}

void ConsumeBatches(ReadAheadWindow& window, int count, bool are_ready) {
  for (int index = 0; index < count; ++index) {
    window.AdaptSize(std::vector(GetCapacity(window), FakeBatch{are_ready}));
  }
}

TEST(ReadAheadWindowTest, GrowsWhileTheConsumerWaitsAndShrinksWhileBatchesDo) {
  size_t total_size = 0;
  ReadAheadWindow window(total_size);
  EXPECT_EQ(GetCapacity(window), ReadAheadWindow::kInitialSize);
  ConsumeBatches(window, 10, /*are_ready=*/false);
  EXPECT_EQ(GetCapacity(window), ReadAheadWindow::kMaxSize);
  window.AdaptSize(std::vector<FakeBatch>{{true}, {true}, {true}, {false}});
  EXPECT_EQ(GetCapacity(window), ReadAheadWindow::kMaxSize);
  ConsumeBatches(window, 100, /*are_ready=*/true);
  EXPECT_EQ(GetCapacity(window), ReadAheadWindow::kMinSize);
}

TEST(ReadAheadWindowTest, StreamsShareTheMaximumByTheirDemand) {
  size_t total_size = 0;
  ReadAheadWindow first(total_size);
  ConsumeBatches(first, 10, /*are_ready=*/false);
  {
    ReadAheadWindow second(total_size);
    EXPECT_TRUE(second.HasCapacity(0));
    EXPECT_EQ(GetCapacity(first), ReadAheadWindow::kMaxSize) << "one batch takes no share";
    ConsumeBatches(second, 10, /*are_ready=*/false);
    EXPECT_EQ(GetCapacity(first), ReadAheadWindow::kMaxSize / 2);
    ConsumeBatches(second, 100, /*are_ready=*/true);
    EXPECT_EQ(GetCapacity(first), ReadAheadWindow::kMaxSize - ReadAheadWindow::kMinSize);
  }
  EXPECT_EQ(GetCapacity(first), ReadAheadWindow::kMaxSize);
}

}  // namespace
}  // namespace deed
