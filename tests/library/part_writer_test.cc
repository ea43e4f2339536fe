#include <future>
#include <thread>

#include "data/blocks.h"
#include "deed/limits.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

class PartWriterTest : public NodeFixture {
 protected:
  PartWriterTest() { options_.buffer_limit_bytes = 16 * kMiB; }

  static void WaitForBufferedBytes(Node& node, uint64_t min_bytes, uint64_t max_bytes) {
    const auto deadline = std::chrono::steady_clock::now() + 2min;
    for (uint64_t bytes = node.GetStatus()->buffered_bytes; bytes < min_bytes || bytes > max_bytes;
         bytes = node.GetStatus()->buffered_bytes) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline) << bytes;
      std::this_thread::sleep_for(1ms);
    }
  }

  // After three unwritten chunks, the next reservation does not fit, and the writer holds none.
  void WaitForBlockedWriter(Node& node) const {
    const uint64_t bytes = 3 * GetStoredSize(options_.pool_settings.chunk_bytes);
    WaitForBufferedBytes(node, bytes, bytes);
  }
};

TEST_F(PartWriterTest, ErrorIsStickyAndFreesTheBuffers) {
  const auto node = OpenNode();
  const auto writer = node->CreatePartWriter();
  ASSERT_TRUE(writer->BeginFile("a").ok());
  ASSERT_TRUE(writer->Append(GenerateContent(5 * kMiB, 0)).ok());
  const Status error = writer->BeginFile("a");
  EXPECT_THAT(error.message(), testing::HasSubstr("duplicate"));
  EXPECT_EQ(writer->Append("x").message(), error.message());
  EXPECT_EQ(writer->Finish().status().message(), error.message());
  WaitForBufferedBytes(*node, 0, 0);
}

TEST_F(PartWriterTest, FinishedWriterRejectsCalls) {
  const auto node = OpenNode();
  const auto writer = node->CreatePartWriter();
  ASSERT_TRUE(writer->Finish().ok());
  EXPECT_EQ(writer->BeginFile("a").code(), StatusCode::kInvalidArgument);
  EXPECT_EQ(writer->Finish().code(), StatusCode::kInvalidArgument);
}

TEST_F(PartWriterTest, SmallPartsFailWithoutBlockingWhenTheBufferIsFull) {
  const auto node = OpenNode();
  const TestFiles files = GenerateFiles({100 * kKiB});
  std::vector<Upload> uploads;
  Result<Upload> upload = Stage(*node, files);
  for (; upload.ok(); upload = Stage(*node, files)) {
    uploads.push_back(*std::move(upload));
  }
  EXPECT_THAT(upload, FailsWith(StatusCode::kOverloaded, "buffer_limit_bytes"));
  EXPECT_EQ(uploads.size(), options_.buffer_limit_bytes / (100 * kKiB));
  uploads.clear();
  EXPECT_EQ(node->GetStatus()->buffered_bytes, 0);
}

TEST_F(PartWriterTest, MediumPartsLeaveSpaceForSmallParts) {
  const auto node = OpenNode();
  const TestFiles files = GenerateFiles({300 * kKiB});
  std::vector<Upload> uploads;
  for (Result<Upload> upload = Stage(*node, files); upload.ok(); upload = Stage(*node, files)) {
    uploads.push_back(*std::move(upload));
  }
  Publish(*node, "small", GenerateFiles({256 * kKiB}));
}

TEST_F(PartWriterTest, StalledLargeUploadLeavesSpaceForSmallParts) {
  const auto node = OpenNode();
  FailWrites("pool/blobs/");
  const TestFiles large_files = GenerateFiles({40 * kMiB});
  auto large = std::async(std::launch::async, [&] { Publish(*node, "large", large_files); });
  WaitForBlockedWriter(*node);
  Publish(*node, "small", GenerateFiles({900 * kKiB, 900 * kKiB}));
  EXPECT_THAT(Stage(*node, GenerateFiles({20 * kMiB}, 1), 50ms),
              FailsWith(StatusCode::kOverloaded, "timeout"));
  EXPECT_LE(node->GetStatus()->buffered_bytes, options_.buffer_limit_bytes);
  emulator_->model().SetFaults({});
  large.get();
  ExpectFiles(*node, "large", large_files);
  WaitForBufferedBytes(*node, 0, 0);
}

TEST_F(PartWriterTest, ManyLargeWritersShareABufferThatFitsFew) {
  const auto node = OpenNode();
  std::vector<std::jthread> threads;
  for (uint64_t index = 0; index < 16; ++index) {
    threads.emplace_back([&node, index] {
      const TestFiles files = GenerateFiles(
          {kNonBlockingPartBytes + 1, 700 * kKiB, 700 * kKiB, 3 * kMiB, 10, 2 * kMiB}, index);
      Publish(*node, std::to_string(index), files);
      ExpectFiles(*node, std::to_string(index), files);
    });
  }
  threads.clear();
  WaitForBufferedBytes(*node, 0, 0);
}

TEST_F(PartWriterTest, LargePartPassesThroughABufferSmallerThanAChunk) {
  options_.buffer_limit_bytes = kMiB;
  const auto node = OpenNode();
  const TestFiles files = GenerateFiles({7 * kMiB, 10, 3 * kMiB});
  Publish(*node, "part", files);
  ExpectFiles(*node, "part", files);
}

TEST_F(PartWriterTest, WaitsForBufferSpaceDoNotChangeThePacks) {
  std::vector<uint64_t> sizes(20, 700 * kKiB);
  sizes[8] = sizes[11] = 3 * kMiB;
  const TestFiles files = GenerateFiles(sizes);
  options_.buffer_limit_bytes = 256 * kMiB;
  Publish(*OpenNode(), "first", files);
  options_.buffer_limit_bytes = 5 * kMiB;  // The writer waits after each object.
  const auto node = OpenNode();
  Publish(*node, "duplicate", files);
  ExpectFiles(*node, "duplicate", files);
  EXPECT_EQ(node->GetStatus()->counters.at("data.uploaded_bytes"), 0);
}

TEST_F(PartWriterTest, ShutdownWakesAWaitingWriter) {
  auto node = OpenNode();
  FailWrites("pool/blobs/");
  const auto writer = node->CreatePartWriter(5min);
  ASSERT_TRUE(writer->BeginFile("a").ok());
  auto status =
      std::async(std::launch::async, [&] { return writer->Append(GenerateContent(40 * kMiB, 0)); });
  WaitForBlockedWriter(*node);
  node.reset();
  EXPECT_EQ(status.get().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace deed
