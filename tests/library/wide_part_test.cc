#include <atomic>
#include <thread>
#include <tuple>

#include "tests/library/node_fixture.h"

namespace deed {
namespace {

class WidePartTest : public NodeFixture {
 protected:
  using FileWriters = std::vector<std::unique_ptr<FileWriter>>;

  WidePartTest() {
    options_.buffer_limit_bytes = 16 * kMiB;
    node_ = OpenNode();
    writer_ = node_->CreatePartWriter(5min);
  }

  static FileWriters OpenFiles(PartWriter& writer, const TestFiles& files) {
    FileWriters file_writers;
    for (const auto& [path, content] : files) {
      file_writers.push_back(*writer.OpenFile(path));
    }
    return file_writers;
  }

  // Appends the piece at `offset` of each file. Returns false if no file has one.
  static bool AppendPieces(const FileWriters& writers, const TestFiles& files, size_t offset,
                           size_t piece_bytes) {
    bool has_piece = false;
    auto writer = writers.begin();
    for (const auto& [path, content] : files) {
      if (offset < content.size()) {
        EXPECT_EQ((*writer)->Append(content.substr(offset, piece_bytes)).message(), "");
        has_piece = true;
      }
      ++writer;
    }
    return has_piece;
  }

  void ExpectSameResultAsSequentialWriting(PartWriter& writer, const TestFiles& files) {
    const std::string name = std::to_string(++part_count_);
    Result<Upload> upload = writer.Finish();
    ASSERT_EQ(upload.status().message(), "");
    ASSERT_EQ(node_->Commit(MakePut(name, *std::move(upload)))->kind, OutcomeKind::kCommitted);
    Publish(*node_, "sequential-" + name, files);
    const Part part = *node_->Resolve({kNamespace, name});
    EXPECT_EQ(part.info.manifest_id,
              node_->Resolve({kNamespace, "sequential-" + name})->info.manifest_id);
    ExpectFiles(*node_, name, files);
  }

  std::unique_ptr<Node> node_;
  std::unique_ptr<PartWriter> writer_;
  int part_count_ = 0;
};

TEST_F(WidePartTest, TwoThousandInterleavedFilesStayWithinTheBuffer) {
  std::vector<uint64_t> sizes = {0, 1, kMiB - 1, kMiB, 2 * kMiB - 1, 2 * kMiB, 4 * kMiB + 1};
  while (sizes.size() < 2000) {
    sizes.push_back(20 * sizes.size());
  }
  const TestFiles files = GenerateFiles(sizes);
  const FileWriters writers = OpenFiles(*writer_, files);
  constexpr size_t kPieceBytes = 9973;
  for (size_t offset = 0; AppendPieces(writers, files, offset, kPieceBytes);
       offset += kPieceBytes) {
    ASSERT_LE(node_->GetStatus()->buffered_bytes, options_.buffer_limit_bytes);
  }
  ExpectSameResultAsSequentialWriting(*writer_, files);
}

TEST_F(WidePartTest, FilesMayCloseInAnyOrderAndMixWithBeginFile) {
  ASSERT_TRUE(writer_->BeginFile("first").ok() && writer_->Append("1").ok());
  const FileWriters writers = OpenFiles(*writer_, {{"a", ""}, {"b", ""}, {"c", ""}});
  ASSERT_TRUE(writer_->BeginFile("last").ok() && writer_->Append("22").ok());
  ASSERT_TRUE(writers[0]->Append("333").ok() && writers[2]->Append("4444").ok());
  ASSERT_TRUE(writers[2]->Close().ok() && writer_->Append("2").ok() && writers[0]->Close().ok());
  ExpectSameResultAsSequentialWriting(
      *writer_, {{"a", "333"}, {"b", ""}, {"c", "4444"}, {"first", "1"}, {"last", "222"}});
}

TEST_F(WidePartTest, EachFileMayHaveItsOwnThread) {
  const TestFiles files = GenerateFiles(std::vector<uint64_t>(8, 5 * kMiB));
  std::vector<std::jthread> threads;
  for (const auto& [path, content] : files) {
    threads.emplace_back([file = *writer_->OpenFile(path), &content] {
      for (size_t offset = 0; offset < content.size(); offset += 100 * kKiB) {
        EXPECT_EQ(file->Append(content.substr(offset, 100 * kKiB)).message(), "");
      }
      EXPECT_EQ(file->Close().message(), "");
    });
  }
  threads.clear();
  ExpectSameResultAsSequentialWriting(*writer_, files);
}

// The buffer has space for the chunk and the pack of only one sequential writer.
TEST_F(WidePartTest, OneThreadInterleavesSeveralLargeParts) {
  const TestFiles files = GenerateFiles({5 * kMiB, 3 * kMiB});
  std::vector<std::unique_ptr<PartWriter>> parts;
  std::vector<FileWriters> writers_by_part;
  while (parts.size() < 6) {
    writers_by_part.push_back(OpenFiles(*parts.emplace_back(node_->CreatePartWriter(1min)), files));
  }
  for (size_t offset = 0; offset < 5 * kMiB; offset += 300 * kKiB) {
    for (const FileWriters& writers : writers_by_part) {
      AppendPieces(writers, files, offset, 300 * kKiB);
    }
  }
  for (const std::unique_ptr<PartWriter>& part : parts) {
    ExpectSameResultAsSequentialWriting(*part, files);
  }
}

TEST_F(WidePartTest, ErrorEndsAllFilesAndFreesTheBuffers) {
  const auto file = *writer_->OpenFile("a");
  ASSERT_TRUE(file->Append(GenerateContent(kMiB, 0)).ok());
  EXPECT_THAT(writer_->OpenFile("a/b").status().message(),
              testing::HasSubstr("also the directory"));
  EXPECT_THAT(file->Append("x").message(), testing::HasSubstr("also the directory"));
  EXPECT_THAT(writer_->Finish(), FailsWith(StatusCode::kInvalidArgument, "also the directory"));
  EXPECT_EQ(node_->GetStatus()->buffered_bytes, 0);
}

TEST_F(WidePartTest, OpenFileWaitsForTheMemoryOfItsManifest) {
  const TestFiles filler = GenerateFiles({10 * kKiB});
  std::vector<Upload> uploads;
  for (Result<Upload> upload = Stage(*node_, filler); upload.ok(); upload = Stage(*node_, filler)) {
    uploads.push_back(*std::move(upload));
  }
  std::atomic<bool> is_done = false;
  std::jthread opener([&] {
    for (int index = 0; index < 1000; ++index) {
      std::ignore = writer_->OpenFile("column" + std::to_string(index));
    }
    is_done = true;
  });
  while (!is_done && node_->GetStatus()->counters["memory.waits"] == 0) {
    std::this_thread::sleep_for(1ms);  // The writer's timeout bounds this loop.
  }
  uploads.clear();
  opener.join();
  EXPECT_EQ(writer_->Finish().status().message(), "");
}

TEST_F(WidePartTest, ClosedFileRejectsBytes) {
  const auto file = *writer_->OpenFile("a");
  ASSERT_TRUE(file->Close().ok());
  EXPECT_EQ(file->Append("x").message(), "the file is closed");
  EXPECT_FALSE(writer_->Finish().ok());
}

TEST_F(WidePartTest, FileMayOutliveItsPartAndItsNode) {
  const auto file = *writer_->OpenFile("a");
  node_.reset();
  EXPECT_EQ(file->Append("x").code(), StatusCode::kUnavailable);
  writer_.reset();
  EXPECT_EQ(file->Close().message(), "the PartWriter is destroyed");
}

}  // namespace
}  // namespace deed
