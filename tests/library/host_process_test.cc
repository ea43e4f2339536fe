// The library in a host program that closes descriptors, limits files or publishes while it exits.
#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <filesystem>
#include <thread>

#include "base/logging.h"
#include "net/socket.h"
#include "tests/library/node_fixture.h"

namespace deed {
namespace {

// Returns the descriptor of this process's only temporary file of a part, or -1.
int FindSpillDescriptor() {
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    std::error_code error;
    if (std::filesystem::read_symlink(entry, error).string().contains("/deed-part-")) {
      return std::stoi(entry.path().filename());
    }
  }
  return -1;
}

class HostProcessTest : public NodeFixture {
 protected:
  HostProcessTest() {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    options_.buffer_limit_bytes = 16 * kMiB;
    node_ = OpenNode();
  }

  // Leaves `file_count` MiB of incomplete chunks, of which 4 fit in memory.
  std::unique_ptr<PartWriter> WriteOpenFiles(int file_count) {
    std::unique_ptr<PartWriter> writer = node_->CreatePartWriter(5min);
    for (int index = 0; index < file_count; ++index) {
      if (const auto file = writer->OpenFile(std::to_string(index)); file.ok()) {
        std::ignore = (*file)->Append(GenerateContent(kMiB, index));
      }
    }
    return writer;
  }

  std::unique_ptr<Node> node_;
};

TEST_F(HostProcessTest, ADamagedTemporaryFileFailsThePart) {
  const auto writer = WriteOpenFiles(8);
  const std::string zeros(4096, '\0');
  ASSERT_EQ(pwrite(FindSpillDescriptor(), zeros.data(), zeros.size(), 8192), zeros.size());
  EXPECT_THAT(writer->Finish(), FailsWith(StatusCode::kMisconfigured, "wrong checksum"));
}

TEST_F(HostProcessTest, AFileSizeLimitFailsOnlyThePartThatExceedsIt) {
  const auto run_host = [this] {
    const rlimit limit{12 * kMiB, 12 * kMiB};
    setrlimit(RLIMIT_FSIZE, &limit);
    const bool is_accepted = WriteOpenFiles(12)->Finish().ok();
    const Status status = WriteOpenFiles(24)->Finish().status();
    std::_Exit(is_accepted && status.message().contains("RLIMIT_FSIZE") ? 0 : 1);
  };
  EXPECT_EXIT(run_host(), testing::ExitedWithCode(0), "");
}

TEST_F(HostProcessTest, NoFileOrSocketGetsAClosedStandardDescriptor) {
  const auto run_host = [this] {
    close(STDERR_FILENO);
    const auto writer = WriteOpenFiles(8);
    const Result<Socket> socket = Socket::Open(Endpoint());
    std::_Exit(FindSpillDescriptor() > STDERR_FILENO && socket->descriptor() > STDERR_FILENO ? 0
                                                                                             : 1);
  };
  EXPECT_EXIT(run_host(), testing::ExitedWithCode(0), "");
}

TEST_F(HostProcessTest, NoLogLineEntersAFileThatHasTakenDescriptorTwo) {
  const auto run_host = [this] {
    node_.reset();
    emulator_.reset();
    close(STDERR_FILENO);
    const int descriptor = open(testing::TempDir().c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600);
    GetLogger().warn("a line");
    std::_Exit(descriptor == STDERR_FILENO && lseek(descriptor, 0, SEEK_END) == 0 ? 0 : 1);
  };
  EXPECT_EXIT(run_host(), testing::ExitedWithCode(0), "");
}

TEST_F(HostProcessTest, TheDestructorOfAThreadLocalObjectMayPublish) {
  struct InsertBuffer {
    ~InsertBuffer() { publish(); }
    std::function<void()> publish;
  };
  const TestFiles files = GenerateFiles(std::vector<uint64_t>(20, 100));  // Its list is compressed.
  std::thread([&] {
    thread_local InsertBuffer buffer;
    buffer.publish = [&] { Publish(*node_, "last", files); };
    Publish(*node_, "first", files);
  }).join();
  ExpectFiles(*node_, "last", files);
}

TEST_F(HostProcessTest, TheNodeMayBeDestroyedWhileTheSinkOfAStreamRuns) {
  Publish(*node_, "part", {{"file", GenerateContent(48 * kMiB, 0)}});
  const Part part = *node_->Resolve({kNamespace, "part"});
  Node& node = *node_;
  int piece_count = 0;
  const Status status = node.ReadStream(part, {"file"}, [&](std::string_view /*piece*/) {
    if (++piece_count == 2) {
      node_.reset();
    }
    return Status();
  });
  EXPECT_EQ(status.code(), StatusCode::kUnavailable);
}

TEST_F(HostProcessTest, AWideWriterKeepsItsFirstError) {
  const auto writer = node_->CreatePartWriter();
  ASSERT_TRUE(writer->OpenFile("a").ok());
  node_.reset();
  EXPECT_EQ(writer->BeginFile("b").code(), StatusCode::kUnavailable);
  EXPECT_EQ(writer->Append("x").code(), StatusCode::kUnavailable);
  EXPECT_EQ(writer->Finish().code(), StatusCode::kUnavailable);
}

}  // namespace
}  // namespace deed
