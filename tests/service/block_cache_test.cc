#include "runtime/block_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <string>

#include "runtime/task_scope.h"
#include "sim/world/scheduler.h"
#include "tests/service/test_account.h"

namespace deed {
namespace {

constexpr uint32_t kChargedBytes = 1024;
constexpr uint32_t kContentBytes = kChargedBytes - BlockCache::kOverheadBytesPerBlock;
constexpr uint32_t kCapacity = 100;
constexpr uint64_t kBudgetBytes = uint64_t{160} * kChargedBytes;

class BlockCacheTest : public testing::Test {
 protected:
  BlockCacheTest() {
    tasks_.Spawn(cache_.RunEviction(runtime_));
    scheduler_.RunFor(1s);
  }

  void InsertBlock(uint32_t index, TimePoint request_time) {
    BlockCache::BlockBytes bytes(new char[kContentBytes]);
    std::fill_n(bytes.get(), kContentBytes, static_cast<char>(index));
    cache_.InsertBlock({.index = index, .size = kContentBytes}, std::move(bytes), request_time);
  }

  bool HasBlock(uint32_t index) {
    std::string output(10, '?');
    const bool is_hit = cache_.CopyBlock({.index = index, .size = kContentBytes},
                                         kContentBytes - output.size(), output, runtime_.GetTime());
    EXPECT_EQ(output, std::string(10, is_hit ? static_cast<char>(index) : '?'));
    return is_hit;
  }

  // Reads each block `read_count` times in a row, inserts the misses, and returns the hit count.
  uint32_t ReadBlocks(uint32_t first_index, uint32_t block_count, int read_count = 1) {
    uint32_t hit_count = 0;
    for (uint32_t index = first_index; index < first_index + block_count; ++index) {
      for (int count = 0; count < read_count; ++count) {
        if (HasBlock(index)) {
          ++hit_count;
        } else {
          InsertBlock(index, runtime_.GetTime());
        }
      }
      EXPECT_LE(cache_.GetSizeBytes(), kCapacity * kChargedBytes);
    }
    scheduler_.RunFor(2s);
    return hit_count;
  }

  sim::Scheduler scheduler_;
  sim::SimRuntime runtime_{scheduler_};
  const std::shared_ptr<MemoryAccount> account_ = CreateAccount(kBudgetBytes);
  BlockCache cache_{{.limit_bytes = uint64_t{kCapacity} * kChargedBytes, .max_age = 1min},
                    account_->budget};
  TaskScope tasks_{runtime_};
};

TEST_F(BlockCacheTest, HoldsAFirstReadOfItsWholeCapacity) {
  EXPECT_EQ(ReadBlocks(0, kCapacity), 0);
  EXPECT_EQ(ReadBlocks(0, kCapacity), kCapacity);
}

TEST_F(BlockCacheTest, KeyIncludesTheHashAndTheSize) {
  InsertBlock(1, runtime_.GetTime());
  std::string output(1, '\0');
  EXPECT_FALSE(cache_.CopyBlock({{}, 1, kContentBytes + 1}, 0, output, runtime_.GetTime()));
  BlockKey other{.index = 1, .size = kContentBytes};
  other.extent_hash.back() = 1;
  EXPECT_FALSE(cache_.CopyBlock(other, 0, output, runtime_.GetTime()));
}

TEST_F(BlockCacheTest, ScanKeepsTheBlocksThatWereReadTwice) {
  ReadBlocks(0, 80);
  ReadBlocks(0, 80);
  ReadBlocks(1000, 10 * kCapacity);
  ReadBlocks(5000, 10 * kCapacity, /*read_count=*/4);
  EXPECT_EQ(ReadBlocks(0, 80), 80);
}

TEST_F(BlockCacheTest, NewWorkingSetReplacesAnUnusedOne) {
  ReadBlocks(0, 90);
  ReadBlocks(0, 90);
  ReadBlocks(1000, 60);
  ReadBlocks(1000, 60);
  EXPECT_EQ(ReadBlocks(1000, 60), 60);
}

TEST_F(BlockCacheTest, HitsDoNotExtendTheMaximumAge) {
  ReadBlocks(0, 10);
  scheduler_.RunFor(57s);
  EXPECT_TRUE(HasBlock(0));
  scheduler_.RunFor(1s);
  EXPECT_FALSE(HasBlock(0));
  scheduler_.RunFor(5s);
  EXPECT_EQ(cache_.GetSizeBytes(), 0);
}

TEST_F(BlockCacheTest, ExpireAllCoversRepliesThatArriveLater) {
  const TimePoint request_time = runtime_.GetTime();
  InsertBlock(0, request_time);
  cache_.ExpireAll(request_time);
  InsertBlock(1, request_time);
  EXPECT_FALSE(HasBlock(0));
  EXPECT_FALSE(HasBlock(1));
  scheduler_.RunFor(5s);
  EXPECT_EQ(cache_.GetSizeBytes(), 0);
  ReadBlocks(0, 2);
  EXPECT_EQ(ReadBlocks(0, 2), 2);
}

TEST_F(BlockCacheTest, YieldsToReservationsWithoutDelayingThem) {
  ReadBlocks(0, kCapacity);
  {
    MemoryReservation memory(account_);
    ASSERT_TRUE(memory.TryResize(MemoryClass::kSmall, kBudgetBytes * 3 / 4));
    scheduler_.RunFor(1ms);
    EXPECT_EQ(cache_.GetSizeBytes(), kBudgetBytes / 8);
    ReadBlocks(1000, kCapacity);
    EXPECT_EQ(cache_.GetSizeBytes(), kBudgetBytes / 8);
    ASSERT_TRUE(memory.TryResize(MemoryClass::kSmall, kBudgetBytes));
    scheduler_.RunFor(1ms);
    ReadBlocks(2000, 1);
    EXPECT_EQ(cache_.GetSizeBytes(), 0);
  }
  ReadBlocks(3000, kCapacity);
  EXPECT_EQ(cache_.GetSizeBytes(), kCapacity * kChargedBytes);
}

}  // namespace
}  // namespace deed
