#include "service/read_stream.h"

#include <gtest/gtest.h>

#include "sim/world/scheduler.h"
#include "tests/service/test_account.h"

namespace deed {
namespace {

// A stream of 100 batches in a budget of 20. The content of a batch is its offset as text.
class ReadStreamTest : public testing::Test {
 protected:
  static Task<ReadStream::Contents> ReadOffset(std::vector<FileRange> ranges,
                                               TimePoint /*deadline*/) {
    co_return std::vector{std::to_string(ranges.front().offset)};
  }

  uint64_t GetReservedBatchCount() const { return account_->reserved_bytes / kReadBatchBytes; }

  sim::Scheduler scheduler_;
  sim::SimRuntime runtime_{scheduler_};
  std::shared_ptr<MemoryAccount> account_ = CreateAccount(20 * kReadBatchBytes);
  std::vector<FileInfo> files_ = {{"f", 100 * kReadBatchBytes}};
  size_t total_window_size_ = 0;
  TransferQueue transfers_;
  ReadStream stream_{runtime_,           ReadOffset, ReadPlan(files_), account_, transfers_,
                     total_window_size_, 1s};
};

TEST_F(ReadStreamTest, ReadAheadStopsAtItsShareOfTheBudget) {
  const Result<ReadResult> first = runtime_.Run(stream_.ReadNext());
  EXPECT_EQ(GetReservedBatchCount(), 1 + 9);
}

TEST_F(ReadStreamTest, StalledConsumerKeepsOneBatchAndMissesNone) {
  for (uint64_t index = 0; index < 100; ++index) {
    ASSERT_FALSE(stream_.IsDone());
    EXPECT_EQ(runtime_.Run(stream_.ReadNext())->contents.front(),
              std::to_string(index * kReadBatchBytes));
    if (index % 10 == 0) {
      scheduler_.RunFor(2s);
      EXPECT_EQ(GetReservedBatchCount(), 1);
    }
  }
  EXPECT_TRUE(stream_.IsDone());
}

TEST_F(ReadStreamTest, RewindFreesAllBatchesAndResumesWithSmallOnes) {
  ASSERT_TRUE(runtime_.Run(stream_.ReadNext()).ok());
  stream_.Rewind(kReadBatchBytes - 5);
  EXPECT_EQ(account_->reserved_bytes, 0);
  EXPECT_EQ(total_window_size_, 0);
  EXPECT_EQ(runtime_.Run(stream_.ReadNext())->contents.front(), "5");
  EXPECT_EQ(account_->reserved_bytes, 0);
  stream_.Rewind(0);
  EXPECT_EQ(runtime_.Run(stream_.ReadNext())->contents.front(), std::to_string(256 << 10));
}

TEST_F(ReadStreamTest, ReadAheadDoesNotDelayBatchesOnASlowLink) {
  // The batches in flight share a link that carries one per second.
  int running_count = 0;
  const auto read_slowly = [&](std::vector<FileRange> ranges,
                               TimePoint deadline) -> Task<ReadStream::Contents> {
    ++running_count;
    for (int piece_index = 0; piece_index < 100; ++piece_index) {
      co_await Sleep(runtime_, running_count * 10ms);
    }
    --running_count;
    co_return co_await ReadOffset(std::move(ranges), deadline);
  };
  ReadStream stream(runtime_, read_slowly, ReadPlan(files_), account_, transfers_,
                    total_window_size_, 30s);
  const TimePoint start_time = runtime_.GetTime();
  while (!stream.IsDone()) {
    const TimePoint call_time = runtime_.GetTime();
    ASSERT_TRUE(runtime_.Run(stream.ReadNext()).ok());
    ASSERT_LT(runtime_.GetTime() - call_time, 4s);
  }
  EXPECT_LT(runtime_.GetTime() - start_time, 110s);
}

}  // namespace
}  // namespace deed
