// Waits whose timeout counts from the last progress of their transfers.
#include "data/transfer_queue.h"
#include "tests/data/data_fixture.h"
#include "tests/service/test_account.h"

namespace deed {
namespace {

class SlowLinkTest : public DataFixture {
 protected:
  static constexpr Duration kTimeout = 2s;
  static constexpr Duration kTransferTime = 16s;  // Of `files_`, whose blobs share the link.

  SlowLinkTest() { options_.chunk_bytes = 2 * kMiB; }

  static FaultSettings GetSlowLink() { return {.client_bytes_per_second = 256 * kKiB}; }

  Duration GetElapsedTime() const { return scheduler_.GetTime() - start_time_; }

  // Returns nullopt after a stall.
  Task<std::optional<Result<std::vector<std::string>>>> ReadUntilStalled(PartVersion part) {
    TransferQueue::Entry entry(runtime_, uploader_.transfers());
    const std::vector<FileRange> ranges = {{"file-0"}};
    co_return co_await entry.RunUntilStalled(
        ReadFileRanges(reader_, nullptr, part, ranges, kNoDeadline, nullptr, &entry), kTimeout);
  }

  const TestFiles files_ = GenerateFiles({4 * kMiB});
  const TimePoint start_time_ = scheduler_.GetTime();
};

TEST_F(SlowLinkTest, UploadThatProgressesOutlastsTheTimeout) {
  server_.SetFaults({GetSlowLink()});
  const Upload upload = StartUpload(files_);
  EXPECT_TRUE(runtime_.Run(upload->WaitWhileProgressing(kTimeout)));
  EXPECT_TRUE(WaitForContent(upload, 0s).ok());
  EXPECT_GT(GetElapsedTime(), kTransferTime);
}

TEST_F(SlowLinkTest, ReadThatProgressesOutlastsTheTimeout) {
  const PartVersion part = Publish(files_);
  server_.SetFaults({GetSlowLink()});
  const auto contents = runtime_.Run(ReadUntilStalled(part));
  EXPECT_TRUE(contents && contents->ok() && (*contents)->front() == files_[0].second);
  EXPECT_GT(GetElapsedTime(), kTransferTime);
}

TEST_F(SlowLinkTest, RetransmissionsAreNoProgress) {
  server_.SetFaults({{.error_before_apply = 1, .client_bytes_per_second = 4 * kMiB}});
  const Upload upload = StartUpload(files_);
  EXPECT_FALSE(runtime_.Run(upload->WaitWhileProgressing(kTimeout)));
  EXPECT_LT(GetElapsedTime(), 2 * kTimeout);
}

TEST_F(SlowLinkTest, LaterTransfersDoNotExtendAStalledWait) {
  const PartVersion part = Publish(GenerateFiles({kChunkBytes}, /*seed=*/1));
  server_.SetFaults({{.key_prefix = GetSpanKey(part, 0), .read_error = 1}, GetSlowLink()});
  TaskScope tasks(runtime_);
  const auto read = SpawnFuture(tasks, ReadUntilStalled(part));
  scheduler_.RunFor(1s);
  const Upload upload = StartUpload(files_);
  EXPECT_FALSE(runtime_.Run(read.Take()).has_value());
  EXPECT_LT(GetElapsedTime(), kTimeout + 1s);
}

TEST_F(SlowLinkTest, WaitForMemoryEndsOneTimeoutAfterTheEarlierTransfers) {
  server_.SetFaults({GetSlowLink()});
  const auto account = CreateAccount(16 * kMiB);
  MemoryReservation held_memory(account);
  ASSERT_TRUE(held_memory.TryResize(MemoryClass::kLargePart, 16 * kMiB));
  const Upload upload = StartUpload(files_);
  MemoryReservation memory(account);
  const Status status = runtime_.Run(uploader_.transfers().WaitForMemory(
      runtime_, memory, MemoryClass::kLargePart, 8 * kMiB, kTimeout));
  EXPECT_EQ(status.code(), StatusCode::kOverloaded);
  EXPECT_TRUE(WaitForContent(upload, 0s).ok());
  EXPECT_GT(GetElapsedTime(), kTransferTime + kTimeout);
  EXPECT_LT(GetElapsedTime(), kTransferTime + 2 * kTimeout);
}

}  // namespace
}  // namespace deed
